package full

import (
	"bytes"
	"context"
	"encoding"
	"io"
	"net"
	"sync"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
)

// recoveryState keeps a slot's decoy.RecoveryRecord current. The zero value has no record.
type recoveryState struct {
	mutex        sync.Mutex
	record       decoy.RecoveryRecord
	encodeState  func() ([]byte, error)
	writtenState []byte
}

func (r *recoveryState) setRecord(record decoy.RecoveryRecord, encodeState func() ([]byte, error)) error {
	r.mutex.Lock()
	r.record, r.encodeState = record, encodeState
	r.mutex.Unlock()
	return r.updateRecord()
}

// updateRecord must succeed before a change of the state is confirmed.
func (r *recoveryState) updateRecord() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.record == nil {
		return nil
	}
	state, err := r.encodeState()
	if err != nil || bytes.Equal(state, r.writtenState) {
		return err
	}
	if err = r.record.WriteState(state); err == nil {
		r.writtenState = state
	}
	return err
}

// RecoverSlot stores the archive of a slot whose host has crashed. state is that of its
// record. socket is a connection to the record's listener, or nil if it had none.
func RecoverSlot(ctx context.Context, state []byte, socket *net.UnixConn, store decoy.StoreFunc) error {
	if socket == nil {
		return store(func(archive io.Writer) error {
			_, err := archive.Write(state)
			return err
		})
	}
	return storeSandbox(ctx, store, state, func(ctx context.Context, archive io.Writer) error { return sandbox.RecoverFiles(ctx, socket, archive) })
}

// EnableRecovery implements decoy.RecoverableSlot.
func (s *sandboxSlot) EnableRecovery(record decoy.RecoveryRecord, timeout time.Duration) error {
	listener, err := record.Listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := s.sandbox.EnableRecovery(listener, timeout); err != nil {
		return err
	}
	return s.recovery.setRecord(record, func() ([]byte, error) { return s.completeHeader(sandboxHeader{IsShutDown: true}) })
}

// EnableRecovery implements decoy.RecoverableSlot.
func (s *speculativeSlot) EnableRecovery(record decoy.RecoveryRecord, timeout time.Duration) error {
	if err := s.Claim(); err != nil {
		return err
	}
	slot, err := s.ensureSlot(s.ctx)
	if err != nil {
		return err
	}
	return slot.EnableRecovery(record, timeout)
}

// EnableRecovery implements decoy.RecoverableSlot.
func (s *builtinSlot) EnableRecovery(record decoy.RecoveryRecord, _ time.Duration) error {
	if server, ok := s.server.(encoding.BinaryMarshaler); ok {
		return s.recovery.setRecord(record, server.MarshalBinary)
	}
	return nil
}

// recordedConn is a built-in server's connection. It updates the record before each reply.
type recordedConn struct {
	net.Conn
	recovery *recoveryState
}

func (c recordedConn) Write(reply []byte) (int, error) {
	if err := c.recovery.updateRecord(); err != nil {
		return 0, err
	}
	return c.Conn.Write(reply)
}
