package guest

import (
	"encoding/json"
	"maps"
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/sandbox/image"
)

// maxChannelCount exceeds any limit that the attacker-facing adapter applies.
const maxChannelCount = 1024

// session serves the channels of one SSH connection.
type session struct {
	supervisor *supervisor
	binding    protocol.Binding
	account    image.Account
	conn       protocol.Conn
	writeMutex sync.Mutex

	// The goroutine that runs serve owns the remaining fields.
	plan     *shell.PIDPlan
	channels map[uint32]*channel
	running  sync.WaitGroup
	// hasRunProgram discards the login message, as the first program does in sshd.
	hasRunProgram bool
}

func newSession(supervisor *supervisor, conn protocol.Conn, binding protocol.Binding, account image.Account) *session {
	return &session{
		supervisor: supervisor,
		binding:    binding,
		account:    account,
		conn:       conn,
		plan:       shell.NewPIDPlan(binding),
		channels:   map[uint32]*channel{},
	}
}

// serve returns when the connection ends. As under sshd, programs then lose
// their pipes or terminal, but are not killed.
func (s *session) serve() {
	s.send(protocol.EndMarker(0))
	for halfClosed := false; ; {
		input, err := s.conn.Read()
		if err != nil || len(s.channels) > maxChannelCount {
			break
		}
		switch {
		case halfClosed:
		case input.Kind == protocol.KindCloseWrite:
			halfClosed = true
			s.closeAfterChannels()
		default:
			s.handleInput(input)
		}
	}
	s.conn.Close()
	for _, channel := range s.channels {
		channel.end()
	}
}

// closeAfterChannels ends all input, and closes the connection once the running
// programs have finished.
func (s *session) closeAfterChannels() {
	for _, channel := range s.channels {
		channel.handleInput(protocol.Message{Kind: shell.KindEOF})
	}
	go func() {
		s.running.Wait()
		s.conn.Close()
	}()
}

func (s *session) handleInput(input protocol.Message) {
	startsProgram := input.Kind == shell.KindExec || input.Kind == shell.KindShell || input.Kind == shell.KindSubsystem
	if startsProgram || input.Has(protocol.Submit) {
		s.supervisor.kernel.raiseLastPID(s.plan.Advance())
	}
	current, exists := s.channels[input.Channel]
	switch {
	case !exists && input.Kind == shell.KindSetup:
		maps.DeleteFunc(s.channels, func(_ uint32, c *channel) bool { return c.ctx.Err() != nil })
		var setup shell.Setup
		_ = json.Unmarshal(input.Data, &setup) // a malformed request has no effect
		s.channels[input.Channel] = newChannel(s, input.Channel, setup)
	case !exists || current.ctx.Err() != nil:
	case startsProgram:
		current.start(input)
	default:
		current.handleInput(input)
	}
}

func (s *session) send(messages ...protocol.Message) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.conn.Write(messages...); err != nil {
		s.conn.Close()
	}
}
