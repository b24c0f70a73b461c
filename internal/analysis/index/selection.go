package index

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// selectionGracePeriod is the longest delay between the time of a record and its arrival.
const selectionGracePeriod = 4 * gapTimeout

// selection identifies the sessions whose earlier activity a consumer with a filter has read.
type selection struct {
	// Horizon is a Unix time. A session that ended before it has been selected if its activity before it matches.
	Horizon int64 `json:"horizon,omitempty"`
	// EndTimes maps the other selected sessions to their FeedItem.changeTime, or to 0 until they end.
	// It is replaced, never modified.
	EndTimes map[record.SessionID]int64 `json:"end_times,omitempty"`
}

// needsSelection reports whether a feed can select a session after it has passed its start.
func (f Filter) needsSelection() bool {
	isMutable := func(current condition) bool {
		return !slices.Contains([]termKind{termProtocol, termSource, termTarget, termPort, termPersona}, termKind(current.first[0]))
	}
	hasMutableSelector := slices.ContainsFunc(f.selectors, func(current selector) bool { return !current.isFixed })
	return f.matches == nil && !f.SkipsEarlierActivity && (len(f.commands)+len(f.wholeCommands) > 0 || hasMutableSelector || slices.ContainsFunc(f.conditions, isMutable))
}

// getLogTime returns the time of the latest indexed activity, by the proxies' clocks.
func (t *transaction) getLogTime() time.Time {
	var seconds int64
	t.scanRow(`SELECT coalesce(max(activity_time), 1) FROM blocks`, nil, &seconds)
	return time.Unix(min(seconds, time.Now().Unix()), 0)
}

// addItems returns the sessions that are selected for the first time. selected is the subset
// of items that filter selects.
func (s *selection) addItems(t *transaction, filter Filter, items, selected []FeedItem) (newIDs []record.SessionID) {
	endTimes := make(map[record.SessionID]int64, len(s.EndTimes))
	maps.Copy(endTimes, s.EndTimes)
	isNew := s.Horizon == 0
	if isNew { // The consumer starts here for the sessions that already match.
		s.Horizon = t.getLogTime().Unix()
		filter.conditions = append(slices.Clone(filter.conditions), excludeTerm(termClosed, ""))
		t.visitSessions(filter, func(state sessionState) { endTimes[state.ID] = 0 })
	}
	for _, item := range selected {
		if _, isKnown := endTimes[item.SessionID]; !isKnown && (item.closeTime == 0 || item.changeTime >= s.Horizon) {
			if endTimes[item.SessionID] = 0; !isNew {
				newIDs = append(newIDs, item.SessionID)
			}
		}
	}
	for _, item := range items {
		if _, isKnown := endTimes[item.SessionID]; isKnown {
			if endTimes[item.SessionID] = 0; item.closeTime != 0 {
				endTimes[item.SessionID] = item.changeTime
			}
		}
	}
	s.EndTimes = endTimes
	return newIDs
}

// advanceHorizon follows addItems for a page that has all activity up to readTime.
func (s *selection) advanceHorizon(readTime time.Time) {
	s.Horizon = max(s.Horizon, readTime.Add(-selectionGracePeriod).Unix())
	maps.DeleteFunc(s.EndTimes, func(_ record.SessionID, endTime int64) bool { return endTime != 0 && endTime < s.Horizon })
}

// addEarlierItems adds the activity of the sessions ids that precedes page, which starts at position.
// It returns those of ids of which the consumer has read nothing.
func (x *Index) addEarlierItems(ctx context.Context, page *FeedPage, filter Filter, position Position, ids []record.SessionID) ([]record.SessionID, error) {
	activities, err := x.readProcessed(ctx, position.Cursor, ids)
	pageFiles := make(map[record.SessionID][]int)
	for _, item := range page.Items {
		if item.File != nil {
			pageFiles[item.SessionID] = append(pageFiles[item.SessionID], item.File.Number)
		}
	}
	var items []FeedItem
	err = cmp.Or(err, x.runRead(ctx, func(t *transaction) {
		for _, id := range ids {
			for _, file := range t.listPassedFiles(id, page.Next) {
				if !slices.Contains(pageFiles[id], file.Number) {
					activities = append(activities, Activity{SessionID: id, Time: file.Time, File: &file})
				}
			}
		}
		items = t.describeActivities(activities)
	}))
	if err != nil {
		return nil, err
	}
	isRead, err := findSettledMatches(ctx, filter, items, position.Selection.Horizon)
	page.Items = append(slices.DeleteFunc(items, func(item FeedItem) bool { return isRead[item.SessionID] }), page.Items...)
	return slices.DeleteFunc(ids, func(id record.SessionID) bool { return isRead[id] }), err
}

// dropRetractions removes those of the sessions unreadIDs from items.
func dropRetractions(items []FeedItem, unreadIDs []record.SessionID) []FeedItem {
	return slices.DeleteFunc(items, func(item FeedItem) bool {
		_, isRetraction := item.Event.(event.Retraction)
		return isRetraction && slices.Contains(unreadIDs, item.SessionID)
	})
}

// listPassedFiles returns the files of the session id that no page after position has.
func (t *transaction) listPassedFiles(id record.SessionID, position Position) []upload.File {
	const query = `SELECT position, file FROM files WHERE id = ?1 AND ?2 = (+position <= ?3 OR
		EXISTS (SELECT 1 FROM outdated_files AS old WHERE (old.id, old.file_number, generation) = (files.id, files.file_number, ?4) AND old.position <= ?5))`
	history := position.Files
	passed, _ := t.scanFiles(query, id[:], true, position.FilePosition, history.PreviousGeneration, history.PreviousPosition)
	later, _ := t.scanFiles(query, id[:], false, position.FilePosition, history.PreviousGeneration, history.PreviousPosition)
	return append(passed, slices.DeleteFunc(later, func(file upload.File) bool { return !history.IsRereading || !history.hasRead(file) })...)
}

// findSettledMatches returns the sessions that ended before horizon, and whose items before it match filter.
func findSettledMatches(ctx context.Context, filter Filter, items []FeedItem, horizon int64) (map[record.SessionID]bool, error) {
	var activities []Activity
	var files []upload.File
	closedIDs := make(map[record.SessionID]bool)
	for _, item := range items {
		switch {
		case item.closeTime == 0 || max(item.closeTime, item.Time.Unix()) >= horizon:
			continue
		case item.File != nil:
			files = append(files, *item.File)
		default:
			activities = append(activities, item.Activity)
		}
		closedIDs[item.SessionID] = true
	}
	isMatch := make(map[record.SessionID]bool)
	if len(closedIDs) == 0 {
		return isMatch, nil
	}
	database, err := openDatabase(":memory:")
	if err != nil {
		return nil, err
	}
	defer database.Close()
	// The sessions have met the fixed selectors, which may need the whole index.
	filter.selectors = slices.DeleteFunc(slices.Clone(filter.selectors), func(current selector) bool { return current.isFixed })
	return isMatch, (&Index{database: database, directory: "memory"}).runWrite(ctx, func(t *transaction) {
		t.readProcessed = func([]record.SessionID) ([]Activity, error) { return nil, nil }
		t.applyActivities(activities)
		t.saveFiles(files)
		postings := postingBuffer{}
		for id := range closedIDs { // A session of a lost proxy has no close event.
			t.updateSession(id, time.Time{}, func(state *sessionState) { postings.addTerms(state.number, newTerm(termClosed, "")) })
		}
		postings.savePostings(t)
		t.visitSessions(filter, func(state sessionState) { isMatch[state.ID] = true })
	})
}
