package writer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
)

// resumeStream returns the records with which a successor starts.
func resumeStream(t *testing.T, position Position) []record.Record {
	w := newStoppedWriter()
	position.Epoch++
	stream, resume, err := w.PrepareStream(record.NewSessionID(), netip.IPv6Loopback(), position)
	testenv.RequireNoError(t, err)
	resume()
	stream.AppendWire([]byte("next"))
	return slices.Collect(w.lanes[record.Interactive].queue[0].data.Records())
}

func completeOldestBatch(l *lane) {
	l.queue[0].urgent.Store(true)
	ready, _ := l.takeReadyBatch(time.Now())
	l.Complete(ready)
}

func TestSuccessorRepeatsOnlyTheRecordsThatMayNotBeDurable(t *testing.T) {
	w := newStoppedWriter()
	stream, interactive := w.OpenStream(record.NewSessionID()), w.lanes[record.Interactive]
	stream.KeepRecentRecords()
	stream.AppendWire([]byte("durable"))
	completeOldestBatch(interactive)
	stream.AppendWire([]byte("pending"))
	original := slices.Collect(interactive.queue[0].data.Records())[0]
	position := stream.GetPosition()
	position.OmitDurableRecords(w.GetDurableMark())
	records := resumeStream(t, position)
	if len(records) != 2 || records[0].Sequence != 2 || records[0].Epoch != 1 || string(records[0].Payload) != "pending" || !records[0].Time.Equal(original.Time) || records[1].Sequence != 3 {
		t.Fatalf("the successor starts with %+v, expected a repetition of %+v and one more", records, original)
	}
	completeOldestBatch(interactive)
	position.OmitDurableRecords(w.GetDurableMark())
	if records := resumeStream(t, position); len(records) != 1 || records[0].Sequence != 3 {
		t.Errorf("the successor starts with %+v, expected only record 3", records)
	}
}

func TestPositionRequiresTheRecordsThatItDoesNotCarry(t *testing.T) {
	w := newStoppedWriter()
	stream := w.OpenStream(record.NewSessionID())
	stream.KeepRecentRecords()
	sequence := stream.AppendWire(make([]byte, 2*maxInteractiveRecordSize))
	if position := stream.GetPosition(); position.RequiredSequence != sequence || len(position.records) > 0 {
		t.Errorf("the position requires record %d and carries %d bytes, expected %d and 0", position.RequiredSequence, len(position.records), sequence)
	}
	completeOldestBatch(w.lanes[record.Bulk])
	if position := stream.GetPosition(); position.RequiredSequence != 0 {
		t.Errorf("the position requires the durable record %d", position.RequiredSequence)
	}
}

// Readers ignore a former owner's records from the successor's first one on. If a batch with only some of
// the repetitions became durable, and the successor died, the originals of the others would be unreadable.
func TestRepeatedRecordsShareOneBatch(t *testing.T) {
	const repeatCount = 4
	original := newStoppedWriter().OpenStream(record.NewSessionID())
	original.KeepRecentRecords()
	for range repeatCount {
		original.AppendWire(make([]byte, 1000))
	}
	position := original.GetPosition()
	position.Epoch++

	w := newStoppedWriter()
	interactive := w.lanes[record.Interactive]
	for len(interactive.queue) == 0 || len(interactive.queue[0].data) < targetBatchSize-1000 {
		w.OpenStream(record.NewSessionID()).AppendWire(make([]byte, 500))
	}
	stream, resume, err := w.PrepareStream(original.id, netip.IPv6Loopback(), position)
	testenv.RequireNoError(t, err)
	resume()
	repeats := slices.DeleteFunc(slices.Collect(interactive.queue[0].data.Records()), func(entry record.Record) bool { return entry.Session != original.id })
	if len(repeats) != repeatCount {
		t.Fatalf("the first batch has %d repetitions, expected %d", len(repeats), repeatCount)
	}
	completeOldestBatch(interactive)
	if !stream.isDurableLocked(repeatCount) || stream.pendingBytes != 0 {
		t.Errorf("%d bytes are pending after that batch, expected 0", stream.pendingBytes)
	}
}
