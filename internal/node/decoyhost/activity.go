package decoyhost

import (
	"context"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol/event"
)

const (
	activityQueueLimit = 1024
	// activityTimeout is how long a full queue blocks a recorder.
	activityTimeout = 30 * time.Second
)

// activityQueue holds the frames that wait for the agent. It is safe for concurrent use.
type activityQueue struct {
	frames chan link.Frame
	// stopped is closed when the host has stopped.
	stopped <-chan struct{}
	// isStalled is set from a timeout until the agent reads again.
	isStalled atomic.Bool
}

func newActivityQueue() *activityQueue {
	return &activityQueue{frames: make(chan link.Frame, activityQueueLimit)}
}

func (q *activityQueue) addFrame(frameType link.FrameType, payload []byte) (isQueued bool) {
	if q.isStalled.Load() {
		return false
	}
	select {
	case q.frames <- link.Frame{Type: frameType, Payload: payload}:
		return true
	case <-q.stopped:
	case <-time.After(activityTimeout):
		q.isStalled.Store(true)
	}
	return false
}

func (q *activityQueue) forwardFrames(ctx context.Context, reports *reportQueue) {
	forwardQueue(ctx, q.frames, reports, func(frame link.Frame) link.Frame {
		q.isStalled.Store(false)
		return frame
	})
}

func (h *Host) newDestination(decoyName string) audit.Destination {
	return audit.Destination{
		Decoy: decoyName, Group: &h.recorders,
		Report: func(activity event.Activity) bool {
			encoded, err := record.EncodeEvent(activity)
			return err == nil && len(encoded) <= link.MaxActivitySize && h.activities.addFrame(link.FrameActivity, encoded)
		},
	}
}
