package console

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"decoysplice/internal/analysis/dissect"
	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/protocol/event"
)

// A page of a timeline ends at either limit.
const (
	pageItemCount = 1000
	pageSize      = 1 << 20
	// maxLandmarkCount bounds the links above a timeline.
	maxLandmarkCount = 100
)

// landmarkKinds lists the items to which a session's page links, besides its aborts and its handoff.
var landmarkKinds = []string{event.HandoffBegin{}.EventName(), event.RuleMatch{}.EventName(), view.KindUpload, view.KindGap}

// timelineItem is a view.Item for display.
type timelineItem struct {
	view.Item
	Mark string `json:"mark"`
	// File replaces that of view.Item.
	File *timelineFile `json:"file,omitempty"`
	// Index counts the session's items from 0, and Page its pages from 1.
	Index int `json:"index"`
	Page  int `json:"page"`
}

// timelineFile names a download. A written file has no Number.
type timelineFile struct {
	Number *int   `json:"number,omitempty"`
	SHA256 string `json:"sha256"`
}

// timelinePage is one page of a session.
type timelinePage struct {
	Summary index.Summary `json:"summary"`
	Pivots  []index.Pivot `json:"pivots"`
	// Page is the requested page, or the last one if there are fewer.
	Page      int             `json:"page"`
	PageCount int             `json:"page_count"`
	Items     []timelineItem  `json:"items"`
	Landmarks []timelineItem  `json:"landmarks"`
	Warning   string          `json:"warning"`
	Freshness index.Freshness `json:"freshness"`

	// anchorTime, unless zero, selects the page of the first item that is not older.
	anchorTime time.Time
	itemCount  int
	// columns names the cells of the current database result.
	columns *timelineItem
	// lastItemCount and lastSize measure the last page.
	lastItemCount, lastSize int
}

func (s *server) getSession(request *http.Request) (any, error) {
	query := request.URL.Query()
	number, err := strconv.ParseUint(cmp.Or(query.Get("page"), "1"), 10, 31)
	if err != nil || number == 0 {
		return nil, requestError{fmt.Errorf("page is %.80q, expected a positive number", query.Get("page"))}
	}
	page := timelinePage{Page: int(number), PageCount: 1, Items: []timelineItem{}, Landmarks: []timelineItem{}, Freshness: s.Index.GetFreshness()}
	if query.Has("at") {
		page.Page = math.MaxInt
		if err := page.anchorTime.UnmarshalText([]byte(query.Get("at"))); err != nil {
			return nil, requestError{fmt.Errorf("at is %.80q, expected an RFC 3339 time", query.Get("at"))}
		}
	}
	summary, err := s.Index.FindSession(request.Context(), request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	if page.Pivots, err = s.Index.ListPivots(request.Context(), summary.ID); err != nil {
		return nil, err
	}
	for position, pivot := range page.Pivots {
		page.Pivots[position].Value, page.Pivots[position].Label = sanitize.Escape(pivot.Value), sanitize.Escape(pivot.Label)
	}
	session := s.OpenSession(summary)
	session.IsAbridged = !query.Has("full")
	err = session.ReadTimeline(request.Context(), page.addItem)
	if errors.Is(err, reader.ErrIncomplete) {
		page.Warning, err = err.Error(), nil
	}
	page.Summary, page.Page = escapeSummary(summary), min(page.Page, page.PageCount)
	return page, err
}

func (p *timelinePage) addItem(item view.Item) error {
	if p.lastItemCount == pageItemCount || p.lastSize >= pageSize {
		p.PageCount, p.lastItemCount, p.lastSize = p.PageCount+1, 0, 0
		if p.PageCount <= p.Page {
			p.Items = p.Items[:0]
		}
	}
	switch {
	case item.Kind == dissect.KindColumns:
		p.columns = new(p.escapeItem(item))
	case item.Kind == dissect.KindInput:
		p.columns = nil
	case len(p.Items) == 0 && item.Cells != nil && p.columns != nil:
		p.Items = append(p.Items, *p.columns)
	}
	if !p.anchorTime.IsZero() && !item.Time.Before(p.anchorTime) {
		p.Page = min(p.Page, p.PageCount)
	}
	if p.PageCount <= p.Page {
		p.Items = append(p.Items, p.escapeItem(item))
	}
	isHandoff := item.Kind == event.Commit{}.EventName() && strings.HasPrefix(item.Text, event.CauseHandoff)
	isAbort := item.Kind == event.HandoffAbort{}.EventName()
	if last := len(p.Landmarks) - 1; isAbort && last >= maxLandmarkCount && p.Landmarks[last].Kind == item.Kind {
		p.Landmarks = p.Landmarks[:last] // The page of aborts links to the last one.
	}
	if isHandoff || isAbort || slices.Contains(landmarkKinds, item.Kind) && len(p.Landmarks) < maxLandmarkCount {
		p.Landmarks = append(p.Landmarks, p.escapeItem(item))
	}
	p.itemCount, p.lastItemCount, p.lastSize = p.itemCount+1, p.lastItemCount+1, p.lastSize+len(item.Text)+len(item.Diff)
	return nil
}

func (p *timelinePage) escapeItem(item view.Item) timelineItem {
	item.Text, item.Diff, item.Login = item.EscapeText(), sanitize.EscapeLines(item.Diff), nil
	item.Cells = slices.Clone(item.Cells)
	for cellIndex, cell := range item.Cells {
		if cell != nil {
			item.Cells[cellIndex] = new(sanitize.Escape(*cell))
		}
	}
	var file *timelineFile
	if item.File != nil {
		file = &timelineFile{Number: &item.File.Number, SHA256: item.File.SHA256}
	} else if item.WrittenHash != "" {
		file = &timelineFile{SHA256: sanitize.Escape(item.WrittenHash)}
	}
	return timelineItem{Item: item, File: file, Mark: item.GetMark(), Index: p.itemCount, Page: p.PageCount}
}
