package index

import (
	"maps"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// isOwn reports whether the activity is a record of the session's stream, and not of an agent's.
func (a Activity) isOwn() bool {
	switch details := a.Event.(type) {
	case event.FileChange:
		return details.IsEmulated
	case event.Activity, event.Egress, keystroke, event.HandoffReply:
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

// resetSessions undoes all activities that the sessions in added have received. Their states keep
// only the repeats, the epochs and the promotions, with those in added.
func (t *transaction) resetSessions(added map[record.SessionID][]Activity, counters counterBuffer) {
	previousStates, nextStates := map[record.SessionID]sessionState{}, map[record.SessionID]*sessionState{}
	for id, activities := range added {
		t.updateSession(id, time.Time{}, func(state *sessionState) {
			counters.countHandoff(state, -1)
			t.removeTerm(state.number, newTerm(termClosed, ""))
			t.removeTerm(state.number, newTerm(termHasCommands, ""))
			t.executeQuery(`DELETE FROM aborts WHERE id = ?`, id[:])
			previous := *state
			*state, previousStates[id], nextStates[id] = newSessionState(id), previous, state
			state.number, state.EpochStarts, state.Legs.Promoted = previous.number, maps.Clone(previous.EpochStarts), slices.Clone(previous.Legs.Promoted)
			state.Legs.RepeatCounts = previous.Legs.RepeatCounts
			state.addEpochs(activities)
			state.Legs.addPromotions(activities)
		})
	}
	t.checkError(t.scanProcessed(slices.Collect(maps.Keys(added)), func(processed []Activity) {
		for id, activities := range groupBySession(processed) {
			if previous, isReset := previousStates[id]; isReset {
				t.undoActivities(nextStates[id], slices.DeleteFunc(activities, previous.isVoid), counters)
			}
		}
	}))
}

// undoActivities takes applied activities, and the state in which they are applied again.
func (t *transaction) undoActivities(state *sessionState, activities []Activity, counters counterBuffer) {
	terms := map[term]bool{}
	for _, activity := range activities {
		counters.countActivity(activity, -1)
		for _, gained := range append(new(sessionState).applyEvent(activity), new(sessionState).applyPivots(activity, func(string) {})...) {
			terms[gained] = true
		}
		switch change, isChange := activity.Event.(event.FileChange); {
		case !state.isVoid(activity):
		case activity.Event == nil:
			t.removeCommand(state.number, normalizeCommand(activity.Command))
		case isChange:
			t.removeFileReport(state, change, activity.Time)
		}
	}
	for removed := range terms {
		t.removeTerm(state.number, removed)
	}
}
