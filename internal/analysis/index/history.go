package index

import (
	"cmp"
	"context"
	"slices"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// historyPageSize bounds the sessions whose activity ReadHistories holds in memory.
const historyPageSize = blockSize

type historyRequest struct {
	IDs []record.SessionID
	// After is the Cutoff of the previous response, or 0.
	After int64
}

type historyResponse struct {
	Items feedItems
	// Cutoff is as in readEarliest.
	Cutoff int64
}

// historyQuery returns the earliest indexed items of those of the sessions that an index has.
var historyQuery = defineQuery("history", false, func(ctx context.Context, x *Index, request historyRequest) ([]historyResponse, error) {
	var cursor reader.Cursor
	var known []record.SessionID
	err := x.runRead(ctx, func(t *transaction) {
		t.loadState(activityCursorKey, &cursor)
		known = slices.DeleteFunc(slices.Clone(request.IDs), func(id record.SessionID) bool {
			return !t.scanRow(`SELECT 1 FROM sessions WHERE id = ?`, []any{id[:]}, new(int))
		})
	})
	activities, cutoff, readErr := x.readEarliest(ctx, cursor, known, func(activity Activity) bool { return activity.Time.UnixNano() > request.After })
	response := historyResponse{Cutoff: cutoff}
	err = cmp.Or(err, readErr, x.runRead(ctx, func(t *transaction) { response.Items = dropInternal(t.describeActivities(activities)) }))
	return []historyResponse{response}, err
})

// ReadHistories reads the indexed events and commands of the sessions that filter selects from the
// log. It passes those of consecutive sessions to visit, with the number of these, in the order of time.
// They exceed a chunk of each index only if they are of one session.
func (c *Catalog) ReadHistories(ctx context.Context, filter Filter, visit func(items []FeedItem, sessionCount int) error) error {
	q := c.startSearch(ctx, filter)
	return q.visitPages(filter, historyPageSize, func(ids []record.SessionID) error { return q.visitHistories(ids, visit) })
}

func (q *inquiry) visitHistories(ids []record.SessionID, visit func(items []FeedItem, sessionCount int) error) error {
	var items []FeedItem
	for request := (historyRequest{IDs: ids}); request.After != noCutoff; {
		responses, cutoff := historyQuery.ask(q, request), int64(noCutoff)
		for _, response := range responses {
			cutoff = min(cutoff, response.Cutoff)
		}
		if cutoff != noCutoff && len(ids) > 1 {
			if err := q.visitHistories(ids[:len(ids)/2], visit); err != nil {
				return err
			}
			return q.visitHistories(ids[len(ids)/2:], visit)
		}
		for _, response := range responses {
			items = append(items, slices.DeleteFunc(response.Items, func(item FeedItem) bool { return cutoff != response.Cutoff && item.Time.UnixNano() > cutoff })...)
		}
		request.After = cutoff
	}
	slices.SortFunc(items, func(a, b FeedItem) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Sequence, b.Sequence)) })
	return visit(items, len(ids))
}
