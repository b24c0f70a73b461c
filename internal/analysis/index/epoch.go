package index

import (
	"slices"

	"decoysplice/internal/protocol/event"
)

// isOwn reports whether the activity is a record of the session's stream, and not of an agent's.
func (a Activity) isOwn() bool {
	switch details := a.Event.(type) {
	case event.FileChange:
		return details.IsEmulated
	case event.Activity, event.Egress, keystroke:
		return false
	}
	return a.Sequence > 0
}

// isVoid reports whether a later owner of the session has superseded activity.
func (s *sessionState) isVoid(activity Activity) bool {
	_, isClose := activity.Event.(event.Close)
	for epoch, firstSequence := range s.EpochStarts {
		if activity.isOwn() && epoch > activity.Epoch && (isClose || activity.Sequence >= firstSequence) {
			return true
		}
	}
	return false
}

// addEpochs reports whether the epochs of activities can void a record that has been applied.
func (s *sessionState) addEpochs(activities []Activity) (mayVoid bool) {
	for _, activity := range activities {
		if first, isKnown := s.EpochStarts[activity.Epoch]; !activity.isOwn() || activity.Epoch == 0 || isKnown && first <= activity.Sequence {
			continue
		}
		if s.EpochStarts == nil {
			s.EpochStarts = make(map[uint16]uint64)
		}
		s.EpochStarts[activity.Epoch] = activity.Sequence
		mayVoid = mayVoid || activity.Sequence <= s.HighestSequence || !s.EndTime.IsZero() && !s.ProxyLost
	}
	return mayVoid
}

// resetSession undoes processed, which holds all activities that the session has received.
func (t *transaction) resetSession(state *sessionState, processed []Activity, counters counterBuffer) {
	counters.countHandoff(state, -1)
	terms := map[term]bool{newTerm(termClosed, ""): true, newTerm(termHasCommands, ""): true}
	for _, activity := range processed {
		if state.isVoid(activity) {
			continue
		}
		counters.countActivity(activity, -1)
		for _, gained := range append(new(sessionState).applyEvent(activity), new(sessionState).applyPivots(activity, func(string) {})...) {
			terms[gained] = true
		}
	}
	for removed := range terms {
		t.removeTerm(state.number, removed)
	}
	t.executeQuery(`DELETE FROM aborts WHERE id = ?`, state.ID[:])
	number := state.number
	*state = newSessionState(state.ID)
	state.number = number
}

// dropVoid returns the valid members of activities. If isReset is true, the others may have been applied.
func (t *transaction) dropVoid(state *sessionState, activities []Activity, isReset bool) []Activity {
	return slices.DeleteFunc(activities, func(activity Activity) bool {
		isVoid := state.isVoid(activity)
		if isVoid && isReset && activity.Event == nil {
			t.removeCommand(state.number, normalizeCommand(activity.Command))
		}
		return isVoid
	})
}
