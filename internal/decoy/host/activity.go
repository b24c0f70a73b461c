package host

import (
	"context"
	"sync/atomic"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/protocol/event"
)

const (
	activityQueueLimit = 1024
	// activityTimeout is how long a full queue blocks a recorder.
	activityTimeout = 30 * time.Second
	// activityDelay lets events share the packets of sessions.
	activityDelay = 20 * time.Millisecond
)

type queuedFrame struct {
	frameType link.FrameType
	value     any
}

// activityQueue holds the frames that wait for the agent. It is safe for concurrent use.
type activityQueue struct {
	frames chan queuedFrame
	// stopped is closed when the host stops serving.
	stopped <-chan struct{}
	// isStalled is set from a timeout until the agent reads again.
	isStalled atomic.Bool
}

func newActivityQueue() *activityQueue {
	return &activityQueue{frames: make(chan queuedFrame, activityQueueLimit)}
}

func (q *activityQueue) addFrame(frameType link.FrameType, value any) (isQueued bool) {
	if q.isStalled.Load() {
		return false
	}
	select {
	case q.frames <- queuedFrame{frameType, value}:
		return true
	case <-q.stopped:
	case <-time.After(activityTimeout):
		q.isStalled.Store(true)
	}
	return false
}

func (q *activityQueue) sendFrames(ctx context.Context, control *link.Control) {
	q.isStalled.Store(false)
	forwardQueue(ctx, control, q.frames, func(frame queuedFrame) {
		control.SendWithin(activityDelay, frame.frameType, frame.value)
		q.isStalled.Store(false)
	})
}

// newDestination attributes the events of a slot as its egress is.
func (h *Host) newDestination(decoyName, firstSessionID string) audit.Destination {
	return audit.Destination{
		GetOrigin: func() (event.Origin, bool) {
			attributed := h.attributeEvent(decoyName, event.Egress{SessionID: firstSessionID})
			return event.Origin{SessionID: attributed.SessionID, Decoy: decoyName}, attributed.Replay
		},
		Report: func(activity event.Activity) bool {
			encoded, err := record.EncodeEvent(activity)
			return err == nil && len(encoded) <= link.MaxActivitySize && h.activities.addFrame(link.FrameActivity, link.RawPayload(encoded))
		},
	}
}
