package gate

import (
	"math"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/rawtcp"
)

// The kernel filters are tested in test/packet.

type recordingFilter struct {
	queueFilter
	releasedAcks               []uint32
	discardedCount, freedCount int
}

func (r *recordingFilter) addFlow(*flow, rawtcp.Parameters) (flowFilter, error) { return r, nil }
func (r *recordingFilter) discardSegment(heldSegment)                           { r.discardedCount++ }
func (r *recordingFilter) freeState()                                           { r.freedCount++ }

func (r *recordingFilter) releaseSegment(held heldSegment) {
	r.releasedAcks = append(r.releasedAcks, held.Ack)
}

func newTestGate() (*Gate, *recordingFilter) {
	g, recorder := newGate(), &recordingFilter{}
	g.filter = recorder
	return g, recorder
}

func buildTuple(port int) rawtcp.Tuple {
	return rawtcp.Tuple{Destination: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port))}
}

func buildAck(port int, ack uint32, flags rawtcp.Flags) heldSegment {
	return heldSegment{Segment: rawtcp.Segment{Tuple: buildTuple(port), Ack: ack, Flags: rawtcp.ACK | flags}}
}

func addTestFlow(t *testing.T, g *Gate, port int, firstSequence uint32) *flow {
	f := &flow{tuple: buildTuple(port), firstReceiveSequence: firstSequence, notifyHeld: func(uint32) {}}
	if err := g.addFlow(f, rawtcp.Parameters{}); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestAcksAreReleasedAcrossWraparound(t *testing.T) {
	g, recorder := newTestGate()
	g.handleSegment(buildAck(1, math.MaxUint32, 0)) // before the accept
	f := addTestFlow(t, g, 1, math.MaxUint32-1)
	requireReleased := func(expected ...uint32) {
		t.Helper()
		testenv.WaitUntil(t, "exactly the covered ACKs are released", func() bool {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return slices.Equal(recorder.releasedAcks, expected)
		})
	}
	for _, ack := range []uint32{2, 5, 5, 9} {
		g.handleSegment(buildAck(1, ack, 0))
	}
	requireReleased()
	f.advanceWatermark(3, false)
	requireReleased(math.MaxUint32)
	f.advanceWatermark(10, false) // A duplicate ACK is kept, and an included one omitted.
	requireReleased(math.MaxUint32, 5, 5)
	g.handleSegment(buildAck(1, 9, rawtcp.RST))
	g.retireFlow(f)
	requireReleased(math.MaxUint32, 5, 5, 8)
}

func TestReusedTupleDoesNotInheritWatermark(t *testing.T) {
	g, recorder := newTestGate()
	addTestFlow(t, g, 1, 1000)
	g.handleSegment(buildAck(1, 10, rawtcp.SYN))
	g.handleSegment(buildAck(1, 20, 0))
	if len(recorder.releasedAcks) > 0 {
		t.Errorf("released %v, expected nothing", recorder.releasedAcks)
	}
}

func TestAbandonedFlowSendsNoReset(t *testing.T) {
	g, recorder := newTestGate()
	f := addTestFlow(t, g, 1, 1000)
	g.handleSegment(buildAck(1, 1001, rawtcp.RST))
	f.abandon()
	g.handleSegment(buildAck(1, 1000, rawtcp.RST))
	g.retireFlow(f)
	if len(recorder.releasedAcks) > 0 || recorder.discardedCount != 2 {
		t.Errorf("released %v and discarded %d segments, expected none and 2", recorder.releasedAcks, recorder.discardedCount)
	}
}

// The socket of a failed restore has the same sequence numbers as that of the next attempt.
func TestRestoredFlowDoesNotInheritAReset(t *testing.T) {
	g, recorder := newTestGate()
	reset := buildAck(1, 1000, rawtcp.RST)
	reset.Sequence = 7
	g.handleSegment(reset)
	f := &flow{tuple: buildTuple(1), firstSendSequence: reset.Sequence, firstReceiveSequence: 1000, isRestored: true, notifyHeld: func(uint32) {}}
	testenv.RequireNoError(t, g.addFlow(f, rawtcp.Parameters{}))
	if len(f.held) > 0 || recorder.discardedCount != 1 {
		t.Errorf("holds %d and discarded %d segments, expected 0 and 1", len(f.held), recorder.discardedCount)
	}
}

func TestStateIsBounded(t *testing.T) {
	const excessCount = 10
	g, recorder := newTestGate()
	for port := range 2*unattachedLimit + 1 {
		g.handleSegment(buildAck(1+port, 1, 0))
	}
	addTestFlow(t, g, 0, 0)
	for range heldSegmentLimit + excessCount {
		g.handleSegment(buildAck(0, 1, 0))
	}
	if expected := unattachedLimit + excessCount; recorder.discardedCount != expected {
		t.Errorf("%d segments were discarded, expected %d", recorder.discardedCount, expected)
	}
	for port := range closedFlowLimit + excessCount {
		g.retireFlow(addTestFlow(t, g, port, 0))
	}
	if len(g.flows) != closedFlowLimit || recorder.freedCount != excessCount {
		t.Errorf("%d flows remain and %d were freed, expected %d and %d", len(g.flows), recorder.freedCount, closedFlowLimit, excessCount)
	}
}

func TestPeekAfterSkipsLoggedBytes(t *testing.T) {
	const text = "0123456789"
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(sockets[0])
	defer unix.Close(sockets[1])
	if _, err := unix.Write(sockets[0], []byte(text)); err != nil {
		t.Fatal(err)
	}
	for skipCount := range len(text) {
		expected := text[skipCount:min(skipCount+3, len(text))]
		if data, err := peekAfter(sockets[1], skipCount, make([]byte, 3)); string(data) != expected {
			t.Errorf("skipping %d bytes gives %q, %v, expected %q", skipCount, data, err, expected)
		}
	}
}
