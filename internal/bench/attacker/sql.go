package attacker

import (
	"context"
	"slices"
	"strings"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// sqlDriver adapts a database's client library. The connection's deadline bounds
// every call.
type sqlDriver interface {
	readGreeting() (string, error)
	logIn(service history.Service, password string) (isAccepted bool, err error)
	runQuery(query string) (sqlResult, error)
	close()
}

// sqlResult is the reply to a query. A NULL cell is empty.
type sqlResult struct {
	noticeTexts []string
	columns     string
	rows        [][]string
	errorCode   string
	errorTexts  []string
}

// formatText returns the reply text that expect patterns see.
func (r sqlResult) formatText() string {
	switch {
	case r.errorCode != "":
		return "ERROR " + r.errorCode
	case len(r.rows) == 0:
		return "OK"
	}
	lines := make([]string, len(r.rows))
	for index, row := range r.rows {
		lines[index] = strings.Join(row, "\t")
	}
	return strings.Join(lines, "\n")
}

// formatOutput returns the value of history.Exchange.Output.
func (r sqlResult) formatOutput() string {
	values := slices.Concat(r.noticeTexts, slices.Concat(r.rows...), r.errorTexts)
	return strings.Join(slices.DeleteFunc(values, func(value string) bool { return value == "" }), "\n")
}

type sqlClient struct {
	*session
	sqlDriver
	isLoggedIn bool
}

func (c *sqlClient) runAction(_ context.Context, action workload.Action, query string) (string, error) {
	if (action.Step.Login != "") == c.isLoggedIn {
		return "", newFlagError(history.CauseGenerator, "step %d: queries need exactly one earlier valid login", action.Step.Index+1)
	}
	if action.Step.Login != "" {
		if _, err := c.runExchange(history.KindLogin, "", func() (_ string, err error) {
			c.isLoggedIn, err = c.logIn(c.service, c.choosePassword())
			return "", err
		}); err != nil {
			return "", err
		}
		c.isCloseExpected = !c.isLoggedIn
		return "", c.checkLogin(c.isLoggedIn)
	}
	var result sqlResult
	_, err := c.runExchange(history.KindCommand, query, func() (_ string, err error) {
		result, err = c.runQuery(query)
		return result.formatOutput(), err
	})
	c.connection.Exchanges[len(c.connection.Exchanges)-1].Columns = result.columns
	return result.formatText(), err
}
