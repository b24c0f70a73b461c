package console

import (
	"cmp"
	"io"
	"net/http"

	"decoysplice/internal/analysis/backtest"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/cluster/rules"
)

const maxRulesSize = 1 << 20

// backtestLine is one line of the answer. The last has Results or Failure.
type backtestLine struct {
	backtest.Progress
	Results []*backtest.Result `json:"results,omitzero"`
	Failure string             `json:"failure,omitempty"`
}

// runBacktest takes a rules file as the body, and answers with JSON lines that show its progress.
func (s *server) runBacktest(response http.ResponseWriter, request *http.Request) {
	data, readErr := io.ReadAll(http.MaxBytesReader(response, request.Body, maxRulesSize))
	set, err := rules.Parse("rules", data)
	if err == nil {
		err = set.CheckNames(s.Index.Protocols, s.Index.Personas)
	}
	_, filterErr := s.parseFilter(request)
	if err := cmp.Or(readErr, err, filterErr); err != nil {
		writeError(response, requestError{err})
		return
	}
	response.Header().Set("Content-Type", "application/x-ndjson")
	var line backtestLine
	writeLine := func() {
		// Both fail only if the client has left, which ends the request's context.
		_, _ = sanitize.WriteDisplayJSON(response, line), http.NewResponseController(response).Flush()
	}
	results, err := backtest.Run(request.Context(), backtest.Sources{Catalog: s.Index, OpenSession: s.OpenSession, Emulate: s.Emulate}, request.URL.Query(), set, func(progress backtest.Progress) {
		line.Progress = progress
		writeLine()
	})
	for _, result := range results {
		result.Name = sanitize.Escape(result.Name)
		for position := range result.Examples {
			result.Examples[position].Command = sanitize.Escape(result.Examples[position].Command)
		}
	}
	if line.Results = results; err != nil {
		line.Results, line.Failure = nil, sanitize.EscapeLines(err.Error())
	}
	writeLine()
}
