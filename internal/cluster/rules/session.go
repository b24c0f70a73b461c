package rules

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/protocol/event"
)

// maxLoggedCommandSize bounds the text that an event.RuleMatch repeats.
const maxLoggedCommandSize = 8192

// Command is a command with all that a rule can depend on.
type Command struct {
	Text              string
	Protocol, Persona string
	Source            netip.Addr
	Time              time.Time
	// Limiter is that of the session's proxy.
	Limiter *Limiter
}

// Session applies rules to the commands of one session, on a proxy or in a backtest.
// Its zero value is a new session. It is safe for concurrent use.
type Session struct {
	mutex sync.Mutex
	SessionState
}

// SessionState is what a Session takes to another proxy.
type SessionState struct {
	// admissions says for each rule that has matched whether its rate has admitted the session.
	admissions              map[string]bool
	isLimited, isSuppressed bool
}

// CopyState returns the state for a Session on another proxy.
func (s *Session) CopyState() SessionState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return SessionState{admissions: maps.Clone(s.admissions), isLimited: s.isLimited, isSuppressed: s.isSuppressed}
}

// FindTrigger applies the first escalating rule that command matches. If that rule's rate refuses
// the session, no later rule applies, and the first refusal is returned as a match.
func (s *Session) FindTrigger(set *Set, command Command) (*Trigger, []event.RuleMatch) {
	candidates := set.file.Escalate[command.Protocol]
	index := slices.IndexFunc(candidates, func(r rule) bool { return r.Action == ActionEscalate && r.appliesTo(command) })
	if index < 0 {
		return nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAdmitted, isFirst := s.admit(&candidates[index], command)
	if isAdmitted {
		return set.newTrigger(candidates[index]), nil
	}
	if s.isLimited = true; !isFirst {
		return nil, nil
	}
	return nil, []event.RuleMatch{newMatch(&candidates[index], event.RuleLimited, command)}
}

// FindTags returns a match for each tagging or alerting rule that the session matches for the first time.
func (s *Session) FindTags(set *Set, command Command) (matches []event.RuleMatch) {
	candidates := set.file.Escalate[command.Protocol]
	for index := range candidates {
		r := &candidates[index]
		if r.Action == ActionEscalate || !r.appliesTo(command) {
			continue
		}
		s.mutex.Lock()
		isAdmitted, isFirst := s.admit(r, command)
		s.mutex.Unlock()
		switch {
		case !isFirst:
		case !isAdmitted:
			matches = append(matches, newMatch(r, event.RuleLimited, command))
		case r.Action == ActionAlert:
			matches = append(matches, newMatch(r, event.RuleAlerted, command))
		default:
			matches = append(matches, newMatch(r, event.RuleTagged, command))
		}
	}
	return matches
}

// GetUnsupportedTrigger is that of set, but nil once a rate has refused the session's escalation.
// A limited download would otherwise escalate as input that the emulator cannot answer.
func (s *Session) GetUnsupportedTrigger(set *Set) *Trigger {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isLimited {
		return nil
	}
	return set.GetUnsupportedTrigger()
}

// FindUnsupportedTrigger is GetUnsupportedTrigger for cause. If set has none, it returns a match for the session's first call.
func (s *Session) FindUnsupportedTrigger(set *Set, cause string) (*Trigger, []event.RuleMatch) {
	if trigger := s.GetUnsupportedTrigger(set); trigger != nil {
		return &Trigger{Rule: cause, HoldTimeout: trigger.HoldTimeout}, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if set.GetUnsupportedTrigger() != nil || s.isSuppressed {
		return nil, nil
	}
	s.isSuppressed = true
	return nil, []event.RuleMatch{{Rule: cause, Outcome: event.RuleSuppressed}}
}

// admit counts the session once for each rule.
func (s *Session) admit(r *rule, command Command) (isAdmitted, isFirst bool) {
	key := string(r.Action) + " " + r.Name
	if isAdmitted, isKnown := s.admissions[key]; isKnown {
		return isAdmitted, false
	}
	if s.admissions == nil {
		s.admissions = map[string]bool{}
	}
	s.admissions[key] = r.Rate == nil && r.SourceRate == nil || command.Limiter.admit(r, command)
	return s.admissions[key], true
}

func newMatch(r *rule, outcome event.RuleOutcome, command Command) event.RuleMatch {
	return event.RuleMatch{
		Rule: r.Name, Outcome: outcome, Command: command.Text[:min(len(command.Text), maxLoggedCommandSize)], IsTruncated: len(command.Text) > maxLoggedCommandSize,
	}
}
