package session

import (
	"testing"

	"decoysplice/internal/protocol"
)

// testRecord admits writes only while isRecorded is set.
type testRecord struct{ isRecorded bool }

func (r *testRecord) AdmitOutput(isWrite bool) bool { return !isWrite || r.isRecorded }

func (*testRecord) HasFullMachines() bool { return true }

func TestWriteIsConfirmedOnlyAfterItsRecord(t *testing.T) {
	record := &testRecord{}
	h := newHarness(t, Options{Retention: true, Visit: record})
	h.sendOnChannel(0, "write", protocol.Submit)
	h.printOnChannel(0, 0, "ok", protocol.End|protocol.Persistent)
	h.expectEffects("send 0 write", "open 1 full")
	record.isRecorded = true
	h.expectEffects("deliver ok")
}

func TestUnparsedDataIsNoWriteOfTheVisit(t *testing.T) {
	h := newHarness(t, Options{Retention: true, Visit: &testRecord{}})
	h.hidesWrites = true
	h.machine.HandleInput(protocol.Message{Kind: protocol.KindRaw, Data: []byte("write"), Command: "write"})
	h.advanceClock(0)
	h.printOnChannel(0, 0, "ok", 0)
	h.expectEffects("send 0 write", "deliver ok")
}
