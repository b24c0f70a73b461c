package decoy

import (
	"context"
	"io"
)

// RecordKind says what RecordingSlot.TakeRecord has written.
type RecordKind int

const (
	// RecordNone means that nothing has changed since the previous record or snapshot.
	RecordNone RecordKind = iota
	// RecordBase has the format of a snapshot, and replaces all earlier records.
	RecordBase
	// RecordChange continues the previous record, if the previous result was not RecordFailed, and
	// also each snapshot that has succeeded since that result.
	RecordChange
	// RecordFailed means that the slot may have writes which no record holds. It always comes with an error.
	RecordFailed
)

// RecordError is the error of RecordFailed.
type RecordError struct {
	// Cause is "budget", "volatile" (rows that are in no file) or "error", for use as a metric's label.
	Cause string
	Err   error
}

func (e *RecordError) Error() string { return "record the slot's changes: " + e.Err.Error() }
func (e *RecordError) Unwrap() error { return e.Err }

// RecordingSlot is a SnapshotSlot that reports its writes while its sessions and programs run.
// A restore takes a snapshot or a RecordBase, followed by the bytes of each later RecordChange.
type RecordingSlot interface {
	// TakeRecord covers each write that was complete when it was called. Its calls and those of WriteSnapshot
	// must not overlap. After RecordFailed, the content of record is void, and each call returns
	// that again at once until a WriteSnapshot has succeeded.
	TakeRecord(ctx context.Context, record io.Writer) (RecordKind, error)
}
