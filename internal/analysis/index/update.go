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
	err := x.deleteExpired(ctx, startTime, x.isLogged)
	if err == nil {
		x.readoptionChecks.Do(func() { err = x.clearAfterReadoption(ctx) })
	}
	if err == nil {
		err = x.applyLog(ctx)
	}
	if err == nil {
		err = x.settleLosses(ctx)
	}
	if err == nil {
		err = x.hideExpired(ctx, startTime)
	}
	if err != nil {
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

func (x *Index) applyLog(ctx context.Context) (err error) {
	var current chunk
	for err == nil && !current.isLast {
		err = x.runWrite(ctx, func(t *transaction) {
			var cursor reader.Cursor
			var readErr error
			t.loadState(activityCursorKey, &cursor)
			previous := cursor.Clone()
			t.scanProcessed = func(ids []record.SessionID, visit func([]Activity)) error {
				return x.scanProcessed(ctx, previous, ids, visit)
			}
			if current, readErr = x.readChunk(ctx, &cursor, record.Scope{}); t.checkError(readErr) {
				t.applyActivities(current.activities)
				t.saveState(activityCursorKey, cursor)
			}
		})
	}
	return cmp.Or(err, current.incomplete)
}

// groupBySession omits the activities that change no session. That of an event.Egress is a decoy's claim, and gains only its URLs.
func groupBySession(activities []Activity) map[record.SessionID][]Activity {
	bySession := make(map[record.SessionID][]Activity)
	for _, activity := range activities {
		switch details := activity.Event.(type) {
		case event.ProxyLoss:
		case event.Egress:
			if urls := activity.FindURLs(); len(urls) > 0 && activity.SessionID != (record.SessionID{}) {
				activity.Event = requestedURLs{Origin: event.Origin{SessionID: details.SessionID, Decoy: details.Decoy, Cause: details.Cause}, urls: urls}
				bySession[activity.SessionID] = append(bySession[activity.SessionID], activity)
			}
		default:
			bySession[activity.SessionID] = append(bySession[activity.SessionID], activity)
		}
	}
	return bySession
}

func (t *transaction) applyActivities(activities []Activity) {
	counters, losses, hasNewLoss := counterBuffer{}, t.loadLosses(), false
	for _, activity := range activities {
		switch details := activity.Event.(type) {
		case event.Egress:
			counters.countActivity(activity, 1)
		case event.ProxyLoss:
			hasNewLoss = losses.addLoss(details, activity.Time) || hasNewLoss
		}
	}
	applyChunk := func(bySession map[record.SessionID][]Activity) []record.SessionID {
		return t.applyToSessions(bySession, losses, counters)
	}
	bySession := groupBySession(activities)
	for group := range slices.Chunk(applyChunk(bySession), recoveryGroupSize) {
		added := map[record.SessionID][]Activity{}
		for _, id := range group {
			added[id] = bySession[id]
		}
		t.resetSessions(added, counters)
		t.checkError(t.scanProcessed(group, func(processed []Activity) { applyChunk(groupBySession(processed)) }))
		applyChunk(added)
	}
	t.findOriginals(bySession)
	counters.saveCounters(t)
	if hasNewLoss {
		t.saveState(proxyLossesKey, losses)
		losses.closeLostSessions(t)
	}
}

// applyToSessions skips and returns the sessions whose earlier activities have to be applied again.
func (t *transaction) applyToSessions(bySession map[record.SessionID][]Activity, losses *proxyLosses, counters counterBuffer) (resetIDs []record.SessionID) {
	postings, commands, entries := postingBuffer{}, commandBuffer{}, entryBuffer{}
	for _, id := range slices.SortedFunc(maps.Keys(bySession), record.SessionID.Compare) {
		added := bySession[id]
		latest := slices.MaxFunc(added, func(a, b Activity) int { return a.Time.Compare(b.Time) })
		t.updateSession(id, latest.Time, func(state *sessionState) {
			previousEntry, previousStarts, previousLegs := state.buildEntry(), maps.Clone(state.EpochStarts), slices.Clone(state.Legs.Promoted)
			if state.addEpochs(added) || state.Legs.addPromotions(added) {
				state.EpochStarts, state.Legs.Promoted, resetIDs = previousStarts, previousLegs, append(resetIDs, id)
				return
			}
			added = slices.DeleteFunc(slices.Clone(added), state.isVoid)
			for _, activity := range added {
				counters.countActivity(activity, 1)
			}
			// A late commit changes an outcome that has already been counted.
			counters.countHandoff(state, -1)
			postings.addTerms(state.number, t.applyToSession(state, added, commands)...)
			postings.addTerms(state.number, losses.applyToSession(t, state)...)
			counters.countHandoff(state, 1)
			current := state.buildEntry()
			if state.Campaign = current.campaign.String(); current != previousEntry || current.machine == 0 {
				entries[state.number] = current
			}
			if current.machine != previousEntry.machine && state.MachineTime > 0 {
				t.assignMachine(state)
			}
		})
	}
	postings.savePostings(t)
	commands.saveCommands(t)
	entries.saveEntries(t)
	return resetIDs
}

// indexMachineActivity makes programs searchable as commands are, and files as uploads are.
func (t *transaction) indexMachineActivity(state *sessionState, activity Activity, commands commandBuffer) []term {
	switch details := activity.Event.(type) {
	case event.Program:
		words := append([]string{details.Path}, details.Arguments[min(1, len(details.Arguments)):]...)
		commands.addCommand(state.number, normalizeCommand(strings.Join(words, " ")))
		t.saveRuns(state, details, activity.Time)
	case event.FileData:
		t.saveFileType(details, state.number/blockSize)
	case event.FileChange:
		t.saveStoredPath(state, details, activity.Time)
		state.Legs.addStoredPath(details, activity.Time.UnixNano())
		if state.HasFileReports = true; details.SHA256 != "" {
			t.saveDigest(Content{SHA256: details.SHA256, Name: details.Path, Size: details.Size}, state.number/blockSize, activity.Time, 0)
			if strings.HasSuffix(details.Path, "/.bash_history") {
				return []term{newFileTerm(termFile, details.SHA256), newFileTerm(termHistoryFile, details.SHA256)}
			}
			return []term{newFileTerm(termFile, details.SHA256)}
		}
	}
	return nil
}

// applyToSession returns the terms that the session gains from activities.
func (t *transaction) applyToSession(state *sessionState, activities []Activity, commands commandBuffer) (terms []term) {
	saveText := func(text string) { t.saveLongTexts(state.number/blockSize, text) }
	for _, activity := range activities {
		if _, isKeystroke := activity.Event.(keystroke); isKeystroke {
			state.KeystrokeCount = min(state.KeystrokeCount+1, minKeystrokeCount)
			if !state.IsTyped && state.KeystrokeCount == minKeystrokeCount {
				state.IsTyped, terms = true, append(terms, newTerm(termTyped, ""))
			}
			continue
		}
		if reply, isReply := activity.Event.(event.HandoffReply); isReply {
			state.ReplyDelay = reply.Delay
			continue
		}
		if inside, isInside := activity.Event.(event.Activity); isInside {
			if state.MachineTime = max(state.MachineTime, activity.Time.Unix()); activity.isOwn() {
				state.HighestSequence = max(state.HighestSequence, activity.Sequence)
			}
			if state.Legs.addReport(inside) {
				terms = append(append(terms, t.indexMachineActivity(state, activity, commands)...), state.applyPivots(activity, saveText)...)
			}
			continue
		}
		if state.StartTime.IsZero() { // The connect event may follow, or have expired.
			state.StartTime, terms = state.ID.GetStartTime(), append(terms, newTerm(termConnected, ""))
		}
		if state.IsExpired { // An idle session has become active again.
			state.IsExpired, terms = false, append(terms, newTerm(termConnected, ""))
		}
		state.HighestSequence = max(state.HighestSequence, activity.Sequence)
		if activity.Time.After(state.LastTime) && !activity.isLateClose() {
			state.LastTime = activity.Time
		}
		terms = append(terms, state.applyPivots(activity, saveText)...)
		if activity.Event == nil {
			if state.applyCommand(activity.Sequence, activity.Command); state.CommandCount == 1 {
				terms = append(terms, newTerm(termHasCommands, ""))
			}
			t.saveTemplate(state, activity)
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
