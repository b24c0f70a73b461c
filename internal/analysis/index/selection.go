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
	// Cutoffs has the sessions whose earlier activity exceeds a page, with the time in Unix nanoseconds
	// up to which the consumer has read that. It is replaced, never modified.
	Cutoffs map[record.SessionID]int64 `json:"cutoffs,omitempty"`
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

// addEarlierItems adds the activity of the sessions ids that precedes page, which starts at position. If that
// exceeds a page, isPartial is true, and page has only a part of it and leaves the rest to the next call.
func (x *Index) addEarlierItems(ctx context.Context, page *FeedPage, position Position, ids []record.SessionID) (isPartial bool, err error) {
	// The reports of a withheld leg belong to the page that decides on them.
	isWithheld := position.Withheld.getSet()
	var withheld []Activity
	activities, cutoff, err := x.readEarliest(ctx, position.Cursor, ids, func(activity Activity) bool {
		if isWithheld[getReportingLeg(activity)] {
			withheld = append(withheld, activity)
			return false
		}
		return activity.Time.UnixNano() > position.Selection.Cutoffs[activity.SessionID]
	})
	if err != nil {
		return false, err
	}
	cutoffs := map[record.SessionID]int64{}
	maps.Copy(cutoffs, position.Selection.Cutoffs)
	if isPartial = cutoff != noCutoff; isPartial {
		*page = FeedPage{Next: position}
	}
	pageFiles := make(map[record.SessionID][]int)
	for _, item := range page.Items {
		if item.File != nil {
			pageFiles[item.SessionID] = append(pageFiles[item.SessionID], item.File.Number)
		}
	}
	page.Next.Selection.Cutoffs = cutoffs
	return isPartial, x.runRead(ctx, func(t *transaction) {
		for _, id := range ids {
			if isPartial {
				cutoffs[id] = max(cutoffs[id], cutoff)
				continue
			}
			delete(cutoffs, id)
			for _, file := range t.listPassedFiles(id, page.Next) {
				if !slices.Contains(pageFiles[id], file.Number) {
					activities = append(activities, Activity{SessionID: id, Time: file.Time, File: &file})
				}
			}
		}
		if !isPartial {
			activities = append(activities, withheld...)
		}
		page.Items = append(t.describeActivities(activities), page.Items...)
	})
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

// dropSettledMatches removes from ids the sessions that ended before the horizon of position, and whose activity
// before that matches filter. The consumer has read those.
func (x *Index) dropSettledMatches(ctx context.Context, filter Filter, position, next Position, ids []record.SessionID) ([]record.SessionID, error) {
	horizon := position.Selection.Horizon
	var closedIDs []record.SessionID
	var files []upload.File
	err := x.runRead(ctx, func(t *transaction) {
		for _, id := range ids {
			if state, _ := t.findSession(id); state.getCloseTime() != 0 && state.getCloseTime() < horizon {
				closedIDs, files = append(closedIDs, id), append(files, t.listPassedFiles(id, next)...)
			}
		}
	})
	if err != nil || len(closedIDs) == 0 {
		return ids, err
	}
	scanSettled := func(ids []record.SessionID, visit func([]Activity)) (err error) {
		scanErr := x.scanProcessed(ctx, position.Cursor, ids, func(activities []Activity) {
			var settled []Activity
			err = cmp.Or(err, x.runRead(ctx, func(t *transaction) {
				for _, item := range t.describeActivities(activities) {
					if item.Time.Unix() < horizon {
						settled = append(settled, item.Activity)
					}
				}
			}))
			visit(settled)
		})
		return cmp.Or(scanErr, err)
	}
	database, err := openDatabase(":memory:")
	if err != nil {
		return nil, err
	}
	defer database.Close()
	// The sessions have met the fixed selectors, which may need the whole index.
	filter.selectors = slices.DeleteFunc(slices.Clone(filter.selectors), func(current selector) bool { return current.isFixed })
	isMatch := make(map[record.SessionID]bool)
	err = (&Index{database: database, directory: "memory"}).runWrite(ctx, func(t *transaction) {
		t.scanProcessed = scanSettled // A reset then applies some activities twice, which changes no match.
		t.checkError(scanSettled(closedIDs, t.applyActivities))
		t.saveFiles(slices.DeleteFunc(files, func(file upload.File) bool { return file.Time.Unix() >= horizon }))
		postings := postingBuffer{}
		for _, id := range closedIDs { // A session of a lost proxy has no close event.
			if state, found := t.findSession(id); found {
				postings.addTerms(state.number, newTerm(termClosed, ""))
			}
		}
		postings.savePostings(t)
		t.visitSessions(filter, func(state sessionState) { isMatch[state.ID] = true })
	})
	return slices.DeleteFunc(ids, func(id record.SessionID) bool { return isMatch[id] }), err
}
