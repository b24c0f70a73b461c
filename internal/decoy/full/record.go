package full

import (
	"bufio"
	"bytes"
	"context"
	"encoding"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/control"
)

// The snapshot or base of a sandbox is a line with a sandboxHeader that has only ImageDigest and HasChanges, and then a change.
// A change is a series of control.FileChange that ends in a Commit, whose Data is the whole sandboxHeader.

// recordState orders a slot's records and snapshots.
type recordState struct {
	mutex sync.Mutex
	// hasBaseline is set if a change would continue a record or a snapshot.
	hasBaseline bool
	// failure is the result of TakeRecord until the next snapshot.
	failure *decoy.RecordError
	// comparedState is what the records hold besides files.
	comparedState []byte
}

// errVolatileState wraps the reason why a server may have confirmed writes that are in no file.
var errVolatileState = errors.New("a server's state is in no file")

// takeRecord calls write unless an earlier call has failed.
func (r *recordState) takeRecord(write func() (decoy.RecordKind, error)) (decoy.RecordKind, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failure != nil {
		return decoy.RecordFailed, r.failure
	}
	kind, err := write()
	if r.hasBaseline = err == nil; err == nil {
		return kind, nil
	}
	switch r.failure = (&decoy.RecordError{Cause: "error", Err: err}); {
	case sandbox.IsOverBudget(err):
		r.failure.Cause = "budget"
	case errors.Is(err, errVolatileState):
		r.failure.Cause = "volatile"
	}
	return decoy.RecordFailed, r.failure
}

// writeSnapshot lets write return the new comparedState. Earlier records keep theirs, since a change must also continue those.
func (r *recordState) writeSnapshot(write func() (comparedState []byte, _ error)) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state, err := write()
	if err != nil {
		return err
	}
	if !r.hasBaseline {
		r.comparedState = state
	} else if !bytes.Equal(state, r.comparedState) {
		r.comparedState = nil
	}
	r.hasBaseline, r.failure = true, nil
	return nil
}

// TakeRecord implements decoy.RecordingSlot.
func (s *sandboxSlot) TakeRecord(ctx context.Context, record io.Writer) (decoy.RecordKind, error) {
	return s.records.takeRecord(func() (decoy.RecordKind, error) { return s.writeRecord(ctx, record) })
}

func (s *sandboxSlot) writeRecord(ctx context.Context, record io.Writer) (kind decoy.RecordKind, err error) {
	request := sandbox.ChangeRequest{DropsBaseline: !s.records.hasBaseline}
	for _, service := range s.listServices() {
		switch d := service.daemon; {
		case d == nil:
		case d.resumeScript == "":
			return kind, fmt.Errorf("%w: %s cannot be restored", errVolatileState, d.program)
		case d.dialect != nil:
			return kind, fmt.Errorf("%w: %s has no records", errVolatileState, d.program)
		}
	}
	if s.origin.options.OwnsKernel {
		return kind, fmt.Errorf("a whole machine has no records: %w", errors.ErrUnsupported)
	}
	var data []byte
	if kind = decoy.RecordChange; request.DropsBaseline {
		kind, data = decoy.RecordBase, encodeSnapshotPrefix(s.origin.getImageDigest())
	}
	if data, err = s.sandbox.TakeChanges(ctx, data, request); err != nil {
		return kind, err
	}
	header, state, err := s.buildRecordHeader()
	if err != nil || len(data) == 0 && bytes.Equal(state, s.records.comparedState) {
		return decoy.RecordNone, err
	}
	s.records.comparedState, header.ShownUsage = state, new(s.sandbox.ReadShownUsage())
	if data, err = appendCommit(data, header); err == nil {
		_, err = record.Write(data)
	}
	return kind, err
}

// buildRecordHeader also returns its encoding. The result shows a reboot, since programs may be running.
func (s *sandboxSlot) buildRecordHeader() (header sandboxHeader, encoded []byte, err error) {
	header.IsShutDown = true
	s.addSlotState(&header)
	slices.Sort(header.Users)
	for _, users := range header.AddedUsers {
		slices.Sort(users)
	}
	encoded, err = exactjson.Marshal(header)
	return header, encoded, err
}

func encodeSnapshotPrefix(imageDigest string) []byte {
	return fmt.Appendf(nil, "{\"image\":%q,\"changes\":true}\n", imageDigest)
}

func appendCommit(changes []byte, header sandboxHeader) ([]byte, error) {
	header.Layers, header.ImageDigest = nil, ""
	encoded, err := exactjson.Marshal(header)
	return control.AppendFileChange(changes, control.FileChange{Kind: control.Commit, Data: encoded}), err
}

// copyChanges passes the untrusted changes that follow a prefix to a guest, and returns their last header.
func copyChanges(guest io.Writer, changes io.Reader) (header sandboxHeader, _ error) {
	output, reader := bufio.NewWriterSize(guest, 64<<10), control.FileChangeReader{Input: changes}
	var encoded, encodedHeader []byte
	for isCommitted := false; ; {
		change, err := reader.ReadChange()
		if errors.Is(err, io.EOF) && isCommitted {
			break
		} else if err != nil {
			return header, fmt.Errorf("read a change up to its commit: %w", err)
		}
		if isCommitted = change.Kind == control.Commit; isCommitted {
			encodedHeader = append(encodedHeader[:0], change.Data...)
			continue
		}
		encoded = control.AppendFileChange(encoded[:0], change)
		if _, err := output.Write(encoded); err != nil {
			return header, err
		}
	}
	if len(encodedHeader) > maxHeaderSize {
		return header, errLargeHeader
	}
	if err := exactjson.Unmarshal(encodedHeader, &header); err != nil {
		return header, err
	}
	if header.IsShutDown {
		_, _ = output.Write(control.AppendFileChange(nil, control.FileChange{Kind: control.DropStaleFiles})) // Flush repeats an error.
	}
	return header, output.Flush()
}

// TakeRecord implements decoy.RecordingSlot.
func (s *speculativeSlot) TakeRecord(ctx context.Context, record io.Writer) (decoy.RecordKind, error) {
	slot, err := s.ensureSlot(ctx)
	if err != nil {
		return decoy.RecordFailed, &decoy.RecordError{Cause: "error", Err: err}
	}
	return slot.TakeRecord(ctx, record)
}

// TakeRecord implements decoy.RecordingSlot. A controller's whole memory is smaller than most changes of a sandbox.
func (s *builtinSlot) TakeRecord(_ context.Context, record io.Writer) (decoy.RecordKind, error) {
	return s.records.takeRecord(func() (decoy.RecordKind, error) {
		state, err := s.marshalState()
		if err != nil || bytes.Equal(state, s.records.comparedState) {
			return decoy.RecordNone, err
		}
		s.records.comparedState = state
		_, err = record.Write(state)
		return decoy.RecordBase, err
	})
}

func (s *builtinSlot) marshalState() ([]byte, error) {
	if server, ok := s.server.(encoding.BinaryMarshaler); ok {
		return server.MarshalBinary()
	}
	return nil, errors.ErrUnsupported
}
