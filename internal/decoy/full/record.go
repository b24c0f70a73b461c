package full

import (
	"bufio"
	"bytes"
	"context"
	"encoding"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/control"
)

// The snapshot or base of a sandbox is a line with a sandboxHeader that has only ImageDigest and HasChanges, and then a change.
// A change is a series of control.FileChange that ends in a Commit, whose Data is the whole sandboxHeader.

// These bound the changes of a record before their compression. A database's are mostly blocks of its template.
const maxChangeBytes, maxDatabaseChangeBytes = 8 << 20, 64 << 20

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
	case errors.Is(err, errVolatileState) || errors.Is(err, sandbox.ErrVolatileTable):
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

// listSharedBlocks returns those of the databases that the slot runs or is starting.
func (s *sandboxSlot) listSharedBlocks() (tables []*sharedBlocks) {
	for name := range databaseDaemons {
		source, err := s.origin.machine.findSandboxService(name)
		if _, isInstalled := s.installedTemplates.Load(source); err == nil && (isInstalled || s.findService(name) != nil) {
			tables = append(tables, source.template.blocks)
		}
	}
	return tables
}

func (s *sandboxSlot) buildScanRequest() sandbox.ScanRequest {
	request := sandbox.ScanRequest{DropsBaseline: !s.records.hasBaseline, MaxBytes: maxChangeBytes}
	if len(s.listSharedBlocks()) > 0 {
		request.MaxBytes = maxDatabaseChangeBytes
	}
	for _, service := range s.listServices() {
		if d := service.daemon; d != nil {
			request.ServerPrograms, request.HasDatabase = append(request.ServerPrograms, d.program), request.HasDatabase || d.dialect != nil
		}
	}
	return request
}

// checkServers fails if the files would not restore all that the slot has confirmed.
func (s *sandboxSlot) checkServers() (err error) {
	if s.origin.options.OwnsKernel {
		return fmt.Errorf("a whole machine has no records: %w", errors.ErrUnsupported)
	}
	for _, service := range s.listServices() {
		switch d := service.daemon; {
		case d == nil:
		case d.resumeScript == "":
			err = errors.Join(err, fmt.Errorf("%w: %s cannot be restored", errVolatileState, d.program))
		case d.dialect != nil:
			err = errors.Join(err, service.checkAsyncCommits())
		}
	}
	return err
}

func (s *sandboxSlot) writeRecord(ctx context.Context, record io.Writer) (kind decoy.RecordKind, err error) {
	// The header precedes the scan, so that the files have each server and account that it names.
	header, state, err := s.buildRecordHeader()
	if err := errors.Join(err, s.checkServers()); err != nil {
		return kind, err
	}
	request := s.buildScanRequest()
	changes, err := s.sandbox.TakeChanges(ctx, request)
	if err != nil {
		return kind, err
	}
	if len(changes) == 0 && bytes.Equal(state, s.records.comparedState) {
		return decoy.RecordNone, nil
	}
	var prefix, template []byte
	if kind = decoy.RecordChange; request.DropsBaseline {
		kind, prefix = decoy.RecordBase, encodeSnapshotPrefix(s.origin.getImageDigest())
		if layers := s.sandbox.ListLayers(); len(layers) > 1 {
			if template = s.origin.template.changes; layers[0] != s.origin.options.Layers[0] {
				return kind, errors.New("the slot has the template of an earlier release or image")
			}
		}
	}
	s.records.comparedState, header.ShownUsage = state, new(s.sandbox.ReadShownUsage())
	changes, encodingErr := replaceSharedBlocks(changes, s.listSharedBlocks())
	commit, err := encodeCommit(header)
	if err = errors.Join(err, encodingErr); err == nil {
		_, err = (&net.Buffers{prefix, template, changes, commit}).WriteTo(record)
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

func encodeCommit(header sandboxHeader) ([]byte, error) {
	header.Layers, header.ImageDigest = nil, ""
	encoded, err := exactjson.Marshal(header)
	return control.AppendFileChange(nil, control.FileChange{Kind: control.Commit, Data: encoded}), err
}

func newChangeWriter(output io.Writer) func(control.FileChange) error {
	var encoded []byte
	return func(change control.FileChange) error {
		encoded = control.AppendFileChange(encoded[:0], change)
		_, err := output.Write(encoded)
		return err
	}
}

// copyChanges passes the untrusted changes that follow a prefix to a guest, and returns their last header.
func (m *Machine) copyChanges(guest io.Writer, changes io.Reader) (header sandboxHeader, _ error) {
	output, reader := bufio.NewWriterSize(guest, 64<<10), control.FileChangeReader{Input: changes}
	write := newChangeWriter(output)
	var encodedHeader []byte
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
		if change.Kind == control.CopySharedBlocks {
			err = m.expandSharedBlocks(change, write)
		} else {
			err = write(change)
		}
		if err != nil {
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
		_ = write(control.FileChange{Kind: control.DropStaleFiles}) // Flush repeats an error.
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
