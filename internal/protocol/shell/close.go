package shell

import (
	"encoding/json"
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// closeTimeout and closeOutputLimit bound the time and the output that a
	// program gets to finish, once the attacker has stopped reading.
	closeTimeout     = time.Second
	closeOutputLimit = 256 << 10
)

// DeferCloses wraps a connection to a decoy so that KindClose and
// KindCloseOutput do not overtake a command that is about to finish. Whether
// they do would otherwise depend on the decoy's speed, and a replay would
// diverge. A close first only ends the program's input. It takes effect at the
// next prompt, or at closeTimeout or closeOutputLimit, unless the program exits.
func DeferCloses(conn protocol.Conn) protocol.Conn {
	return &closeDeferrer{Conn: conn, channels: map[uint32]*closableChannel{}}
}

// DeferEmulatorCloses is DeferCloses for an emulator. It escalates before a close
// truncates a long output, since no replay would stop at the same byte.
func DeferEmulatorCloses(conn protocol.Conn) protocol.Conn {
	return &closeDeferrer{Conn: conn, channels: map[uint32]*closableChannel{}, truncationFlags: protocol.Unsupported | protocol.Approximate}
}

type closeDeferrer struct {
	protocol.Conn
	truncationFlags protocol.Flags
	// writeMutex orders the calls of Conn.Write, which timers make too.
	writeMutex sync.Mutex

	mutex    sync.Mutex
	channels map[uint32]*closableChannel
}

type closableChannel struct {
	// setup is the Data of KindSetup, until the program starts.
	setup                  []byte
	hasPrompts, isAtPrompt bool
	deferred               []protocol.Message
	// timer sends deferred. outputSize counts from its start.
	timer      *time.Timer
	outputSize int
}

func (d *closeDeferrer) Write(inputs ...protocol.Message) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return d.Conn.Write(d.filterInputs(inputs)...)
}

func (d *closeDeferrer) filterInputs(inputs []protocol.Message) []protocol.Message {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	filtered := make([]protocol.Message, 0, len(inputs))
	for _, input := range inputs {
		switch channel := d.channels[input.Channel]; {
		case input.Kind == KindSetup:
			d.channels[input.Channel] = &closableChannel{setup: input.Data}
		case channel == nil:
		case input.Kind == KindShell:
			var setup Setup
			_ = json.Unmarshal(channel.setup, &setup) // a malformed request has no effect
			channel.setup, channel.hasPrompts = nil, setup.Terminal != nil
		case input.Has(protocol.Submit):
			channel.isAtPrompt = false
		case (input.Kind == KindClose || input.Kind == KindCloseOutput) && !channel.isAtPrompt:
			d.deferInput(channel, input)
			if input.Kind == KindCloseOutput {
				continue
			}
			input.Kind = KindEOF
		}
		filtered = append(filtered, input)
	}
	return filtered
}

func (d *closeDeferrer) deferInput(channel *closableChannel, input protocol.Message) {
	if len(channel.deferred) == 0 {
		channel.timer, channel.outputSize = time.AfterFunc(closeTimeout, func() { d.sendDeferred(channel) }), 0
	}
	channel.deferred = append(channel.deferred, input)
}

func (d *closeDeferrer) sendDeferred(channel *closableChannel) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.mutex.Lock()
	inputs := channel.deferred
	channel.deferred = nil
	d.mutex.Unlock()
	_ = d.Conn.Write(inputs...) // Read reports a failed connection
}

func (d *closeDeferrer) Read() (protocol.Message, error) {
	output, err := d.Conn.Read()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	channel := d.channels[output.Channel]
	if err != nil || channel == nil {
		return output, err
	}
	channel.outputSize += len(output.Data)
	if len(channel.deferred) > 0 && channel.outputSize > closeOutputLimit/2 && !output.IsRefusal() {
		output.Flags |= d.truncationFlags
	}
	channel.isAtPrompt = channel.isAtPrompt || channel.hasPrompts && output.Has(protocol.End)
	if output.Kind == KindClose {
		delete(d.channels, output.Channel)
	}
	switch {
	case len(channel.deferred) == 0:
	case output.Kind == KindClose:
		channel.timer.Stop()
	case channel.isAtPrompt || channel.outputSize > closeOutputLimit:
		channel.timer.Reset(0)
	}
	return output, nil
}
