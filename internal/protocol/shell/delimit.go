package shell

import (
	"bytes"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// promptTimeout is how long output must pause after an ambiguous prompt.
	promptTimeout = 200 * time.Millisecond
	// readAheadCount is the number of messages that are read before Read asks.
	readAheadCount = 4
	// maxMergeSize is the size from which a message is not extended.
	maxMergeSize = 16 << 10
	// maxTokenSize is the length of the longest token that is kept in one message.
	maxTokenSize = 256
)

// OutputQueue is a connection whose outputs wait in a channel. DelimitTerminals reads
// that itself, which spares a goroutine and its wakeup for each output.
type OutputQueue interface {
	// GetOutputs also returns a channel that is closed once Read no longer blocks.
	GetOutputs() (outputs <-chan protocol.Message, ended <-chan struct{})
}

// delimiter is the result of DelimitTerminals.
type delimiter struct {
	conn      protocol.Conn
	received  <-chan protocol.Message // receiveOutput closes its own, after it sets readErr
	ended     <-chan struct{}         // nil unless conn is an OutputQueue
	readErr   error
	lookahead *protocol.Message // owned by Read
	timer     *time.Timer       // wakes Read
	closed    chan struct{}
	closeOnce sync.Once
	keyTime   time.Time // owned by Write
	// outputProcessed wakes a Write that waits for a prompt.
	outputProcessed chan struct{}

	mutex     sync.Mutex
	terminals map[uint32]*queuingTerminal
	ready     []protocol.Message
}

// DelimitTerminals wraps a connection to a decoy that has real ptys. On each
// channel that has a terminal and runs KindShell, conn supplies plain KindData
// output, and the result sets End at prompts and Opaque on echo, and retypes
// Translated lines without showing their echo. On all channels it joins stream
// output that is already available, so that a token is not split needlessly,
// and applies DeferCloses.
func DelimitTerminals(conn protocol.Conn) protocol.Conn {
	d := &delimiter{
		conn:      conn,
		timer:     time.NewTimer(promptTimeout),
		closed:    make(chan struct{}),
		terminals: make(map[uint32]*queuingTerminal),

		outputProcessed: make(chan struct{}, 1),
	}
	d.timer.Stop()
	if queue, ok := conn.(OutputQueue); ok {
		d.received, d.ended = queue.GetOutputs()
	} else {
		received := make(chan protocol.Message, readAheadCount)
		d.received = received
		go d.receiveOutput(received)
	}
	return DeferCloses(d)
}

func (d *delimiter) receiveOutput(received chan<- protocol.Message) {
	defer close(received)
	for {
		var message protocol.Message
		if message, d.readErr = d.conn.Read(); d.readErr != nil {
			return
		}
		select {
		case received <- message:
		case <-d.closed:
			d.readErr = net.ErrClosed
			return
		}
	}
}

func (d *delimiter) Read() (protocol.Message, error) {
	for {
		if message, ok := d.takeReady(); ok {
			return message, nil
		}
		if message := d.lookahead; message != nil {
			d.lookahead = nil
			d.processOutput(d.mergeAvailable(*message))
			continue
		}
		select {
		case message, ok := <-d.received:
			if !ok {
				return protocol.Message{}, d.readErr
			}
			d.processOutput(d.mergeAvailable(message))
		case <-d.ended:
			message, err := d.conn.Read()
			if err != nil {
				return protocol.Message{}, err
			}
			d.processOutput(d.mergeAvailable(message))
		case <-d.timer.C:
			d.resolveExpired()
		}
	}
}

func (d *delimiter) takeReady() (message protocol.Message, ok bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.ready) == 0 {
		return message, false
	}
	message, d.ready[0] = d.ready[0], protocol.Message{}
	d.ready = d.ready[1:]
	return message, true
}

// mergeAvailable extends message with the received messages that continue its
// stream. A large message instead passes its last token on to the next one.
func (d *delimiter) mergeAvailable(message protocol.Message) protocol.Message {
	for message.Flags == protocol.Stream && d.lookahead == nil && len(d.received) > 0 {
		switch next := <-d.received; {
		case next.IsFlowControl():
			d.processOutput(next)
		case next.Channel != message.Channel || next.Kind != message.Kind || next.Flags != message.Flags:
			d.lookahead = &next
		case max(len(message.Data), len(next.Data)) < maxMergeSize:
			message.Data = slices.Concat(message.Data, next.Data)
		default:
			size := findTokenBoundary(message.Data)
			if size < len(message.Data) && len(next.Data) <= protocol.MaxDataSize-maxTokenSize {
				message.Data, next.Data = message.Data[:size], slices.Concat(message.Data[size:], next.Data)
			}
			d.lookahead = &next
		}
	}
	return message
}

// findTokenBoundary returns the length of the longest prefix of data that ends
// with white space, or len(data) if there is none within 256 bytes of the end.
func findTokenBoundary(data []byte) int {
	start := max(len(data)-maxTokenSize, 0)
	if index := bytes.LastIndexAny(data[start:], " \t\r\n"); index >= 0 {
		return start + index + 1
	}
	return len(data)
}

func (d *delimiter) processOutput(message protocol.Message) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer d.scheduleTimerLocked()
	defer d.wakeWriter()
	terminal := d.terminals[message.Channel]
	switch {
	case terminal == nil || message.IsFlowControl():
		d.ready = append(d.ready, message)
	case message.Kind == KindData:
		terminal.processOutput(message.Data)
		terminal.deadline = time.Now().Add(promptTimeout)
		d.ready = append(d.ready, terminal.takeOutput()...)
	default:
		terminal.flushPartialMark()
		d.ready = append(append(d.ready, terminal.takeOutput()...), message)
		if message.Kind == KindEOF || message.Kind == KindClose {
			delete(d.terminals, message.Channel)
		}
	}
}

func (d *delimiter) resolveExpired() {
	if len(d.received) > 0 {
		return // The output has not paused, and processOutput restarts the timer.
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, terminal := range d.terminals {
		if time.Until(terminal.deadline) <= 0 {
			terminal.resolveAmbiguity()
			d.ready = append(d.ready, terminal.takeOutput()...)
		}
	}
	d.scheduleTimerLocked()
	d.wakeWriter()
}

func (d *delimiter) scheduleTimerLocked() {
	var earliest time.Time
	for _, terminal := range d.terminals {
		if terminal.isAmbiguous() && (earliest.IsZero() || terminal.deadline.Before(earliest)) {
			earliest = terminal.deadline
		}
	}
	if !earliest.IsZero() {
		d.timer.Reset(time.Until(earliest))
	}
}

func (d *delimiter) processInputs(inputs []protocol.Message) []protocol.Message {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// After a request that it ignores, sftp-server leaves the buffered ones until its next read.
	inputs = slices.DeleteFunc(slices.Clone(inputs), func(input protocol.Message) bool { return input.Kind == KindSFTP && input.Has(protocol.Continue) })
	for index, input := range inputs {
		switch input.Kind {
		case KindSetup:
			var setup Setup
			if json.Unmarshal(input.Data, &setup) == nil && setup.Terminal != nil {
				d.terminals[input.Channel] = &queuingTerminal{terminal: terminal{channel: input.Channel, size: setup.Terminal.Size}}
			}
		case KindResize:
			var size Size
			if terminal := d.terminals[input.Channel]; terminal != nil && json.Unmarshal(input.Data, &size) == nil {
				terminal.trackResize(size)
				d.keyTime = time.Now()
			}
		case KindExec, KindSubsystem:
			delete(d.terminals, input.Channel)
		case KindData:
			if terminal := d.terminals[input.Channel]; terminal != nil {
				inputs[index] = terminal.processInput(input)
				if output := terminal.takeOutput(); len(output) > 0 {
					d.ready = append(d.ready, output...)
					d.timer.Reset(0)
				}
			}
		}
	}
	return inputs
}

func (d *delimiter) Close() error {
	d.closeOnce.Do(func() { close(d.closed) })
	return d.conn.Close()
}
