package rules

import (
	"fmt"
	"slices"
	"strings"
)

// Action is what a match of a rule leads to.
type Action string

// Values of Action. ActionVote is that of the risky rules, and is never written in a file.
const (
	ActionEscalate Action = "escalate"
	ActionTag      Action = "tag"
	ActionAlert    Action = "alert"
	ActionVote     Action = "vote"
)

// Values of Trigger.Rule that no rule on commands has.
const (
	CauseUnsupported     = "unsupported input"
	CauseTypeAhead       = "type-ahead"
	CauseVisit           = "visit"
	CauseVisitQuota      = "visit quota"
	CauseTranscriptLimit = "transcript limit"
	CauseBackgroundJob   = "background job"
	// CauseManualPrefix precedes the name of an operator.
	CauseManualPrefix = "manual:"
)

// Identity names a rule on commands.
type Identity struct {
	Name     string `json:"rule"`
	Protocol string `json:"protocol"`
	Action   Action `json:"action"`
}

// IsUnsupportedCause reports whether the trigger with that name comes from GetUnsupportedTrigger.
func IsUnsupportedCause(name string) bool { return name == CauseUnsupported || name == CauseTypeAhead }

// IsCommandRule reports whether the trigger with that name comes from a rule on commands, of this or an earlier set.
func (s *Set) IsCommandRule(name string) bool {
	return !IsUnsupportedCause(name) && !strings.HasPrefix(name, CauseManualPrefix) &&
		!slices.Contains([]string{CauseVisit, CauseVisitQuota, CauseTranscriptLimit, CauseBackgroundJob}, name) &&
		!slices.ContainsFunc(s.file.Giveaway, func(r rule) bool { return r.Escalate && r.Name == name })
}

// ListRules returns the rules on commands, by protocol and then in the order of the file.
func (s *Set) ListRules() (identities []Identity) {
	for _, protocolName := range s.ListProtocols() {
		identities = append(identities, s.selectRules(protocolName, func(*rule) bool { return true })...)
	}
	return identities
}

// ListMatches returns all rules that command matches, regardless of their order and rates.
func (s *Set) ListMatches(command Command) []Identity {
	return s.selectRules(command.Protocol, func(r *rule) bool { return r.appliesTo(command) })
}

func (s *Set) selectRules(protocolName string, isSelected func(*rule) bool) (identities []Identity) {
	escalating, risky := s.file.Escalate[protocolName], s.file.Risky[protocolName]
	for index := range escalating {
		if r := &escalating[index]; isSelected(r) {
			identities = append(identities, Identity{Name: r.Name, Protocol: protocolName, Action: r.Action})
		}
	}
	for index := range risky {
		if r := &risky[index]; isSelected(r) {
			identities = append(identities, Identity{Name: r.Name, Protocol: protocolName, Action: ActionVote})
		}
	}
	return identities
}

// CheckNames returns an error if the rules name a protocol or a persona that is not listed, and so could never match.
func (s *Set) CheckNames(protocols, personas []string) error {
	for _, protocolName := range s.ListProtocols() {
		if !slices.Contains(protocols, protocolName) {
			return fmt.Errorf("unknown protocol %q, expected one of %q", protocolName, protocols)
		}
		for _, r := range s.file.Escalate[protocolName] {
			if index := slices.IndexFunc(r.Personas, func(name string) bool { return !slices.Contains(personas, name) }); index >= 0 {
				return fmt.Errorf("rule %q has the unknown persona %q, expected one of %q", r.Name, r.Personas[index], personas)
			}
		}
	}
	return nil
}
