package gate

import "decoysplice/internal/dataplane/rawtcp"

const queueNumber = 0x5c00

// queueFilter passes every outgoing segment through the process. It works in a
// user namespace and has no state for a flow, so it is its own flowFilter.
type queueFilter struct{ *rawtcp.Queue }

func openQueueFilter(report func(heldSegment)) (filter, error) {
	queue, err := rawtcp.OpenQueue(queueNumber, rawtcp.MaxHeaderSize, func(segment rawtcp.Segment, verdict rawtcp.Verdict) {
		report(heldSegment{Segment: segment, verdict: verdict})
	})
	return queueFilter{queue}, err
}

func (q queueFilter) addFlow(*flow, rawtcp.Parameters) (flowFilter, error) { return q, nil }

func (queueFilter) removeTuple(rawtcp.Tuple)  {}
func (queueFilter) publishWatermark(uint32)   {}
func (queueFilter) dropSegments(rawtcp.Flags) {}
func (queueFilter) divertInput(bool)          {}
func (queueFilter) freeState()                {}

func (queueFilter) discardSegment(held heldSegment) { held.verdict.Drop() }

func (queueFilter) releaseSegment(held heldSegment) {
	if held.Has(rawtcp.RST) { // Its ACK may have been lowered.
		held.verdict.Replace(held.Segment)
	} else {
		held.verdict.Accept()
	}
}
