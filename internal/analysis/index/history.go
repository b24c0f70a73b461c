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

// ReadHistories reads the indexed events and commands of the sessions that filter selects from the
// log. It passes those of consecutive sessions to visit, with the number of these, in the order of time.
func (x *Index) ReadHistories(ctx context.Context, filter Filter, visit func(items []FeedItem, sessionCount int)) error {
	for page := (Page{Limit: historyPageSize}); ; {
		summaries, err := x.Search(ctx, filter, page)
		if err != nil || len(summaries) == 0 {
			return err
		}
		var cursor reader.Cursor
		var ids []record.SessionID
		for _, summary := range summaries {
			ids, page.After = append(ids, summary.ID), summary.ID
		}
		if err := x.runRead(ctx, func(t *transaction) { t.loadState(activityCursorKey, &cursor) }); err != nil {
			return err
		}
		activities, err := x.readProcessed(ctx, cursor, ids)
		var items []FeedItem
		if err := cmp.Or(err, x.runRead(ctx, func(t *transaction) { items = dropInternal(t.describeActivities(activities)) })); err != nil {
			return err
		}
		slices.SortFunc(items, func(a, b FeedItem) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Sequence, b.Sequence)) })
		visit(items, len(summaries))
	}
}
