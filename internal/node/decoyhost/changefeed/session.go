package changefeed

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"decoysplice/internal/protocol"
)

// batchSizeLimit bounds the outputs that wait for one scan.
const batchSizeLimit = 1 << 20

// Session adds link.ChangeMessages to the outputs of a session. It implements link.RecordingConn.
type Session struct {
	protocol.Conn
	feed   *Feed
	source Source
	// Only Read uses the next three. ready has the outputs that need no further scan, and readyErr follows them.
	sent     position
	ready    []protocol.Message
	readyErr error

	mutex                 sync.Mutex
	changed               sync.Cond
	batch                 []protocol.Message
	batchSize             int
	batchErr              error
	isRecording, isClosed bool
}

// OpenSession wraps conn, a session in source. Its visit has the changes up to sequence. It adds nothing before RecordChanges.
func (f *Feed) OpenSession(conn protocol.Conn, source Source, sequence uint64) *Session {
	s := &Session{Conn: conn, feed: f, source: source, sent: position{sequence: sequence}}
	s.changed.L = &s.mutex
	go s.readAhead()
	return s
}

// RecordChanges implements link.RecordingConn.
func (s *Session) RecordChanges() { s.update(func() { s.isRecording = true }) }

func (s *Session) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.changed.Broadcast()
}

// readAhead lets the outputs that arrive during one scan share the next.
func (s *Session) readAhead() {
	var err error
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the session's Read has panicked: %v", cause)
		}
		s.update(func() { s.batchErr = err })
	}()
	for {
		var output protocol.Message
		if output, err = s.Conn.Read(); err == nil {
			err = s.addOutput(output)
		}
		if err != nil {
			return
		}
	}
}

// addOutput returns once the batch has space for another output.
func (s *Session) addOutput(output protocol.Message) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.batch, s.batchSize = append(s.batch, output), s.batchSize+output.Size()
		s.changed.Broadcast()
	}
	for !s.isClosed && (s.batchSize >= batchSizeLimit || s.batchSize > 0 && !s.isRecording) {
		s.changed.Wait()
	}
	if s.isClosed {
		return net.ErrClosed
	}
	return nil
}

func (s *Session) Read() (protocol.Message, error) {
	for len(s.ready) == 0 {
		if s.readyErr != nil {
			return protocol.Message{}, s.readyErr
		}
		if !s.takeBatch() {
			continue
		}
		var changes []protocol.Message
		for _, change := range s.feed.collectChanges(s.source, &s.sent) {
			changes = append(changes, change.Encode())
		}
		s.ready = slices.Insert(s.ready, 0, changes...)
	}
	output := s.ready[0]
	s.ready[0], s.ready = protocol.Message{}, s.ready[1:]
	return output, nil
}

// takeBatch fills ready and readyErr, which may stay empty at the start of the recording.
func (s *Session) takeBatch() (needsScan bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.batch) == 0 && s.batchErr == nil && (!s.isRecording || s.sent.isKnown || s.isClosed) {
		s.changed.Wait()
	}
	s.ready, s.readyErr, s.batch, s.batchSize = s.batch, s.batchErr, nil, 0
	s.changed.Broadcast()
	return s.isRecording && !s.isClosed && (!s.sent.isKnown || errors.Is(s.readyErr, io.EOF) || slices.ContainsFunc(s.ready, reachesAttacker))
}

func reachesAttacker(output protocol.Message) bool {
	return !output.IsStateMessage() && output.Kind != protocol.KindCredit && output.Kind != protocol.KindBarrier
}

// Close discards the outputs that no scan has followed.
func (s *Session) Close() error {
	s.update(func() { s.isClosed, s.batch = true, nil })
	return s.Conn.Close()
}
