// Package integration tests writers, nodes and readers together, over real sockets.
package integration

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"go.uber.org/goleak"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
)

const (
	// These are values of capturetest.Options.MaintenanceInterval.
	noRepair   = time.Hour
	fastRepair = 40 * time.Millisecond
	// observationPeriod is how long a test watches for something that must not happen.
	observationPeriod = 300 * time.Millisecond

	keystrokeSize = 64
	chunkSize     = 32 << 10
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	goleak.VerifyTestMain(m)
}

func startCluster(t *testing.T, interval time.Duration, machines ...string) *capturetest.Cluster {
	t.Parallel()
	return capturetest.StartCluster(t, capturetest.Options{Machines: machines, MaintenanceInterval: interval})
}

func newContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// session appends records whose payloads follow from their session and sequence.
type session struct {
	*writer.Stream
	id           record.SessionID
	lastSequence uint64
}

func openSession(w *writer.Writer) *session {
	id := record.NewSessionID()
	return &session{Stream: w.OpenStream(id), id: id}
}

func buildPayload(id record.SessionID, sequence uint64, size int) []byte {
	label := fmt.Appendf(nil, "<%s %d>", id, sequence)
	return bytes.Repeat(label, size/len(label)+1)[:size]
}

func (s *session) appendRecord(size int) uint64 {
	s.lastSequence = s.AppendWire(buildPayload(s.id, s.lastSequence+1, size))
	return s.lastSequence
}

// writeExchanges makes count pairs of records durable, one on each lane.
func (s *session) writeExchanges(t *testing.T, count int) {
	t.Helper()
	for range count {
		s.appendRecord(keystrokeSize)
		s.requireDurable(t, s.appendRecord(chunkSize))
	}
}

func (s *session) requireDurable(t *testing.T, sequence uint64) {
	t.Helper()
	if err := s.WaitDurable(newContext(t, time.Minute), sequence); err != nil {
		t.Fatalf("record %d is not durable: %v", sequence, err)
	}
}

func (s *session) requireNotDurable(t *testing.T, sequence uint64) {
	t.Helper()
	if s.WaitDurable(newContext(t, observationPeriod), sequence) == nil {
		t.Fatalf("record %d is durable, expected it to wait", sequence)
	}
}

// countMachines returns the fewest machines that hold a record of s up to
// lastSequence. It fails the test on a wrong payload.
func (s *session) countMachines(t *testing.T, log *reader.Reader) int {
	t.Helper()
	fewest, recordCount := 1<<30, uint64(0)
	err := log.Read(t.Context(), record.Filter{Sessions: []record.SessionID{s.id}}, func(entry reader.Entry) error {
		if !bytes.Equal(entry.Payload, buildPayload(s.id, entry.Sequence, len(entry.Payload))) {
			t.Errorf("record %d has a wrong payload", entry.Sequence)
		}
		machines := make(map[string]bool)
		for _, stored := range entry.Copies {
			machines[stored.Machine] = true
		}
		if entry.Sequence <= s.lastSequence {
			fewest = min(fewest, len(machines))
			recordCount++
		}
		return nil
	})
	if err != nil || recordCount != s.lastSequence {
		t.Logf("read %d of %d records, error %v", recordCount, s.lastSequence, err)
		return 0
	}
	return fewest
}

func (s *session) requireTwoCopies(t *testing.T, log *reader.Reader) {
	t.Helper()
	if count := s.countMachines(t, log); count < 2 {
		t.Fatalf("a durable record is on %d machines, expected at least 2", count)
	}
}

func (s *session) waitForTwoCopies(t *testing.T, log *reader.Reader) {
	t.Helper()
	testenv.WaitUntil(t, "each record is on two machines", func() bool { return s.countMachines(t, log) >= 2 })
}
