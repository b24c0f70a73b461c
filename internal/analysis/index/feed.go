package index

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

const (
	// maxFilePageSize bounds the files that are read or written in one transaction.
	maxFilePageSize = 10_000
	// maxScopeSize bounds the sessions that a query of the log lists.
	maxScopeSize = 20_000
)

// Position is how far a consumer has read the activity of the whole log. Its
// zero value is the start. It survives a rebuild of the index.
type Position struct {
	Cursor reader.Cursor `json:"cursor"`
	// FilePosition is the last row read from the files table of Generation.
	Generation   string `json:"generation"`
	FilePosition int64  `json:"file_position"`
	// FileToken is that of the row at FilePosition.
	FileToken string       `json:"file_token,omitempty"`
	Files     fileHistory  `json:"files,omitzero"`
	Losses    lossHistory  `json:"losses,omitzero"`
	Voids     voidHistory  `json:"voids,omitzero"`
	Withheld  withheldLegs `json:"withheld,omitempty"`
	Selection selection    `json:"selection,omitzero"`
	// AwaitsEnd replaces all other fields until the cell first answers. Its end is then the position.
	AwaitsEnd bool `json:"awaits_end,omitempty"`
	// Cells replaces all other fields in the position of a Catalog of cells.
	Cells map[string]Position `json:"cells,omitempty"`
}

// FeedItem is an activity with the current state of its session.
type FeedItem struct {
	Activity
	// Session has only default values if the index has no such session.
	Session *Summary
	// Proxy had the session at the time of the activity.
	Proxy string
	// IsDuplicate is true for a file whose content the index has had before.
	IsDuplicate bool

	sessionNumber int64
	// closeTime is as in sessionState.getCloseTime.
	closeTime int64
	// changeTime is the Unix time of the session's latest activity, which may follow its end.
	changeTime int64
}

// FeedPage is the result of ReadFeed.
type FeedPage struct {
	// Items is ordered by time. An item of a later page may be older.
	Items []FeedItem
	// Next covers exactly the items up to and including this page.
	Next Position
	// IsLast is true if the page reaches the end of the log.
	IsLast bool
	// Incomplete is nil, or wraps reader.ErrIncomplete and names the cells that the page and IsLast leave out.
	Incomplete error
}

// GetPosition returns the position after all that has been indexed.
func (x *Index) GetPosition(ctx context.Context) (position Position, err error) {
	err = x.runRead(ctx, func(t *transaction) {
		t.loadState(activityCursorKey, &position.Cursor)
		t.loadState(generationKey, &position.Generation)
		t.setFilePosition(&position, math.MaxInt64)
		position.Losses.Times = t.loadLosses().Times
		var hashTime time.Time
		t.loadState(uploadTimeKey, &hashTime)
		recent, _ := t.scanFiles(`SELECT position, file FROM files ORDER BY position DESC LIMIT ?`, maxRecentFileCount)
		position.Files.selectUnread(recent)
		position.Files.markEnd(hashTime)
	})
	return position, err
}

// setFilePosition moves position to the last row up to limit.
func (t *transaction) setFilePosition(position *Position, limit int64) {
	t.scanRow(`SELECT position, token FROM files WHERE position <= ? ORDER BY position DESC LIMIT 1`, []any{limit}, &position.FilePosition, &position.FileToken)
}

// ReadFeed updates the index, and returns activity after position in the sessions that
// filter selects at that moment. When it first selects a session, it also returns the
// earlier activity. After an error, the call can be repeated with the same position.
func (x *Index) ReadFeed(ctx context.Context, filter Filter, position Position) (FeedPage, error) {
	page := FeedPage{Next: position}
	page.Next.Cursor = position.Cursor.Clone()
	scope := cmp.Or(filter.matches, &record.Scope{Start: filter.startID, End: filter.endID})
	var logTime time.Time
	timeErr := x.runRead(ctx, func(t *transaction) { logTime = t.getLogTime() })
	current, err := x.readChunk(ctx, &page.Next.Cursor, *scope)
	// The updates follow the read, so that the index knows the session of each item.
	if err = cmp.Or(timeErr, err, current.incomplete); err == nil {
		err = x.UpdateFiles(ctx)
	}
	// A session is selected by its files, and with them, so the index must have those that position has passed.
	if err == nil && filter.needsSelection() && max(x.filesTime.Load().Unix(), 0) < position.Files.ReadTime {
		err = x.newHashingError()
	}
	var files []Activity
	if err == nil {
		err = x.runRead(ctx, func(t *transaction) { files, page.IsLast = t.readNewFiles(&page.Next, *scope) })
	}
	if err == nil {
		err = x.Update(ctx)
	}
	if err != nil {
		return FeedPage{}, err
	}
	page.IsLast = page.IsLast && current.isLast
	var newIDs []record.SessionID
	var released map[withheldLeg]bool
	err = x.runRead(ctx, func(t *transaction) {
		activities := append(position.Losses.dropRepeatedCloses(current.activities), files...)
		activities = append(activities, page.Next.Files.renameFiles(t, activities)...)
		if page.IsLast {
			activities = append(activities, page.Next.Losses.closeSessions(t, x.settledLosses.Load())...)
		}
		released = page.Next.Withheld.addActivities(t, current.activities)
		items := t.describeActivities(activities)
		page.Items = t.selectItems(filter, items)
		if filter.needsSelection() {
			newIDs = page.Next.Selection.addItems(t, filter, items, page.Items)
		}
	})
	if err == nil && len(newIDs) > 0 {
		newIDs, err = x.dropSettledMatches(ctx, filter, position, page.Next, newIDs)
	}
	if err == nil && len(newIDs) > 0 {
		if isPartial, err := x.addEarlierItems(ctx, &page, position, newIDs); isPartial || err != nil {
			page.Items = dropInternal(page.Items)
			return page, err
		}
	}
	if err == nil {
		err = x.addReleasedReports(ctx, &page, filter, position, released, newIDs)
	}
	if page.IsLast && filter.needsSelection() {
		page.Next.Selection.advanceHorizon(slices.MinFunc([]time.Time{logTime, *x.filesTime.Load()}, time.Time.Compare))
	}
	if err == nil {
		err = x.addRetractions(ctx, &page, filter, position, current.activities)
	}
	newIDs = slices.DeleteFunc(newIDs, func(id record.SessionID) bool { return position.Selection.Cutoffs[id] != 0 })
	page.Items = dropInternal(dropRetractions(page.Next.Withheld.dropWithheld(page.Items), newIDs))
	slices.SortStableFunc(page.Items, func(a, b FeedItem) int { return a.Time.Compare(b.Time) })
	return page, err
}

func (t *transaction) readNewFiles(position *Position, scope record.Scope) (activities []Activity, isLast bool) {
	previousGeneration := position.Generation
	hasRow := position.FilePosition == 0 || t.scanRow(`SELECT 1 FROM files WHERE position = ? AND token = ?`, []any{position.FilePosition, position.FileToken}, new(int))
	if t.loadState(generationKey, &position.Generation); position.Generation != previousGeneration || !hasRow {
		position.Files.PreviousGeneration, position.Files.PreviousPosition = previousGeneration, position.FilePosition
		position.FilePosition, position.Files.IsRereading = 0, true
	}
	// The unary plus keeps SQLite from using the index on id, which would need a sort.
	files, lastPosition := t.scanFiles(`SELECT position, file FROM files WHERE position > ?1 AND +id >= ?2 AND (+id < ?3 OR ?3 = zeroblob(16))
		AND NOT EXISTS (SELECT 1 FROM outdated_files AS old WHERE (old.id, old.file_number, generation) = (files.id, files.file_number, ?5) AND old.position <= ?6)
		AND (?7 OR +id IN (SELECT unhex(value) FROM json_each(?8))) ORDER BY position LIMIT ?4`,
		position.FilePosition, scope.Start[:], scope.End[:], maxFilePageSize, position.Files.PreviousGeneration, position.Files.PreviousPosition,
		len(scope.Members) == 0, t.encodeJSON(scope.Members))
	isLast = len(files) < maxFilePageSize
	activities = position.Files.listActivities(files)
	if isLast {
		var hashTime time.Time
		t.loadState(uploadTimeKey, &hashTime)
		position.Files.markEnd(hashTime)
		lastPosition = math.MaxInt64
	}
	t.setFilePosition(position, lastPosition)
	return activities, isLast
}

// describeActivities omits void records, and those that are no activity of a session.
func (t *transaction) describeActivities(activities []Activity) (items []FeedItem) {
	findState := t.newStateCache()
	for _, activity := range activities {
		state := findState(activity.SessionID)
		if _, isLoss := activity.Event.(event.ProxyLoss); !isLoss && !state.isVoid(activity) && !state.IsHidden(activity.Event) {
			if activity.isLateClose() {
				activity.Time = t.findLostCloseTime(*state)
			}
			if activity.File != nil {
				activity.File = new(state.CorrectName(*activity.File))
			}
			items = append(items, FeedItem{
				IsDuplicate: t.hasEarlierFile(activity),
				Activity:    activity, Session: &state.Summary, Proxy: state.findOwner(activity.Time), sessionNumber: state.number,
				closeTime: state.getCloseTime(), changeTime: max(state.getCloseTime(), state.LastTime.Unix(), state.MachineTime),
			})
		}
	}
	return items
}

func (t *transaction) selectItems(filter Filter, items []FeedItem) []FeedItem {
	if filter.IsEmpty() {
		return items
	}
	isActive, activeBlocks := make(map[int64]bool), make(map[int64]bool)
	for _, item := range items {
		isActive[item.sessionNumber], activeBlocks[item.sessionNumber/blockSize] = true, true
	}
	m, isSelected := newMatcher(t, filter), make(map[record.SessionID]bool)
	for block := range activeBlocks {
		candidates := slices.DeleteFunc(m.listCandidates(block), func(number int64) bool { return !isActive[number] })
		for _, id := range m.confirmCandidates(candidates) {
			isSelected[id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(items), func(item FeedItem) bool { return !isSelected[item.SessionID] })
}
