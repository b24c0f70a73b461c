// Package backtest applies a rules file to recorded sessions, with the code that proxies use.
package backtest

import (
	"context"
	"net/url"
	"slices"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol/event"
)

const maxExampleCount, maxExampleSize = 3, 256

// ActionOther is that of a Result for escalations that no rule of the file describes:
// those of a removed rule, and those that no command triggers.
const ActionOther rules.Action = "other"

// Result describes one rule. All counts but HitCount are of sessions.
type Result struct {
	rules.Identity
	// HitCount is the number of commands that the rule matches, whether or not an earlier rule does.
	HitCount     int `json:"hit_count"`
	SessionCount int `json:"session_count"`
	// EscalationCount has the sessions that the rule would escalate first, and RecordedCount those that it did.
	EscalationCount  int `json:"escalation_count"`
	RecordedCount    int `json:"recorded_escalation_count"`
	EscalationChange int `json:"escalation_change"`
	// UndecidedCount has the further sessions that may escalate as unsupported input, since no emulator has replayed them.
	UndecidedCount int `json:"undecided_count,omitempty"`
	// TagCount has the sessions that the rule would tag or alert on, and LimitedCount those that its rate would refuse.
	TagCount     int       `json:"tag_count"`
	LimitedCount int       `json:"limited_count"`
	Examples     []Example `json:"examples"`
}

// Example is a rule's first hit in a session.
type Example struct {
	Session record.SessionID `json:"session"`
	Command string           `json:"command"`
}

// Progress counts sessions.
type Progress struct {
	DoneCount  int `json:"done_count"`
	TotalCount int `json:"total_count"`
}

type backtest struct {
	sources Sources
	set     *rules.Set
	results []*Result
	byRule  map[rules.Identity]*Result
	// limiters is keyed by the names of proxies.
	limiters map[string]*rules.Limiter
}

// Run returns the results of the rules of set in their order, followed by the other causes of escalations.
// criteria are those of index.ParseFilter. Sessions without commands are skipped.
func Run(ctx context.Context, sources Sources, criteria url.Values, set *rules.Set, reportProgress func(Progress)) ([]*Result, error) {
	criteria.Add("has-commands", "yes")
	filter, err := index.ParseFilter(criteria)
	var progress Progress
	if err == nil {
		progress.TotalCount, _, err = sources.Catalog.CountSessions(ctx, filter, record.SessionID{})
	}
	if err != nil {
		return nil, err
	}
	b := newBacktest(set)
	b.sources = sources
	reportProgress(progress)
	err = sources.Catalog.ReadHistories(ctx, filter, func(items []index.FeedItem, sessionCount int) error {
		if err := b.addSessions(ctx, items); err != nil {
			return err
		}
		progress.DoneCount += sessionCount
		progress.TotalCount = max(progress.TotalCount, progress.DoneCount)
		reportProgress(progress)
		return nil
	})
	for _, result := range b.results {
		result.EscalationChange = result.EscalationCount - result.RecordedCount
	}
	return b.results, err
}

func newBacktest(set *rules.Set) *backtest {
	b := &backtest{set: set, results: []*Result{}, byRule: map[rules.Identity]*Result{}, limiters: map[string]*rules.Limiter{}}
	for _, identity := range set.ListRules() {
		b.findResult(identity)
	}
	return b
}

func (b *backtest) findResult(identity rules.Identity) *Result {
	if b.byRule[identity] == nil {
		b.byRule[identity] = &Result{Identity: identity, Examples: []Example{}}
		b.results = append(b.results, b.byRule[identity])
	}
	return b.byRule[identity]
}

// findNamed returns the result of the rule with that name and one of actions, or else one with ActionOther.
func (b *backtest) findNamed(protocolName, name string, actions ...rules.Action) *Result {
	for _, action := range actions {
		if result := b.byRule[rules.Identity{Protocol: protocolName, Name: name, Action: action}]; result != nil {
			return result
		}
	}
	return b.findResult(rules.Identity{Protocol: protocolName, Name: name, Action: ActionOther})
}

// addSessions takes all items of some sessions, in the order of time.
func (b *backtest) addSessions(ctx context.Context, items []index.FeedItem) error {
	var undecided []*session
	sessions := map[record.SessionID]*session{}
	for position := range items {
		item := &items[position]
		if sessions[item.SessionID] == nil {
			sessions[item.SessionID] = &session{backtest: b, summary: item.Session, protocol: item.Session.GetMessageProtocol()}
		}
		current := sessions[item.SessionID]
		if !current.isUndecided && current.needsReplay(item) {
			current.isUndecided, undecided = true, append(undecided, current)
		}
		current.prepareItem(item)
	}
	err := b.replaySessions(ctx, undecided)
	for position := range items {
		sessions[items[position].SessionID].applyItem(&items[position])
	}
	for _, current := range undecided {
		if current.isUndecided && !current.isEscalated && current.matcher.GetUnsupportedTrigger(b.set) != nil {
			b.findNamed(current.protocol, rules.CauseUnsupported).UndecidedCount++
		}
	}
	return err
}

// countHits counts the rules that command matches.
func (s *session) countHits(id record.SessionID, command rules.Command) {
	for _, identity := range s.set.ListMatches(command) {
		result := s.findResult(identity)
		if result.HitCount++; slices.Contains(s.hits, result) {
			continue
		}
		s.hits = append(s.hits, result)
		example := Example{Session: id, Command: command.Text[:min(len(command.Text), maxExampleSize)]}
		isRepeated := slices.ContainsFunc(result.Examples, func(other Example) bool { return other.Command == example.Command })
		if result.SessionCount++; len(result.Examples) < maxExampleCount && !isRepeated {
			result.Examples = append(result.Examples, example)
		}
	}
}

func (s *session) countMatches(matches []event.RuleMatch, actions ...rules.Action) {
	for _, match := range matches {
		if result := s.findNamed(s.protocol, match.Rule, actions...); match.Outcome == event.RuleLimited {
			result.LimitedCount++
		} else {
			result.TagCount++
		}
	}
}
