package full

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
)

// crashDumpTimeout is longer than flushTimeout, since all slots of a host dump at once.
const crashDumpTimeout = 15 * time.Second

// recoveryState keeps a slot's decoy.RecoveryRecord current. The zero value has no record.
type recoveryState struct {
	mutex        sync.Mutex
	record       decoy.RecoveryRecord
	encodeState  func() ([]byte, error)
	writtenState []byte
	crashDumpID  string
}

// getCrashDumpID returns sandboxHeader.CrashDumpID.
func (r *recoveryState) getCrashDumpID() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.crashDumpID = cmp.Or(r.crashDumpID, rand.Text())
	return r.crashDumpID
}

func (r *recoveryState) setRecord(record decoy.RecoveryRecord, encodeState func() ([]byte, error)) {
	r.mutex.Lock()
	r.record, r.encodeState = record, encodeState
	r.mutex.Unlock()
	if err := r.updateRecord(); err != nil {
		record.ReportFailure(err)
	}
}

func (r *recoveryState) hasRecord() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.record != nil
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
// record. orphan is nil if the record has no listener.
func RecoverSlot(ctx context.Context, state []byte, orphan *sandbox.Orphan, store decoy.StoreFunc) error {
	if orphan != nil {
		return storeSandbox(ctx, store, state, orphan.Save)
	}
	return store(func(archive io.Writer) error {
		_, err := archive.Write(state)
		return err
	})
}

// EnableRecovery implements decoy.RecoverableSlot.
func (s *sandboxSlot) EnableRecovery(record decoy.RecoveryRecord, timeout time.Duration) {
	header := sandboxHeader{IsShutDown: true}
	recovery := sandbox.Recovery{DumpTimeout: crashDumpTimeout, ExitTimeout: s.getExitTimeout(), WaitTimeout: timeout}
	for _, d := range s.listDatabases() {
		if d.dumpScript != "" {
			header.CrashDumpID = s.recovery.getCrashDumpID()
			recovery.Dump = d.buildClientCommand(d.dumpScript, "CRASH_DUMP_ID="+header.CrashDumpID)
		}
	}
	var listener *os.File
	var err error
	if !s.recovery.hasRecord() {
		if listener, err = record.Listen(); err == nil {
			defer listener.Close()
		}
	}
	if err == nil {
		err = s.sandbox.EnableRecovery(listener, recovery)
	}
	if err != nil {
		record.ReportFailure(err)
		return
	}
	s.recovery.setRecord(record, func() ([]byte, error) { return s.completeHeader(header) })
}

// deferredRecovery applies EnableRecovery to a speculative slot once that has a sandbox.
type deferredRecovery struct {
	mutex   sync.Mutex
	slot    *sandboxSlot
	record  decoy.RecoveryRecord
	timeout time.Duration
}

func (d *deferredRecovery) update(change func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if change(); d.slot != nil && d.record != nil {
		d.slot.EnableRecovery(d.record, d.timeout)
	}
}

// EnableRecovery implements decoy.RecoverableSlot.
func (s *speculativeSlot) EnableRecovery(record decoy.RecoveryRecord, timeout time.Duration) {
	s.recovery.update(func() { s.recovery.record, s.recovery.timeout = record, timeout })
}

// EnableRecovery implements decoy.RecoverableSlot.
func (s *builtinSlot) EnableRecovery(record decoy.RecoveryRecord, _ time.Duration) {
	if server, ok := s.server.(encoding.BinaryMarshaler); ok {
		s.recovery.setRecord(record, server.MarshalBinary)
	}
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
