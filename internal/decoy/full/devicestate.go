package full

import (
	"net"
	"sync"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/memorydelta"
	"decoysplice/internal/protocol"
)

// addState makes conn, a new session of the slot's server, handle state messages.
func (s *builtinSlot) addState(conn protocol.Conn) protocol.Conn {
	device, hasMemory := s.server.(memorydelta.Device)
	if !hasMemory {
		return decoy.AddState(conn, decoy.NoState{})
	}
	session := &deviceSession{Conn: conn, State: memorydelta.NewState(device), recovery: &s.recovery, openCount: 1}
	session.changed.L = &session.mutex
	return decoy.AddState(session, session)
}

// deviceSession is a connection to a device that answers each Submit with one End, and the
// decoy.State of that connection. It accesses the memory after the earlier requests have.
type deviceSession struct {
	protocol.Conn
	*memorydelta.State
	recovery *recoveryState

	mutex   sync.Mutex
	changed sync.Cond
	// openCount counts the requests, and the greeting, whose replies have not ended.
	openCount int
	hasEnded  bool
}

func (s *deviceSession) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.changed.Broadcast()
}

func (s *deviceSession) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		if input.Has(protocol.Submit) {
			s.update(func() { s.openCount++ })
		}
	}
	return s.Conn.Write(inputs...)
}

func (s *deviceSession) Read() (protocol.Message, error) {
	output, err := s.Conn.Read()
	if err != nil {
		s.update(func() { s.hasEnded = true })
	} else if output.Has(protocol.End) {
		s.update(func() { s.openCount-- })
	}
	return output, err
}

func (s *deviceSession) Close() error {
	s.update(func() { s.hasEnded = true })
	return s.Conn.Close()
}

func (s *deviceSession) waitForReplies() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.openCount > 0 && !s.hasEnded {
		s.changed.Wait()
	}
	if s.hasEnded {
		return net.ErrClosed
	}
	return nil
}

func (s *deviceSession) ApplyDelta(delta protocol.Delta) error {
	if err := s.waitForReplies(); err != nil {
		return err
	}
	if err := s.State.ApplyDelta(delta); err != nil {
		return err
	}
	return s.recovery.updateRecord()
}

func (s *deviceSession) DescribeDifference() (string, error) {
	if err := s.waitForReplies(); err != nil {
		return "", err
	}
	return s.State.DescribeDifference()
}
