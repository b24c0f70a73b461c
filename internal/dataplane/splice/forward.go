package splice

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/dataplane/rawtcp"
)

const (
	// windowSizeLimit bounds what a peer may have in flight, and so the memory
	// of its stream, unless its socket had advertised more.
	windowSizeLimit = 1 << 20
	// timeWaitDuration is how long retransmitted FINs are still forwarded.
	timeWaitDuration = 2 * time.Second
)

// The normal results of Forward.
var (
	ErrClosed        = errors.New("both sides closed")
	ErrAttackerReset = errors.New("reset by the attacker")
	ErrDecoyReset    = errors.New("reset by the decoy")
)

// Splice is a pair of joined connections.
type Splice struct {
	log       Log
	startTime time.Time
	setupErr  error

	// mutex guards activity and the peers, except for nextID.
	mutex           sync.Mutex
	attacker, decoy *peer
	activity        Activity
}

// peer is the remote end of one connection.
type peer struct {
	*endpoint
	sender *rawtcp.Sender
	// header is what the proxy's socket would have sent next.
	header rawtcp.Segment
	// stream holds what the peer sends.
	stream                    stream
	maxWindowSize, windowEdge uint32
	// timestampOffset turns the peer's clock into the one that the other peer
	// knows. The peer's first segment determines it.
	timestampOffset    uint32
	hasTimestampOffset bool
	// nextID belongs to the goroutine that sends to the peer.
	nextID uint16
}

func newPeer(e *endpoint, sender *rawtcp.Sender, header rawtcp.Segment) *peer {
	const roundingMargin = 1 << 15
	windowSize := uint32(header.Window) << e.parameters.LocalScale
	maxWindowSize := max(windowSize, windowSizeLimit)
	return &peer{
		endpoint: e, sender: sender, header: header, nextID: header.ID,
		stream: newStream(header.Ack, maxWindowSize+roundingMargin), maxWindowSize: maxWindowSize, windowEdge: header.Ack + windowSize,
	}
}

// Forward forwards segments until the connection or ctx ends, and returns the
// cause. It resets both peers unless they ended the connection themselves.
func (s *Splice) Forward(ctx context.Context) error {
	defer s.attacker.unregisterTuples()
	defer s.decoy.unregisterTuples()
	if s.setupErr != nil {
		return s.setupErr
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	handleClosed := sync.OnceFunc(func() { time.AfterFunc(timeWaitDuration, func() { cancel(ErrClosed) }) })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.forwardDirection(ctx, s.attacker, s.decoy, handleClosed) })
	group.Go(func() error { return s.forwardDirection(ctx, s.decoy, s.attacker, handleClosed) })
	err := group.Wait()
	if !s.isClosedLocked() && !errors.Is(err, ErrAttackerReset) && !errors.Is(err, ErrDecoyReset) {
		sendReset(s.decoy, s.attacker)
		sendReset(s.attacker, s.decoy)
	}
	return err
}

func (s *Splice) isClosedLocked() bool {
	return s.attacker.stream.isFINAcknowledged && s.decoy.stream.isFINAcknowledged
}

func (s *Splice) forwardDirection(ctx context.Context, from, to *peer, handleClosed func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("packet splice panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	for err == nil {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case received := <-from.received:
			err = s.forwardSegments(ctx, from, to, received, handleClosed)
		}
	}
	return err
}

// forwardSegments takes first and the segments that are queued behind it. It logs input
// before the decoy gets it. Segments from the decoy wait until they are durable,
// with all input that they can answer or acknowledge.
func (s *Splice) forwardSegments(ctx context.Context, from, to *peer, first *receivedSegment, handleClosed func()) (endErr error) {
	batch := []*receivedSegment{first}
	for range len(from.received) {
		batch = append(batch, <-from.received)
	}
	var outputs []rawtcp.Segment
	for _, received := range batch {
		from.queuedSize.Add(-int64(len(received.Payload)))
		if len(received.Payload) > 0 {
			if err := s.log.WaitCapacity(ctx); err != nil {
				return err
			}
		}
		output, err := s.translateSegment(from, to, received.Segment)
		outputs = append(outputs, output)
		if errors.Is(err, ErrClosed) {
			defer handleClosed()
		} else if endErr = err; err != nil {
			break
		}
	}
	if from == s.decoy {
		if err := s.log.WaitDurable(ctx, s.log.GetBarrier()); err != nil {
			return err
		}
	}
	if ctx.Err() != nil { // The log of a closed session has ignored the segments.
		return context.Cause(ctx)
	}
	for _, output := range outputs {
		to.sendSegment(output)
	}
	return endErr
}

// translateSegment logs and rewrites input. The error, if any, says how the
// returned segment ends the connection.
func (s *Splice) translateSegment(from, to *peer, input rawtcp.Segment) (rawtcp.Segment, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	appendData, resetErr := s.log.AppendOutput, ErrDecoyReset
	if from == s.attacker {
		appendData, resetErr = s.log.AppendInput, ErrAttackerReset
	}
	s.updateActivityLocked(from, input)
	for _, data := range from.stream.addSegment(&input) {
		appendData(data)
	}
	if from == s.attacker && len(input.Payload) > 0 && rawtcp.IsAfter(input.Sequence, from.stream.next) {
		s.log.AppendSegment(input) // The decoy will report it in a SACK block.
	}
	if from == s.attacker && from.stream.isComplete() {
		s.log.EndInput()
	}
	output := s.buildMappingLocked(from, to, input).Rewrite(input)
	if output.Has(rawtcp.ACK) {
		to.stream.applyAck(output.Ack)
	}
	switch {
	case input.Has(rawtcp.RST) && from.stream.isValidReset(input.Sequence):
		return output, resetErr
	case s.isClosedLocked():
		return output, ErrClosed
	default:
		return output, nil
	}
}

func (s *Splice) buildMappingLocked(from, to *peer, input rawtcp.Segment) Mapping {
	if input.HasTimestamp && !from.hasTimestampOffset {
		clock := to.header.Timestamp + uint32(time.Since(s.startTime).Milliseconds())
		from.timestampOffset, from.hasTimestampOffset = clock-input.Timestamp, true
	}
	// An edge that stayed behind would be ahead again after a wraparound.
	if rawtcp.IsAfter(to.stream.acknowledged, to.windowEdge) {
		to.windowEdge = to.stream.acknowledged
	}
	mapping := Mapping{
		Tuple: to.tuple, Network: to.header.Network,
		SequenceOffset: to.header.Sequence - from.header.Ack, AckOffset: to.header.Ack - from.header.Sequence,
		HasTimestamps: to.parameters.HasTimestamps, TimestampOffset: from.timestampOffset, EchoOffset: -to.timestampOffset,
		InputScale: from.parameters.PeerScale, OutputScale: to.parameters.LocalScale,
		MaxWindowSize: to.maxWindowSize, WindowEdge: to.windowEdge,
	}
	if !to.hasTimestampOffset {
		mapping.EchoOffset = to.header.TimestampEcho - input.TimestampEcho
	}
	if to == s.decoy { // It must obey the attacker's window at once.
		mapping.WindowEdge = input.Ack + mapping.AckOffset
	}
	return mapping
}

// sendSegment treats a failure as packet loss.
func (p *peer) sendSegment(segment rawtcp.Segment) {
	for piece := range splitSegment(segment, p.parameters.MaxPayloadSize) {
		piece.ID = max(p.nextID, 1) // A raw socket replaces 0 with a random ID.
		p.nextID = piece.ID + 1
		if err := p.sender.Send(piece); err != nil {
			slog.Debug("a spliced segment was lost", "destination", piece.Destination, "error", err)
		}
	}
}

func sendReset(from, to *peer) {
	sequence := to.header.Sequence + from.stream.end - from.header.Ack
	if from.stream.hasFIN {
		sequence++
	}
	to.sendSegment(rawtcp.Segment{Tuple: to.tuple, Network: to.header.Network, Sequence: sequence, Flags: rawtcp.RST})
}
