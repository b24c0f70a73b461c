package console

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"decoysplice/internal/analysis/export"
	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/capture/reader"
)

const (
	searchPageSize = 100
	rankingSize    = 10
	// These limits keep a large session from exhausting the console or the browser.
	maxItemCount    = 10_000
	maxTimelineSize = 4 << 20
	maxExportSize   = 64 << 20
)

var (
	errTimelineTooLong = errors.New("the rest is too long for the console; `decoysplice sessions show` prints it")
	errExportTooLarge  = fmt.Errorf("the export exceeds %d MiB; `decoysplice export` has no limit", maxExportSize>>20)
)

// newAPI returns the calls of the page. Their JSON is for display: attackers'
// text in it has been through package inert.
func (s *server) newAPI() *http.ServeMux {
	mux := http.NewServeMux()
	for pattern, handler := range map[string]func(*http.Request) (any, error){
		"GET /api/v1/overview":                s.getOverview,
		"GET /api/v1/aborts":                  s.groupAborts,
		"GET /api/v1/top/{field}":             s.rankValues,
		"GET /api/v1/sessions":                s.searchSessions,
		"GET /api/v1/sessions/{id}":           s.getSession,
		"POST /api/v1/sessions/{id}/escalate": s.escalateSession,
	} {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			result, err := handler(request)
			if err != nil {
				writeError(response, err)
				return
			}
			response.Header().Set("Content-Type", "application/json")
			_ = sanitize.WriteJSON(response, result) // It fails only if the client has left.
		})
	}
	mux.HandleFunc("GET /api/v1/sessions/{id}/export/{format}", func(response http.ResponseWriter, request *http.Request) {
		var output limitedBuffer
		if err := s.exportSession(&output, request); err != nil {
			writeError(response, err)
			return
		}
		response.Header().Set("Content-Type", "application/octet-stream")
		_, _ = output.data.WriteTo(response)
	})
	return mux
}

func parsePeriod(request *http.Request) (time.Duration, error) {
	text := cmp.Or(request.URL.Query().Get("period"), "5m")
	period, err := time.ParseDuration(text)
	if err != nil || period < time.Minute || period > maxPeriod {
		return 0, requestError{fmt.Errorf("period is %.80q, expected a duration from 1m to %s", text, maxPeriod)}
	}
	return period, nil
}

func (s *server) getOverview(request *http.Request) (any, error) {
	period, err := parsePeriod(request)
	if err != nil {
		return nil, err
	}
	statistics, err := s.Index.GetStatistics(request.Context(), time.Now(), period)
	return map[string]any{"statistics": statistics, "health": s.health.addToStatistics(statistics), "freshness": s.Index.GetFreshness()}, err
}

func (s *server) groupAborts(request *http.Request) (any, error) {
	period, err := parsePeriod(request)
	if err != nil {
		return nil, err
	}
	groups, err := s.Index.GroupAborts(request.Context(), time.Now().Add(-period))
	for groupIndex := range groups {
		group := &groups[groupIndex]
		group.Program, group.Command, group.Diff = sanitize.Escape(group.Program), sanitize.EscapeLines(group.Command), sanitize.EscapeLines(group.Diff)
	}
	return groups, err
}

func escapeSummary(summary index.Summary) index.Summary {
	summary.User, summary.FirstCommand = sanitize.Escape(summary.User), sanitize.Escape(summary.FirstCommand)
	return summary
}

func parseFilter(request *http.Request) (index.Filter, error) {
	values := make(map[string]string)
	for name, repeated := range request.URL.Query() {
		values[name] = repeated[0]
	}
	return index.ParseFilter(values)
}

func (s *server) rankValues(request *http.Request) (any, error) {
	filter, err := parseFilter(request)
	if err = cmp.Or(err, index.CheckRankedField(request.PathValue("field"))); err != nil {
		return nil, requestError{err}
	}
	ranking, err := s.Index.RankValues(request.Context(), filter, request.PathValue("field"), rankingSize)
	values := []map[string]any{}
	for _, ranked := range ranking.Values {
		escaped := sanitize.Escape(ranked.Value)
		values = append(values, map[string]any{"value": escaped, "session_count": ranked.SessionCount, "is_searchable": escaped == ranked.Value && !ranked.IsDigest})
	}
	return map[string]any{"session_count": ranking.SessionCount, "values": values}, err
}

func (s *server) searchSessions(request *http.Request) (any, error) {
	page := index.Page{Limit: searchPageSize, NewestFirst: true}
	filter, err := parseFilter(request)
	if after := request.URL.Query().Get("after"); err == nil && after != "" {
		err = page.After.UnmarshalText([]byte(after))
	}
	if err != nil {
		return nil, requestError{err}
	}
	sessions, err := s.Index.Search(request.Context(), filter, page)
	for sessionIndex, summary := range sessions {
		sessions[sessionIndex] = escapeSummary(summary)
	}
	return map[string]any{"sessions": sessions, "has_more": len(sessions) == page.Limit, "freshness": s.Index.GetFreshness()}, err
}

func (s *server) getSession(request *http.Request) (any, error) {
	summary, err := s.Index.FindSession(request.Context(), request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	items, size, warning := []view.Item{}, 0, ""
	err = s.OpenSession(summary).ReadTimeline(request.Context(), func(item view.Item) error {
		if len(items) == maxItemCount || size >= maxTimelineSize {
			return errTimelineTooLong
		}
		item.Text, item.Diff = sanitize.EscapeLines(item.Text), sanitize.EscapeLines(item.Diff)
		if item.File != nil {
			item.File.Name = sanitize.Escape(item.File.Name)
		}
		items, size = append(items, item), size+len(item.Text)+len(item.Diff)
		return nil
	})
	if errors.Is(err, errTimelineTooLong) || errors.Is(err, reader.ErrIncomplete) {
		warning, err = err.Error(), nil
	}
	return map[string]any{"summary": escapeSummary(summary), "items": items, "warning": warning}, err
}

func (s *server) escalateSession(request *http.Request) (any, error) {
	summary, err := s.Index.FindSession(request.Context(), request.PathValue("id"))
	if err == nil {
		summary, err = s.EscalateSession(request.Context(), summary)
	}
	return escapeSummary(summary), err
}

func (s *server) exportSession(output *limitedBuffer, request *http.Request) error {
	summary, err := s.Index.FindSession(request.Context(), request.PathValue("id"))
	if err != nil {
		return err
	}
	switch format := request.PathValue("format"); format {
	case "cast":
		return export.WriteAsciicast(request.Context(), output, s.OpenSession(summary))
	case "pcapng":
		packets, err := export.NewPacketWriter(output)
		if err != nil {
			return err
		}
		return cmp.Or(packets.WriteSession(request.Context(), s.OpenSession(summary)), packets.Flush())
	default:
		return requestError{fmt.Errorf("format is %.80q, expected cast or pcapng", format)}
	}
}

// limitedBuffer holds an export until it is complete, so that an error is never
// mistaken for the end of a file.
type limitedBuffer struct{ data bytes.Buffer }

func (b *limitedBuffer) Write(data []byte) (int, error) {
	if b.data.Len()+len(data) > maxExportSize {
		return 0, errExportTooLarge
	}
	return b.data.Write(data)
}
