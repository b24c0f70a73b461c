package index

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// Update indexes the events and commands that were durable before the call.
// After reader.ErrIncomplete, the index holds all that could be read.
func (x *Index) Update(ctx context.Context) error {
	startTime := time.Now()
	var current chunk
	err := x.deleteExpired(ctx, startTime, x.isLogged)
	for err == nil && !current.isLast {
		err = x.runWrite(ctx, func(t *transaction) {
			var cursor reader.Cursor
			var readErr error
			t.loadState(activityCursorKey, &cursor)
			if current, readErr = x.readChunk(ctx, &cursor, record.Scope{}); t.checkError(readErr) {
				t.applyActivities(current.activities)
				t.saveState(activityCursorKey, cursor)
			}
		})
	}
	if err = cmp.Or(err, current.incomplete); err != nil {
		x.freshness.Store(&Freshness{Time: x.GetFreshness().Time, Failure: err.Error()})
		return err
	}
	freshness := Freshness{Time: startTime}
	if err := x.log.CheckLoss(); err != nil {
		freshness.Failure = err.Error()
	}
	x.freshness.Store(&freshness)
	return nil
}

func (t *transaction) applyActivities(activities []Activity) {
	postings, commands, counters := postingBuffer{}, commandBuffer{}, counterBuffer{}
	bySession := make(map[record.SessionID][]Activity)
	losses, hasNewLoss := proxyLosses{}, false
	for _, activity := range activities {
		counters.countActivity(activity)
		switch details := activity.Event.(type) {
		case event.Egress: // Its session is a decoy's claim, so it creates no row.
		case event.ProxyLoss:
			isNew := losses.addLoss(t, details)
			hasNewLoss = hasNewLoss || isNew
		default:
			bySession[activity.SessionID] = append(bySession[activity.SessionID], activity)
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(bySession), record.SessionID.Compare) {
		latest := slices.MaxFunc(bySession[id], func(a, b Activity) int { return a.Time.Compare(b.Time) })
		t.updateSession(id, latest.Time, func(state *sessionState) {
			// A late commit changes an outcome that has already been counted.
			counters.countHandoff(state, -1)
			postings.addTerms(state.number, t.applyToSession(state, bySession[id], commands)...)
			postings.addTerms(state.number, losses.applyToSession(t, state)...)
			counters.countHandoff(state, 1)
		})
	}
	postings.savePostings(t)
	commands.saveCommands(t)
	counters.saveCounters(t)
	if hasNewLoss {
		losses.closeLostSessions(t)
	}
}

// indexMachineActivity makes programs searchable as commands are, and files as uploads are.
func indexMachineActivity(state *sessionState, activity event.Activity, commands commandBuffer) []term {
	switch details := activity.(type) {
	case event.Program:
		words := append([]string{details.Path}, details.Arguments[min(1, len(details.Arguments)):]...)
		commands.addCommand(state.number, normalizeCommand(strings.Join(words, " ")))
	case event.FileChange:
		if details.SHA256 != "" {
			return []term{newTerm(termFile, details.SHA256)}
		}
	}
	return nil
}

// applyToSession returns the terms that the session gains from activities.
func (t *transaction) applyToSession(state *sessionState, activities []Activity, commands commandBuffer) (terms []term) {
	var ownActivities []Activity // an agent's stream has no epochs
	for _, activity := range activities {
		if inside, isInside := activity.Event.(event.Activity); isInside {
			terms = append(terms, indexMachineActivity(state, inside, commands)...)
		} else {
			ownActivities = append(ownActivities, activity)
		}
	}
	for _, activity := range t.applyEpoch(state, ownActivities) {
		if activity.Time.After(state.LastTime) {
			state.LastTime = activity.Time
		}
		if activity.Event == nil {
			state.applyCommand(activity.Sequence, activity.Command)
			commands.addCommand(state.number, normalizeCommand(activity.Command))
			continue
		}
		terms = append(terms, state.applyEvent(activity)...)
		if login, ok := activity.Event.(event.Login); ok {
			t.saveLongTexts(state.number/blockSize, login.User, login.Credential)
		}
		if abort, ok := activity.Event.(event.HandoffAbort); ok && activity.Sequence == state.AbortSequence {
			state.AbortCause = truncateText(abort.Cause, maxDiffSize)
			t.saveAbort(state.ID, activity.Time, abort)
		}
	}
	if state.AbortSequence > 0 {
		t.reconcileAbort(state.Summary)
	}
	return terms
}
