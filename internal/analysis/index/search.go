package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"decoysplice/internal/capture/record"
)

// listPageSize is the number of sessions that ListSessions reads in one transaction.
const listPageSize = 2 * blockSize

// ErrNotFound reports a session that is not in the index.
var ErrNotFound = errors.New("no such session")

// ErrAmbiguous reports a prefix of several sessions.
var ErrAmbiguous = errors.New("ambiguous")

// Page selects a part of the result of a search.
type Page struct {
	// Limit is the greatest number of sessions. It must be positive.
	Limit       int
	NewestFirst bool
	// After, unless zero, is the last session of the previous page.
	After record.SessionID
}

func (p Page) compareIDs(a, b record.SessionID) int {
	if p.NewestFirst {
		return b.Compare(a)
	}
	return a.Compare(b)
}

func (p Page) isOnEarlierPage(id record.SessionID) bool {
	return p.After != record.SessionID{} && p.compareIDs(id, p.After) <= 0
}

// blockRange holds the first and last session of a block, in the order of a Page.
type blockRange struct {
	block       int64
	first, last record.SessionID
}

// Search returns one page of the sessions that filter selects, by start time.
func (x *Index) Search(ctx context.Context, filter Filter, page Page) ([]Summary, error) {
	summaries := []Summary{}
	err := x.runRead(ctx, func(t *transaction) {
		m := newMatcher(t, filter)
		var ids []record.SessionID
		for _, current := range t.listBlocks(m.Filter, page) {
			if len(ids) == page.Limit && page.compareIDs(current.first, ids[len(ids)-1]) > 0 {
				break
			}
			ids = append(ids, slices.DeleteFunc(m.confirmCandidates(m.listCandidates(current.block)), page.isOnEarlierPage)...)
			slices.SortFunc(ids, page.compareIDs)
			ids = ids[:min(len(ids), page.Limit)]
		}
		for _, id := range ids {
			state, _ := t.findSession(id)
			summaries = append(summaries, state.Summary)
		}
	})
	return summaries, err
}

// CountSessions returns the number of sessions that filter selects, and of those
// that start with the session first or after it.
func (x *Index) CountSessions(ctx context.Context, filter Filter, first record.SessionID) (totalCount, newerCount int, err error) {
	countSessions := func(t *transaction) int {
		return t.countValues(filter, func(*matcher, int64, *memberSet, func(fieldValue, int)) {}, nil)
	}
	err = x.runRead(ctx, func(t *transaction) {
		totalCount = countSessions(t)
		if first != (record.SessionID{}) {
			filter.startID = slices.MaxFunc([]record.SessionID{first, filter.startID}, record.SessionID.Compare)
			newerCount = countSessions(t)
		}
	})
	return totalCount, newerCount, err
}

// listBlocks returns the blocks that may hold sessions of page, ordered by their
// first session. Their ranges overlap, because sessions arrive out of order.
func (t *transaction) listBlocks(filter Filter, page Page) (blocks []blockRange) {
	var block int64
	var first, last []byte
	t.scanRows(`SELECT block, first_id, last_id FROM blocks WHERE last_id >= ? AND first_id < ?`,
		[]any{filter.startID[:], filter.endID[:]}, []any{&block, &first, &last}, func() {
			if page.NewestFirst {
				first, last = last, first
			}
			if !page.isOnEarlierPage(record.SessionID(last)) {
				blocks = append(blocks, blockRange{block: block, first: record.SessionID(first), last: record.SessionID(last)})
			}
		})
	slices.SortFunc(blocks, func(a, b blockRange) int { return page.compareIDs(a.first, b.first) })
	return blocks
}

// ListSessions calls visit for every session that filter selects, oldest first.
func (x *Index) ListSessions(ctx context.Context, filter Filter, visit func(Summary) error) error {
	for page := (Page{Limit: listPageSize}); ; {
		summaries, err := x.Search(ctx, filter, page)
		if err != nil {
			return err
		}
		for _, summary := range summaries {
			if err := visit(summary); err != nil {
				return err
			}
			page.After = summary.ID
		}
		if len(summaries) < page.Limit {
			return nil
		}
	}
}

// visitSessions calls visit for every session that filter selects, in any order.
func (t *transaction) visitSessions(filter Filter, visit func(sessionState)) {
	m := newMatcher(t, filter)
	for _, current := range t.listBlocks(m.Filter, Page{}) {
		for _, id := range m.confirmCandidates(m.listCandidates(current.block)) {
			state, _ := t.findSession(id)
			visit(state)
		}
	}
}

// FindSession returns the only session whose identifier starts with prefix.
func (x *Index) FindSession(ctx context.Context, prefix string) (summary Summary, findErr error) {
	err := x.runRead(ctx, func(t *transaction) { summary, findErr = t.findByPrefix(prefix) })
	return summary, cmp.Or(err, findErr)
}

// parsePrefix returns the range of the identifiers that start with prefix.
func parsePrefix(prefix string) (first, last record.SessionID, err error) {
	paddingSize := max(2*len(record.SessionID{})-len(prefix), 0)
	first, err = record.Parse(prefix + strings.Repeat("0", paddingSize))
	if err != nil || prefix == "" {
		return first, last, fmt.Errorf("%w: %.80q is not 1 to 32 hexadecimal digits", ErrNotFound, prefix)
	}
	last, err = record.Parse(prefix + strings.Repeat("f", paddingSize))
	return first, last, err
}

func (t *transaction) findByPrefix(prefix string) (Summary, error) {
	first, last, err := parsePrefix(prefix)
	if err != nil {
		return Summary{}, err
	}
	var matches []Summary
	var id []byte
	t.scanRows(`SELECT id FROM sessions WHERE id BETWEEN ? AND ? AND state ->> 'is_expired' IS NULL LIMIT 2`, []any{first[:], last[:]}, []any{&id}, func() {
		state, _ := t.findSession(record.SessionID(id))
		matches = append(matches, state.Summary)
	})
	switch {
	case len(matches) == 0:
		return Summary{}, fmt.Errorf("%w: %s", ErrNotFound, prefix)
	case len(matches) > 1:
		return Summary{}, fmt.Errorf("prefix %s is %w: it matches %s and %s", prefix, ErrAmbiguous, matches[0].ID, matches[1].ID)
	}
	return matches[0], nil
}
