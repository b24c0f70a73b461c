package index

import (
	"cmp"
	"context"
	"slices"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// historyPageSize is the number of sessions whose activity ReadHistories holds in memory.
const historyPageSize = blockSize

// historyQuery returns the indexed items of those of the sessions that an index has.
var historyQuery = defineQuery("history", false, func(ctx context.Context, x *Index, ids []record.SessionID) ([]feedItems, error) {
	var cursor reader.Cursor
	var known []record.SessionID
	err := x.runRead(ctx, func(t *transaction) {
		t.loadState(activityCursorKey, &cursor)
		known = slices.DeleteFunc(slices.Clone(ids), func(id record.SessionID) bool {
			return !t.scanRow(`SELECT 1 FROM sessions WHERE id = ?`, []any{id[:]}, new(int))
		})
	})
	activities, readErr := x.readProcessed(ctx, cursor, known)
	var items []FeedItem
	err = cmp.Or(err, readErr, x.runRead(ctx, func(t *transaction) { items = dropInternal(t.describeActivities(activities)) }))
	return []feedItems{items}, err
})

// ReadHistories reads the indexed events and commands of the sessions that filter selects from the
// log. It passes those of consecutive sessions to visit, with the number of these, in the order of time.
func (c *Catalog) ReadHistories(ctx context.Context, filter Filter, visit func(items []FeedItem, sessionCount int) error) error {
	q := c.startSearch(ctx, filter)
	return q.visitPages(filter, historyPageSize, func(ids []record.SessionID) error {
		items := slices.Concat(historyQuery.ask(q, ids)...)
		slices.SortFunc(items, func(a, b FeedItem) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Sequence, b.Sequence)) })
		return visit(items, len(ids))
	})
}
