package egress

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// replayRetention exceeds the time from the end of a leg to the reset of its slot.
const replayRetention = time.Minute

// ReplayTracker knows which decoys are repeating a session's inputs. Its zero
// value is ready, and it is safe for concurrent use.
type ReplayTracker struct {
	// legs maps a replayKey to the *ReplayLeg whose latest input was repeated.
	legs sync.Map
}

type replayKey struct{ decoy, sessionID string }

// ReplayLeg follows the inputs of one session on one decoy.
type ReplayLeg struct {
	tracker     *ReplayTracker
	key         replayKey
	isReplaying atomic.Bool
}

// OpenLeg starts to follow the session on decoy.
func (t *ReplayTracker) OpenLeg(decoy, sessionID string) *ReplayLeg {
	key := replayKey{decoy: decoy, sessionID: sessionID}
	t.legs.Delete(key)
	return &ReplayLeg{tracker: t, key: key}
}

// IsReplay reports whether the latest input before attempt was protocol.Repeated.
func (t *ReplayTracker) IsReplay(attempt event.Egress) bool {
	_, ok := t.legs.Load(replayKey{decoy: attempt.Decoy, sessionID: attempt.SessionID})
	return ok
}

// GetSessionID returns the argument of OpenLeg.
func (l *ReplayLeg) GetSessionID() string { return l.key.sessionID }

// ObserveInputs must precede the write of inputs to the decoy.
func (l *ReplayLeg) ObserveInputs(inputs []protocol.Message) {
	for len(inputs) > 0 && (inputs[len(inputs)-1].IsFlowControl() || inputs[len(inputs)-1].IsStateMessage()) {
		inputs = inputs[:len(inputs)-1]
	}
	if len(inputs) == 0 {
		return
	}
	isReplaying := inputs[len(inputs)-1].Has(protocol.Repeated)
	wasReplaying := l.isReplaying.Swap(isReplaying)
	if isReplaying && !wasReplaying {
		l.tracker.legs.Store(l.key, l)
	} else if wasReplaying && !isReplaying {
		l.tracker.legs.Delete(l.key)
	}
}

// Close ends the leg. A replay's programs can run on until its slot is reset.
func (l *ReplayLeg) Close() {
	if l.isReplaying.Load() {
		time.AfterFunc(replayRetention, func() { l.tracker.legs.CompareAndDelete(l.key, l) })
	}
}

// HasCommand reports whether inputs can start a program, and so cause egress.
func HasCommand(inputs []protocol.Message) bool {
	return slices.ContainsFunc(inputs, func(input protocol.Message) bool { return input.Has(protocol.Submit) })
}
