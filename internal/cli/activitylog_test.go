package cli

import (
	"context"
	"reflect"
	"testing"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/node/agent/spool"
	"decoysplice/internal/protocol/event"
)

// channelLog is a spool.Log that takes events only while the test reads them.
type channelLog chan event.Event

func (l channelLog) WriteBatches(_ context.Context, _ record.Lane, batches []record.Batch) error {
	for _, batch := range batches {
		for entry := range batch.Records() {
			details, _ := entry.DecodeEvent()
			l <- details
		}
	}
	return nil
}

func TestFullSpoolCountsWhatItOmits(t *testing.T) {
	logged := make(channelLog)
	events := spool.Open(t.TempDir(), logged)
	log := newActivityLog(events, 8000)
	chunk, program := event.FileData{Data: make([]byte, 3000)}, event.Program{Arguments: make([]string, 700)}
	for _, activity := range []event.Activity{chunk, chunk, event.FileChange{SHA256: "hash"}, program, program, program, event.FileChange{}} {
		log.appendActivity(activity)
	}
	for _, expected := range []event.Event{chunk, event.FileChange{Omission: "the agent's spool was full"}, program, event.ActivityLoss{ProgramCount: 2, FileCount: 1}} {
		if actual := <-logged; !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the log has %.100v, expected %.100v", actual, expected)
		}
	}
	events.Close()
}
