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
		partName := name
		for _, formerName := range slices.Sorted(maps.Keys(former)) {
			part, isKnown := parts[name]
			if !isKnown {
				part, partName = former[formerName], formerName
			}
			part.mergeFormer(partName, former[formerName], formerName)
			parts[name] = part
		}
	}
	return parts
}

// FindEndPosition returns the position after all that the indexes' logs have now. If the error wraps
// reader.ErrIncomplete, the position is usable, and ReadFeed takes each missing end once it is known.
func (c *Catalog) FindEndPosition(ctx context.Context) (Position, error) {
	if c.local != nil {
		return c.startInquiry(ctx).findEnd()
	}
	q, position := c.startInquiry(ctx), Position{Cells: map[string]Position{}}
	var mutex sync.Mutex
	q.askCells(func(cell *cellClient) error {
		end, err := (&inquiry{ctx: ctx, cells: []*cellClient{cell}}).findEnd()
		mutex.Lock()
		defer mutex.Unlock()
		position.Cells[cell.name] = end
		return err
	})
	return position, q.finish()
}

// findEnd needs an inquiry of one index.
func (q *inquiry) findEnd() (Position, error) {
	updateQuery.ask(q, true)
	filesQuery.ask(q, true)
	ends := positionQuery.ask(q, true)
	if err := q.finish(); err != nil {
		return Position{AwaitsEnd: true}, err
	}
	return ends[0], nil
}

// readFeed needs an inquiry of one index.
func (q *inquiry) readFeed(filter Filter, position Position) (feedResponse, error) {
	if position.AwaitsEnd {
		end, err := q.findEnd()
		return feedResponse{Next: end, IsLast: true}, err
	}
	responses := feedQuery.ask(q, feedRequest{Filter: filter, Position: position})
	if err := q.finish(); err != nil {
		return feedResponse{}, err
	}
	return responses[0], nil
}

// CountAwaitedEnds returns the number of indexes for which p has AwaitsEnd.
func (p Position) CountAwaitedEnds() (count int) {
	for _, part := range p.Cells {
		count += part.CountAwaitedEnds()
	}
	if p.AwaitsEnd {
		count++
	}
	return count
}

// startFeedSearch is startSearch, but a session that it has once found may expire.
func (c *Catalog) startFeedSearch(ctx context.Context, filter Filter) *inquiry {
	q := c.startInquiry(ctx)
	for _, prefix := range filter.sessionPrefixes {
		if _, wasFound := c.feedPrefixes.Load(prefix); wasFound {
			continue
		}
		if updateQuery.ask(q, true); q.findByPrefix(prefix).ID != (record.SessionID{}) {
			c.feedPrefixes.Store(prefix, nil)
		}
	}
	return q
}

// ReadFeed is Index.ReadFeed for all indexes. While a cell fails, its position stays, and the others go on.
func (c *Catalog) ReadFeed(ctx context.Context, filter Filter, position Position) (FeedPage, error) {
	q := c.startFeedSearch(ctx, filter)
	if q.err != nil {
		return FeedPage{}, q.finish()
	}
	if c.local != nil {
		response, err := q.readFeed(filter, position.divide([]string{""})[""])
		return FeedPage{Items: response.Items, Next: response.Next, IsLast: response.IsLast}, err
	}
	var names []string
	for _, cell := range c.cells {
		names = append(names, cell.name)
	}
	parts := position.divide(names)
	page := FeedPage{Next: Position{Cells: maps.Clone(parts)}, IsLast: true}
	var mutex sync.Mutex
	q.askCells(func(cell *cellClient) error {
		response, err := (&inquiry{ctx: ctx, cells: []*cellClient{cell}}).readFeed(filter, parts[cell.name])
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		page.Items, page.Next.Cells[cell.name], page.IsLast = append(page.Items, response.Items...), response.Next, page.IsLast && response.IsLast
		return nil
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
