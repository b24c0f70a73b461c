package index

import (
	"cmp"
	"context"
	"slices"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// maxFilePageSize bounds the files that are read or written in one transaction.
const maxFilePageSize = 10_000

// Position is how far a consumer has read the activity of the whole log. Its
// zero value is the start. It survives a rebuild of the index, after which only
// files are repeated.
type Position struct {
	Cursor reader.Cursor `json:"cursor"`
	// FilePosition is the last row read from the files table of Generation.
	Generation   string `json:"generation"`
	FilePosition int64  `json:"file_position"`
}

// FeedItem is an activity with the current state of its session.
type FeedItem struct {
	Activity
	// Session has only default values if the index has no such session.
	Session *Summary
}

// FeedPage is the result of ReadFeed.
type FeedPage struct {
	// Items is ordered by time. An item of a later page may be older.
	Items []FeedItem
	// Next covers exactly the items up to and including this page.
	Next Position
	// IsLast is true if the page reaches the end of the log.
	IsLast bool
}

// GetPosition returns the position after all that has been indexed.
func (x *Index) GetPosition(ctx context.Context) (position Position, err error) {
	err = x.runRead(ctx, func(t *transaction) {
		t.loadState(activityCursorKey, &position.Cursor)
		t.loadState(generationKey, &position.Generation)
		t.scanRow(`SELECT coalesce(max(position), 0) FROM files`, nil, &position.FilePosition)
	})
	return position, err
}

// ReadFeed updates the index, and returns activity after position in the
// sessions that filter selects at that moment. After an error, the call can be
// repeated with the same position.
func (x *Index) ReadFeed(ctx context.Context, filter Filter, position Position) (FeedPage, error) {
	page := FeedPage{Next: position}
	page.Next.Cursor = position.Cursor.Clone()
	current, err := x.readChunk(ctx, &page.Next.Cursor)
	// The updates follow the read, so that the index knows the session of each item.
	if err = cmp.Or(err, current.incomplete); err == nil {
		err = x.UpdateFiles(ctx)
	}
	var files []Activity
	if err == nil {
		err = x.runRead(ctx, func(t *transaction) { files = t.readNewFiles(&page.Next) })
	}
	if err == nil {
		err = x.Update(ctx)
	}
	if err != nil {
		return FeedPage{}, err
	}
	page.IsLast = current.isLast && len(files) < maxFilePageSize
	err = x.runRead(ctx, func(t *transaction) { page.Items = t.selectItems(filter, append(current.activities, files...)) })
	slices.SortStableFunc(page.Items, func(a, b FeedItem) int { return a.Time.Compare(b.Time) })
	return page, err
}

func (t *transaction) readNewFiles(position *Position) (activities []Activity) {
	previousGeneration := position.Generation
	if t.loadState(generationKey, &position.Generation); position.Generation != previousGeneration {
		position.FilePosition = 0
	}
	files, lastPosition := t.scanFiles(`SELECT position, file FROM files WHERE position > ? ORDER BY position LIMIT ?`, position.FilePosition, maxFilePageSize)
	position.FilePosition = max(position.FilePosition, lastPosition)
	for _, file := range files {
		activities = append(activities, Activity{SessionID: file.Session, Time: file.Time, File: &file})
	}
	return activities
}

func (t *transaction) selectItems(filter Filter, activities []Activity) (items []FeedItem) {
	sessions := make(map[record.SessionID]*Summary)
	isActive, activeBlocks := make(map[int64]bool), make(map[int64]bool)
	for _, activity := range activities {
		if sessions[activity.SessionID] == nil {
			state, found := t.findSession(activity.SessionID)
			if sessions[activity.SessionID] = &state.Summary; found {
				isActive[state.number], activeBlocks[state.number/blockSize] = true, true
			}
		}
		items = append(items, FeedItem{Activity: activity, Session: sessions[activity.SessionID]})
	}
	if filter.IsEmpty() {
		return items
	}
	m, isSelected := newMatcher(t, filter), make(map[record.SessionID]bool)
	for block := range activeBlocks {
		candidates := slices.DeleteFunc(m.listCandidates(block), func(number int64) bool { return !isActive[number] })
		for _, id := range m.confirmCandidates(candidates) {
			isSelected[id] = true
		}
	}
	return slices.DeleteFunc(items, func(item FeedItem) bool { return !isSelected[item.SessionID] })
}
