package console

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/capture/reader"
)

const (
	searchPageSize = 100
	rankingSize    = 10
)

// newAPI returns the calls of the page. Their JSON is for display: attackers'
// text in it has been through package sanitize.
func (s *server) newAPI() *http.ServeMux {
	mux := http.NewServeMux()
	for pattern, handler := range map[string]func(*http.Request) (any, error){
		"GET /api/v1/overview":                s.getOverview,
		"GET /api/v1/health":                  func(*http.Request) (any, error) { return s.health.addToStatistics(index.Statistics{}), nil },
		"GET /api/v1/campaigns":               s.listCampaigns,
		"GET /api/v1/payloads":                s.listPayloads,
		"GET /api/v1/aborts":                  s.groupAborts,
		"GET /api/v1/top/{field}":             s.rankValues,
		"GET /api/v1/sessions":                s.searchSessions,
		"GET /api/v1/sessions/{id}":           s.getSession,
		"POST /api/v1/sessions/{id}/escalate": s.escalateSession,
	} {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			result, err := handler(request)
			if fields, isListing := result.(map[string]any); isListing && errors.Is(err, reader.ErrIncomplete) {
				fields["freshness"], err = index.Freshness{Failure: err.Error()}, nil
			}
			if err != nil {
				writeError(response, err)
				return
			}
			response.Header().Set("Content-Type", "application/json")
			_ = sanitize.WriteDisplayJSON(response, result) // It fails only if the client has left.
		})
	}
	mux.HandleFunc("GET /api/v1/sessions/{id}/export/{format}", s.serveExport)
	mux.HandleFunc("POST /api/v1/backtest", s.runBacktest)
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
	freshness := s.Index.GetFreshness()
	groups, err := s.Index.GroupAborts(request.Context(), time.Now().Add(-period))
	for groupIndex := range groups {
		group := &groups[groupIndex]
		group.Cause, group.Detail, group.Program = sanitize.Escape(group.Cause), sanitize.Escape(group.Detail), sanitize.Escape(group.Program)
		group.Command, group.Diff = sanitize.EscapeLines(group.Command), sanitize.EscapeLines(group.Diff)
	}
	return map[string]any{"groups": groups, "freshness": freshness}, err
}

func escapeSummary(summary index.Summary) index.Summary {
	summary.User, summary.FirstCommand = sanitize.Escape(summary.User), sanitize.Escape(summary.FirstCommand)
	summary.RejectedUser, summary.HASSH, summary.JA4 = sanitize.Escape(summary.RejectedUser), sanitize.Escape(summary.HASSH), sanitize.Escape(summary.JA4)
	return summary
}

// parseFilter also accepts the parameters ownNames, which it ignores.
func (s *server) parseFilter(request *http.Request, ownNames ...string) (index.Filter, error) {
	var names []string
	for _, criterion := range index.Criteria {
		names = append(names, criterion.Name)
	}
	for name := range request.URL.Query() {
		if name != "after" && !slices.Contains(ownNames, name) && !slices.Contains(names, name) {
			return index.Filter{}, fmt.Errorf("the filter is %.80q, expected one of %s", name, strings.Join(names, ", "))
		}
	}
	filter, err := index.ParseFilter(request.URL.Query())
	return filter, cmp.Or(err, s.Index.CheckProtocols(request.Context(), filter))
}

func (s *server) rankValues(request *http.Request) (any, error) {
	field, freshness := request.PathValue("field"), s.Index.GetFreshness()
	filter, err := s.parseFilter(request)
	if err := cmp.Or(err, index.CheckRankedField(field)); err != nil {
		return nil, requestError{err}
	}
	ranking, err := s.Index.RankValues(request.Context(), filter, field, rankingSize)
	values := []map[string]any{}
	if errors.Is(err, index.ErrNoGeography) {
		return map[string]any{"values": values, "hint": err.Error(), "freshness": freshness}, nil
	}
	for _, ranked := range ranking.Values {
		criterion, value := ranked.FormatCriterion(field)
		values = append(values, map[string]any{"criterion": criterion, "value": value, "label": sanitize.Escape(ranked.Label), "session_count": ranked.SessionCount})
	}
	return map[string]any{"session_count": ranking.SessionCount, "values": values, "freshness": freshness}, err
}

func (s *server) searchSessions(request *http.Request) (any, error) {
	page, freshness := index.Page{Limit: searchPageSize + 1, NewestFirst: true}, s.Index.GetFreshness()
	filter, err := s.parseFilter(request)
	if after := request.URL.Query().Get("after"); err == nil && after != "" {
		err = page.After.UnmarshalText([]byte(after))
	}
	if err != nil {
		return nil, requestError{err}
	}
	sessions, searchErr := s.Index.Search(request.Context(), filter, page)
	for sessionIndex, summary := range sessions {
		sessions[sessionIndex] = escapeSummary(summary)
	}
	totalCount, newerCount, err := s.Index.CountSessions(request.Context(), filter, page.After)
	return map[string]any{
		"sessions": sessions[:min(len(sessions), searchPageSize)], "has_more": len(sessions) > searchPageSize,
		"total_count": totalCount, "newer_count": newerCount, "freshness": freshness,
	}, cmp.Or(searchErr, err)
}

func (s *server) escalateSession(request *http.Request) (any, error) {
	summary, err := s.Index.FindSession(request.Context(), request.PathValue("id"))
	if err == nil {
		summary, err = s.EscalateSession(request.Context(), summary)
	}
	return escapeSummary(summary), err
}
