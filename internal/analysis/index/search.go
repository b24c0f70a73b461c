package index

import (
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

// ErrUnavailable reports a session that only an index which has not answered can have.
var ErrUnavailable = errors.New("the index is unavailable")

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
		return compareIDs(b, a)
	}
	return compareIDs(a, b)
}

func (p Page) isOnEarlierPage(id record.SessionID) bool {
	return p.After != record.SessionID{} && p.compareIDs(id, p.After) <= 0
}

// blockRange holds the first and last session of a block, in the order of a Page.
type blockRange struct {
	block       int64
	first, last record.SessionID
}

type searchRequest struct {
	Filter Filter
	Page   Page
}

// searchQuery returns the first sessions of a page that a stripe has.
var searchQuery = defineScan("search", func(t *transaction, request searchRequest) (ids []record.SessionID) {
	m, page := newMatcher(t, request.Filter), request.Page
	for _, current := range t.listBlocks(t.stripe, m.Filter, page) {
		if page.Limit <= 0 || len(ids) == page.Limit && page.compareIDs(current.first, ids[len(ids)-1]) > 0 {
			break
		}
		candidates := m.findCandidates(current.block)
		t.scanEntries(current.block, &candidates, func(_ uint16, session entry) {
			if m.isInRange(session.id) && !page.isOnEarlierPage(session.id) {
				ids = append(ids, session.id)
			}
		})
		slices.SortFunc(ids, page.compareIDs)
		ids = ids[:min(len(ids), page.Limit)]
	}
	return ids
})

// findSessions returns the sessions of page, and any further ones before which none is missing.
func (q *inquiry) findSessions(filter Filter, page Page) (ids []record.SessionID, isLast bool) {
	var ends []record.SessionID
	for _, part := range searchQuery.ask(q, searchRequest{Filter: filter, Page: page}) {
		if ids = append(ids, part...); len(part) > 0 && len(part) == page.Limit {
			ends = append(ends, part[len(part)-1])
		}
	}
	slices.SortFunc(ids, page.compareIDs)
	if ids = slices.Compact(ids); len(ends) == 0 {
		return ids, true
	}
	return ids[:slices.Index(ids, slices.MinFunc(ends, page.compareIDs))+1], false
}

// Search returns one page of the sessions that filter selects, by start time.
func (c *Catalog) Search(ctx context.Context, filter Filter, page Page) ([]Summary, error) {
	q := c.startSearch(ctx, filter)
	ids, _ := q.findSessions(filter, page)
	summaries := append([]Summary{}, mergeSummaries(summariesQuery.ask(q, applyLimit(ids, page.Limit)))...)
	if page.NewestFirst {
		slices.Reverse(summaries)
	}
	return summaries, q.finish()
}

var countQuery = defineScan("count", func(t *transaction, filter Filter) (sessionCount int) {
	t.visitBlocks(filter, func(_ *matcher, _ blockRange, selected *memberSet) { sessionCount += selected.countMembers() })
	return sessionCount
})

// CountSessions returns the number of sessions that filter selects, and of those
// that start with the session first or after it.
func (c *Catalog) CountSessions(ctx context.Context, filter Filter, first record.SessionID) (totalCount, newerCount int, err error) {
	q := c.startSearch(ctx, filter)
	countSessions := func() (sum int) {
		for _, count := range countQuery.ask(q, filter) {
			sum += count
		}
		return sum
	}
	if totalCount = countSessions(); first != (record.SessionID{}) {
		filter.startID = slices.MaxFunc([]record.SessionID{first, filter.startID}, record.SessionID.Compare)
		newerCount = countSessions()
	}
	return totalCount, newerCount, q.finish()
}

// listBlocks returns the blocks of share that may hold sessions of page, ordered by their
// first session. Their ranges overlap, because sessions arrive out of order.
func (t *transaction) listBlocks(share stripe, filter Filter, page Page) (blocks []blockRange) {
	var block int64
	var first, last []byte
	t.scanRows(`SELECT block, first_id, last_id FROM blocks WHERE last_id >= ? AND first_id < ?`,
		[]any{filter.startID[:], filter.endID[:]}, []any{&block, &first, &last}, func() {
			if page.NewestFirst {
				first, last = last, first
			}
			if share.containsKey(uint64(block)) && !page.isOnEarlierPage(record.SessionID(last)) {
				blocks = append(blocks, blockRange{block: block, first: record.SessionID(first), last: record.SessionID(last)})
			}
		})
	slices.SortFunc(blocks, func(a, b blockRange) int { return page.compareIDs(a.first, b.first) })
	return blocks
}

// visitPages passes the sessions that filter selects to visit, oldest first, in groups of at most groupSize.
func (q *inquiry) visitPages(filter Filter, groupSize int, visit func([]record.SessionID) error) error {
	var ids []record.SessionID
	for page, isLast := (Page{Limit: listPageSize}), false; !isLast; {
		ids, isLast = q.findSessions(filter, page)
		for group := range slices.Chunk(ids, groupSize) {
			if err := visit(group); err != nil {
				return err
			}
			page.After = group[len(group)-1]
		}
	}
	return q.finish()
}

// ListSessions calls visit for every session that filter selects, oldest first.
func (c *Catalog) ListSessions(ctx context.Context, filter Filter, visit func(Summary) error) error {
	q := c.startSearch(ctx, filter)
	return q.visitPages(filter, listPageSize, func(ids []record.SessionID) error {
		for _, summary := range mergeSummaries(summariesQuery.ask(q, ids)) {
			if err := visit(summary); err != nil {
				return err
			}
		}
		return nil
	})
}

// visitSessions calls visit for every session that filter selects, in any order.
func (t *transaction) visitSessions(filter Filter, visit func(sessionState)) {
	m := newMatcher(t, filter)
	for _, current := range t.listBlocks(t.stripe, m.Filter, Page{}) {
		for _, id := range m.confirmCandidates(m.listCandidates(current.block)) {
			state, _ := t.findSession(id)
			visit(state)
		}
	}
}

// FindSession returns the only session whose identifier starts with prefix.
func (c *Catalog) FindSession(ctx context.Context, prefix string) (Summary, error) {
	q := c.startInquiry(ctx)
	summary := q.findByPrefix(prefix)
	if summary.ID.String() == strings.ToLower(prefix) && summary.LastSequence > 0 {
		return summary, nil // No missing cell can change that.
	}
	if summary.ID == (record.SessionID{}) {
		q.addError(fmt.Errorf("%w, so session %s is not known", ErrUnavailable, prefix)) // Any earlier error stays.
	}
	return summary, q.finish()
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

// listByPrefix returns at most two sessions, and none for an invalid prefix.
func (t *transaction) listByPrefix(prefix string) (matches []Summary) {
	first, last, err := parsePrefix(prefix)
	if err != nil {
		return nil
	}
	var id []byte
	t.scanRows(`SELECT id FROM sessions WHERE id BETWEEN ? AND ? AND state ->> 'is_expired' IS NULL LIMIT 2`, []any{first[:], last[:]}, []any{&id}, func() {
		state, _ := t.findSession(record.SessionID(id))
		matches = append(matches, state.Summary)
	})
	return matches
}

var prefixQuery = defineLookup("prefix", (*transaction).listByPrefix)

// findByPrefix returns the zero Summary without an error if a missing index may have the session.
func (q *inquiry) findByPrefix(prefix string) Summary {
	_, _, err := parsePrefix(prefix)
	q.addError(err)
	switch matches := mergeSummaries(prefixQuery.ask(q, prefix)); len(matches) {
	case 0:
		if len(q.gaps) == 0 {
			q.addError(fmt.Errorf("%w: %s", ErrNotFound, prefix))
		}
	case 1:
		return matches[0]
	default:
		q.addError(fmt.Errorf("prefix %s is %w: it matches %s and %s", prefix, ErrAmbiguous, matches[0].ID, matches[1].ID))
	}
	return Summary{}
}
