package index

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/capture/record"
)

type feedRequest struct {
	Filter   Filter
	Position Position
}

type feedResponse struct {
	Items  feedItems
	Next   Position
	IsLast bool
}

var (
	feedQuery = defineUpdate("feed", func(ctx context.Context, x *Index, request feedRequest) (feedResponse, error) {
		page, err := x.ReadFeed(ctx, request.Filter, request.Position)
		return feedResponse{Items: page.Items, Next: page.Next, IsLast: page.IsLast}, err
	})
	positionQuery = defineQuery("position", false, func(ctx context.Context, x *Index, _ bool) ([]Position, error) {
		position, err := x.GetPosition(ctx)
		return []Position{position}, err
	})
)

// divide returns the positions of names, which are absent at the start of a cell. In names,
// "" stands for an index of the whole log. A part of p with another name is of a cell that was renamed, merged
// or removed, or of the other kind of catalog. No cell returns its batches again, and a new one starts from it.
func (p Position) divide(names []string) map[string]Position {
	former := maps.Clone(p.Cells)
	if len(former) == 0 {
		former = map[string]Position{"": p}
	}
	parts := map[string]Position{}
	for _, name := range names {
		if part, isKnown := former[name]; isKnown {
			parts[name] = part
			delete(former, name)
		}
	}
	for _, name := range names {
		for _, formerName := range slices.Sorted(maps.Keys(former)) {
			part, isKnown := parts[name]
			if !isKnown {
				part = former[formerName]
			}
			part.Cursor = part.Cursor.Union(former[formerName].Cursor)
			parts[name] = part
		}
	}
	return parts
}

// GetPosition is Index.GetPosition for all indexes.
func (c *Catalog) GetPosition(ctx context.Context) (Position, error) {
	if c.local != nil {
		return c.local.GetPosition(ctx)
	}
	q, position := c.startInquiry(ctx), Position{Cells: map[string]Position{}}
	var mutex sync.Mutex
	q.askCells(func(cell *cellClient) error {
		parts, err := positionQuery.askCell(ctx, cell, true)
		mutex.Lock()
		defer mutex.Unlock()
		for _, part := range parts {
			position.Cells[cell.name] = part
		}
		return err
	})
	return position, q.finish()
}

// ReadFeed is Index.ReadFeed for all indexes. While a cell fails, its position stays, and the others go on.
func (c *Catalog) ReadFeed(ctx context.Context, filter Filter, position Position) (FeedPage, error) {
	if len(filter.sessionPrefixes) > 0 {
		_ = c.Update(ctx) // The feed's own update reports a failure.
	}
	q := c.startSearch(ctx, filter)
	if q.err != nil {
		return FeedPage{}, q.finish()
	}
	if c.local != nil {
		return c.local.ReadFeed(ctx, filter, position.divide([]string{""})[""])
	}
	var names []string
	for _, cell := range c.cells {
		names = append(names, cell.name)
	}
	parts := position.divide(names)
	page := FeedPage{Next: Position{Cells: maps.Clone(parts)}, IsLast: true}
	var mutex sync.Mutex
	q.askCells(func(cell *cellClient) error {
		responses, err := feedQuery.askCell(ctx, cell, feedRequest{Filter: filter, Position: parts[cell.name]})
		mutex.Lock()
		defer mutex.Unlock()
		for _, response := range responses {
			page.Items, page.Next.Cells[cell.name], page.IsLast = append(page.Items, response.Items...), response.Next, page.IsLast && response.IsLast
		}
		return err
	})
	if q.addError(c.checkCoverage()); q.err != nil || len(q.cells) == 0 {
		return FeedPage{}, q.finish()
	}
	page.Incomplete = q.finish()
	slices.SortStableFunc(page.Items, func(a, b FeedItem) int { return a.Time.Compare(b.Time) })
	return page, nil
}

// NarrowFilter updates the index and returns a filter with which ReadFeed reads only
// the sessions that match now, unless they exceed maxScopeSize. Its positions skip
// sessions that match later, so they must not be saved.
func (c *Catalog) NarrowFilter(ctx context.Context, filter Filter) (Filter, error) {
	if filter.IsEmpty() {
		return filter, nil
	}
	if err := cmp.Or(c.AwaitFiles(ctx), c.Update(ctx)); err != nil {
		return filter, err
	}
	summaries, err := c.Search(ctx, filter, Page{Limit: maxScopeSize + 1})
	switch {
	case err != nil || len(summaries) > maxScopeSize:
	case len(summaries) == 0:
		bound := record.GetFirstSessionID(time.UnixMilli(1))
		filter.matches = &record.Scope{Start: bound, End: bound}
	default:
		filter.matches = &record.Scope{Start: summaries[0].ID, End: filter.endID}
		for _, summary := range summaries {
			filter.matches.Members = append(filter.matches.Members, summary.ID)
		}
	}
	return filter, err
}
