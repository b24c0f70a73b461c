package backtest

import (
	"slices"
	"time"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/shell/determinism"
)

// session replays one recorded session under the tested rules.
type session struct {
	*backtest
	summary  *index.Summary
	protocol string
	matcher  rules.Session
	hits     []*Result

	// commands holds those that prepareItem has been given.
	commands []*index.FeedItem
	// hasRecordedEscalation and startsOnFullMachine describe the log, and isEscalated the replay.
	hasRecordedEscalation, startsOnFullMachine, isEscalated bool
	// jobEndTime is when the last background job of commands ends.
	jobEndTime time.Time
	// isUndecided is true while the session lacks a verdict that it needs.
	isUndecided bool
	// causes maps an item to the recorded escalation that follows it whatever the rules on commands are.
	causes map[*index.FeedItem]string
}

// prepareItem counts the recorded escalation, and finds the position of each that no rule on commands has caused.
func (s *session) prepareItem(item *index.FeedItem) {
	switch details := item.Event.(type) {
	case nil:
		s.commands = append(s.commands, item)
		if duration := determinism.GetJobDuration(protocol.Message{Command: item.Command}); duration > 0 && s.protocol == shell.Protocol && item.Time.Add(duration).After(s.jobEndTime) {
			s.jobEndTime = item.Time.Add(duration)
		}
	case event.Close:
		// A session that has stayed on its emulator has recorded this cause itself.
		if s.hasRecordedEscalation && !s.startsOnFullMachine && item.Time.Before(s.jobEndTime) {
			s.addCause(item, rules.CauseBackgroundJob)
		}
	case event.RuleMatch:
		if details.Outcome == event.RuleSuppressed {
			s.addCause(item, details.Rule)
		}
	case event.Attach:
		s.startsOnFullMachine = details.Tier == string(protocol.Full)
	case event.HandoffBegin:
		if !s.hasRecordedEscalation {
			s.hasRecordedEscalation = true
			s.findNamed(s.protocol, details.Rule, rules.ActionEscalate).RecordedCount++
		}
		if s.set.IsCommandRule(details.Rule) {
			return
		}
		// Later lines of a script can be in the log before the reply that escalates.
		if position := slices.IndexFunc(s.commands, func(command *index.FeedItem) bool { return command.Command == details.Command }); position >= 0 {
			item = s.commands[position]
		}
		s.addCause(item, details.Rule)
	}
}

func (s *session) addCause(item *index.FeedItem, cause string) {
	if s.causes == nil {
		s.causes = map[*index.FeedItem]string{}
	}
	s.causes[item] = cause
}

func (s *session) applyItem(item *index.FeedItem) {
	if item.Command != "" {
		s.applyCommand(item)
	}
	if cause := s.causes[item]; cause != "" && (!rules.IsUnsupportedCause(cause) || s.matcher.GetUnsupportedTrigger(s.set) != nil) {
		s.escalate(cause)
	}
}

func (s *session) applyCommand(item *index.FeedItem) {
	if s.limiters[item.Proxy] == nil {
		s.limiters[item.Proxy] = &rules.Limiter{}
	}
	command := rules.Command{
		Text: item.Command, Protocol: s.protocol, Persona: item.Session.Persona, Source: item.Session.Source.Addr(), Time: item.Time, Limiter: s.limiters[item.Proxy],
	}
	s.countHits(item.SessionID, command)
	s.countMatches(s.matcher.FindTags(s.set, command), rules.ActionTag, rules.ActionAlert)
	if s.isEscalated || s.startsOnFullMachine {
		return
	}
	trigger, matches := s.matcher.FindTrigger(s.set, command)
	if s.countMatches(matches, rules.ActionEscalate); trigger != nil {
		s.escalate(trigger.Rule)
	}
}

func (s *session) escalate(name string) {
	if !s.isEscalated {
		s.isEscalated = true
		s.findNamed(s.protocol, name, rules.ActionEscalate).EscalationCount++
	}
}
