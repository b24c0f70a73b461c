package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// Catalog answers queries from indexes with disjoint sessions: one on this machine, or one
// in each cell. If a cell cannot answer, a method returns the result of the others, with an
// error that wraps reader.ErrIncomplete and names it. It is safe for concurrent use.
type Catalog struct {
	// Protocols and Personas name those of the deployment.
	Protocols, Personas []string

	// Only one of local and cells is set.
	local *Index
	cells []*cellClient
	// feedPrefixes holds the sessions that a filter of ReadFeed has named and an index has had.
	feedPrefixes sync.Map
}

// inquiry runs the rounds of one method of a Catalog. It asks no cell again that has
// failed, and nobody after another error.
type inquiry struct {
	ctx   context.Context
	local *Index
	cells []*cellClient
	gaps  []error
	err   error
}

func (c *Catalog) startInquiry(ctx context.Context) *inquiry {
	return &inquiry{ctx: ctx, local: c.local, cells: c.cells}
}

// startSearch checks the sessions that filter names, each of which only one index has.
func (c *Catalog) startSearch(ctx context.Context, filter Filter) *inquiry {
	q := c.startInquiry(ctx)
	for _, prefix := range filter.sessionPrefixes {
		q.findByPrefix(prefix)
	}
	return q
}

func (q *inquiry) addError(err error) {
	if errors.Is(err, reader.ErrIncomplete) {
		q.gaps = append(q.gaps, err)
	} else if q.err == nil {
		q.err = err
	}
}

// finish returns an error that wraps reader.ErrIncomplete only if the result is usable.
func (q *inquiry) finish() error {
	if q.err != nil && len(q.gaps) > 0 {
		return fmt.Errorf("%w\n%s", q.err, errors.Join(q.gaps...).Error())
	}
	return cmp.Or(q.err, errors.Join(q.gaps...))
}

// askCells calls ask for all cells concurrently.
func (q *inquiry) askCells(ask func(cell *cellClient) error) {
	failures := make([]error, len(q.cells))
	var calls sync.WaitGroup
	for position, cell := range q.cells {
		calls.Go(func() { failures[position] = ask(cell) })
	}
	calls.Wait()
	var remaining []*cellClient
	for position, err := range failures {
		if q.addError(err); err == nil {
			remaining = append(remaining, q.cells[position])
		}
	}
	q.cells = remaining
}

var (
	updateQuery = defineUpdate("update", func(ctx context.Context, x *Index, _ bool) (bool, error) { return true, x.Update(ctx) })
	filesQuery  = defineUpdate("files", func(ctx context.Context, x *Index, _ bool) (bool, error) { return true, x.AwaitFiles(ctx) })
)

// Update is Index.Update for all indexes.
func (c *Catalog) Update(ctx context.Context) error {
	q := c.startInquiry(ctx)
	updateQuery.ask(q, true)
	q.addError(c.checkCoverage())
	return q.finish()
}

// checkCoverage reports the cells that only the indexers know.
func (c *Catalog) checkCoverage() error {
	for _, cell := range c.cells {
		for _, name := range cell.getStatus().Cells {
			if !slices.ContainsFunc(c.cells, func(other *cellClient) bool { return other.name == name }) {
				return fmt.Errorf("%w: sessions of cell %q are missing, since the deployment file lists no indexer for it", reader.ErrIncomplete, name)
			}
		}
	}
	return nil
}

// AwaitFiles is Index.AwaitFiles for all indexes.
func (c *Catalog) AwaitFiles(ctx context.Context) error {
	q := c.startInquiry(ctx)
	filesQuery.ask(q, true)
	return q.finish()
}

// HashDuring is Index.HashDuring. Indexers hash by themselves.
func (c *Catalog) HashDuring(ctx context.Context, action func() error) error {
	if c.local != nil {
		return c.local.HashDuring(ctx, action)
	}
	return action()
}

// Follow keeps the results and GetFreshness current until ctx ends.
func (c *Catalog) Follow(ctx context.Context) {
	if c.local != nil {
		c.local.Follow(ctx)
		return
	}
	var group sync.WaitGroup
	for _, cell := range c.cells {
		group.Go(func() {
			repeatUpdate(ctx, 4*PollInterval, func(ctx context.Context) error {
				q := &inquiry{ctx: ctx, cells: []*cellClient{cell}}
				updateQuery.ask(q, true)
				return q.finish()
			})
		})
	}
	group.Wait()
}

// GetFreshness returns the worst state of the indexes.
func (c *Catalog) GetFreshness() Freshness {
	if c.local != nil {
		return c.local.GetFreshness()
	}
	worst := Freshness{Time: time.Now()}
	if err := c.checkCoverage(); err != nil {
		worst.Failure = err.Error()
	}
	for _, cell := range c.cells {
		current := cell.getStatus().Freshness
		worst.Time = slices.MinFunc([]time.Time{worst.Time, current.Time}, time.Time.Compare)
		if current.Failure != "" {
			worst.Failure += fmt.Sprintf("Cell %q: %s\n", cell.name, current.Failure)
		}
		if current.Warning != "" && worst.Warning == "" {
			worst.Warning = fmt.Sprintf("Cell %q: %s", cell.name, current.Warning)
		}
	}
	return worst
}

// CheckLoss is reader.Reader.CheckLoss for the logs of the indexes.
func (c *Catalog) CheckLoss() (err error) {
	if c.local != nil {
		return c.local.log.CheckLoss()
	}
	for _, cell := range c.cells {
		if loss := cell.getStatus().Loss.toError(); loss != nil {
			err = errors.Join(err, fmt.Errorf("cell %q: %w", cell.name, loss))
		}
	}
	return err
}

// Close releases the indexes. No other call may be in progress.
func (c *Catalog) Close() error {
	for _, cell := range c.cells {
		cell.client.Close()
	}
	if c.local != nil {
		return c.local.Close()
	}
	return nil
}

var summariesQuery = defineLookup("summaries", func(t *transaction, ids []record.SessionID) (summaries []Summary) {
	for _, id := range ids {
		if state, found := t.findSession(id); found {
			summaries = append(summaries, state.Summary)
		}
	}
	return summaries
})

// mergeSummaries sorts by identifier. Of a session's rows it keeps the one with its own records,
// since another cell may have a decoy's report about it.
func mergeSummaries(parts [][]Summary) []Summary {
	summaries := slices.Concat(parts...)
	slices.SortFunc(summaries, func(a, b Summary) int { return cmp.Or(a.ID.Compare(b.ID), cmp.Compare(b.LastSequence, a.LastSequence)) })
	return slices.CompactFunc(summaries, func(a, b Summary) bool { return a.ID == b.ID })
}
