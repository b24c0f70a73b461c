package writer

import (
	"context"
	"encoding/json"
	"sync"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// fenceSet holds the fences that nodes have sent to this writer.
type fenceSet struct {
	mutex   sync.RWMutex
	epochs  record.Fences
	handler func(record.Fences)
}

// SetFenceHandler makes the writer call handler, which must not block, with the fences that it receives.
func (w *Writer) SetFenceHandler(handler func(record.Fences)) {
	w.fences.mutex.Lock()
	defer w.fences.mutex.Unlock()
	w.fences.handler = handler
}

func (f *fenceSet) addFences(encoded []byte) error {
	var added record.Fences
	if err := json.Unmarshal(encoded, &added); err != nil {
		return err
	}
	f.applyFences(added)
	return nil
}

func (f *fenceSet) applyFences(added record.Fences) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.epochs.AddAll(added); f.handler != nil && len(added) > 0 {
		f.handler(added)
	}
}

func (f *fenceSet) isFenced(stream *Stream) bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return stream.epoch < f.epochs[stream.id]
}

// AbandonFenced runs the callbacks of a fenced stream, although its records are not durable.
// Its socket must be closed, so that they only free resources.
func (s *Stream) AbandonFenced() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.waiters {
		s.waiters[index].sequence = 0
	}
	s.dispatchLocked()
}

// FenceWriter is FindLastPositions, after which no further record of the writer writerName
// that fences cover becomes durable.
func (w *Writer) FenceWriter(ctx context.Context, nodes []config.Capture, writerName string, fences record.Fences, batches record.BatchSet) (map[record.SessionID]uint64, error) {
	return w.collectPositions(ctx, nodes, transport.Request{Operation: transport.OperationFence, Writer: writerName, Fences: fences, Batches: batches})
}

// SendFences makes node pass fences to the writer writerName whenever it reaches that.
func (w *Writer) SendFences(ctx context.Context, node config.Node, writerName string, fences record.Fences) error {
	_, err := callNode[struct{}](ctx, w, node, transport.Request{Operation: transport.OperationFence, Writer: writerName, Fences: fences})
	return err
}

// IsWriterLost reports whether the nodes confirm that the process of other answers on no machine but its own.
func (w *Writer) IsWriterLost(ctx context.Context, nodes []config.Capture, other config.Node) bool {
	isLost := true
	err := callQuorum(ctx, nodes, func(ctx context.Context, node config.Node) (bool, error) {
		isAnswering, err := callNode[bool](ctx, w, node, transport.Request{Operation: transport.OperationProbeWriter, Writer: other.Name})
		return isAnswering && node.Machine != other.Machine, err
	}, func(isAnswering bool) { isLost = isLost && !isAnswering })
	return isLost && err == nil
}
