package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/protocol"
)

const (
	// batchSizeLimit is the size from which deltas are passed to the guest at once.
	batchSizeLimit = 512 << 10
	// inlineBatchSizeLimit is the size up to which a request holds its deltas, which spares a file and its mapping.
	inlineBatchSizeLimit = 32 << 10
	// deferredBatchSizeLimit bounds what plain writes leave to the state check, for which a trigger waits.
	deferredBatchSizeLimit = 2 << 10
	// directoryCountLimit bounds the channels whose directories are remembered.
	directoryCountLimit = 2 * maxChannelCount
)

// sessionState passes the deltas of one shell session to the guest, which alone touches the
// files. It implements decoy.State. Only closeChannel is safe for concurrent use.
type sessionState struct {
	sandbox *Sandbox
	ctx     context.Context
	// addAccount is told the accounts that deltas create.
	addAccount func(user string)
	// batch is the next request. It lacks only deltas.
	batch  control.TakeDeltas
	deltas []byte
	// isPosted keeps sendBatch from waiting for applied deltas too.
	isPosted bool
	// hasVolatileContent is set if deltas replaces a file's content.
	hasVolatileContent bool

	mutex sync.Mutex
	// directories holds the expected working directory of each open channel, or "".
	directories map[uint32]string
}

func (s *sessionState) addToBatch(delta protocol.Delta, isExpected bool) ([]statedelta.Operation, error) {
	operations, err := statedelta.Decode(delta.Operations)
	if err == nil && (s.batch.IsExpected != isExpected || len(s.deltas) > batchSizeLimit) {
		err = s.sendBatch()
	}
	if err == nil {
		s.batch.IsExpected, s.deltas = isExpected, control.AppendDelta(s.deltas, delta.Operations, delta.Payload)
	}
	return operations, err
}

// ApplyDelta takes effect at the next sendAppliedDeltas.
func (s *sessionState) ApplyDelta(delta protocol.Delta) error {
	operations, err := s.addToBatch(delta, false)
	for _, o := range operations {
		if o.Kind == statedelta.AddAccount && err == nil {
			s.addAccount(o.User)
		}
		if bytes.HasPrefix(o.Data, []byte("#!/")) {
			s.sandbox.interceptor.InspectInput(protocol.Message{Data: o.Data})
		}
	}
	return err
}

// ExpectDelta defers a delta until the next command, before which the replay has made its change.
// The guest reads a large file while it grows.
func (s *sessionState) ExpectDelta(encoded []byte) error {
	operations, err := s.addToBatch(protocol.Delta{Operations: encoded}, true)
	isLarge := false
	for _, o := range operations {
		s.hasVolatileContent = s.hasVolatileContent || o.Kind == statedelta.Replace
		isLarge = isLarge || o.Size > statedelta.InlineSizeLimit
		if o.Kind == statedelta.ReportDirectory {
			s.updateDirectory(o.Channel, o.Path)
		}
	}
	if err == nil && isLarge && !s.hasVolatileContent {
		return s.sendBatch()
	}
	return err
}

// mayDeferBatch reports whether input can precede the expected deltas of earlier commands.
func (s *sessionState) mayDeferBatch(input protocol.Message) bool {
	return len(s.deltas) < deferredBatchSizeLimit && !s.hasVolatileContent && isPlainWrite(input)
}

func (s *sessionState) sendAppliedDeltas() error {
	if s.batch.IsExpected {
		return nil
	}
	return s.sendBatch()
}

// sendBatch does not wait for the guest to take expected deltas, but that precedes its next request.
func (s *sessionState) sendBatch() error {
	if len(s.deltas) == 0 {
		return nil
	}
	if s.hasVolatileContent {
		s.sandbox.waitUntilBlocked(s.ctx) // a program's write would follow that of the guest
	}
	request, deltas := s.batch, s.deltas
	s.deltas, s.hasVolatileContent = nil, false
	var descriptors []int
	if len(deltas) <= inlineBatchSizeLimit {
		request.Batch = string(deltas)
	} else {
		file, err := createMemoryFile("deltas")
		if err != nil {
			return err
		}
		defer file.Close()
		if request.FileSize, err = file.Write(deltas); err != nil {
			return err
		}
		descriptors = append(descriptors, int(file.Fd()))
	}
	if request.IsExpected || s.isPosted {
		return s.sandbox.control.post(&request, descriptors...)
	}
	defer s.sandbox.appliedDeltas.beginInterval()()
	if _, err := s.sandbox.control.call(s.sandbox.ctx, &request, descriptors...); err != nil {
		return fmt.Errorf("apply a delta: %w", err)
	}
	return nil
}

func (s *sessionState) postStep(step int) error {
	return s.sandbox.control.post(&control.CheckFiles{SessionNumber: s.batch.SessionNumber, Step: step})
}

// DescribeDifference requires that the programs have blocked.
func (s *sessionState) DescribeDifference() (string, error) {
	s.hasVolatileContent = false
	if err := s.sendBatch(); err != nil {
		return "", err
	}
	reply, err := s.sandbox.call(s.sandbox.ctx, &control.CheckFiles{SessionNumber: s.batch.SessionNumber, Step: control.CompareFiles}, 0)
	s.sandbox.checkTime.Store(time.Now().UnixNano())
	if err != nil || reply.Text != "" {
		return reply.Text, err
	}
	return s.compareDirectories(), nil
}

func (s *sessionState) openChannel(channel uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.directories) < directoryCountLimit {
		s.directories[channel] = ""
	}
}

func (s *sessionState) updateDirectory(channel uint32, directory string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isOpen := s.directories[channel]; isOpen {
		s.directories[channel] = directory
	}
}

func (s *sessionState) closeChannel(channel uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.directories, channel)
}

// compareDirectories matches each channel with another session leader, since only sshd knows which is its shell.
func (s *sessionState) compareDirectories() (difference string) {
	s.mutex.Lock()
	expected := slices.DeleteFunc(slices.Sorted(maps.Values(s.directories)), func(directory string) bool { return directory == "" })
	s.mutex.Unlock()
	if len(expected) == 0 {
		return ""
	}
	actual := s.sandbox.procDirectory.listShellDirectories()
	for _, directory := range expected {
		index := slices.Index(actual, directory)
		if index < 0 {
			return fmt.Sprintf("no shell has the working directory %.200q, but only %.200q", directory, strings.Join(actual, ", "))
		}
		actual = slices.Delete(actual, index, index+1)
	}
	return ""
}
