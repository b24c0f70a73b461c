package event

// RuleMatch records a session's first match of a rule that has not escalated it.
type RuleMatch struct {
	Rule    string      `json:"rule"`
	Outcome RuleOutcome `json:"outcome"`
	Command string      `json:"command"`
}

// RuleOutcome says what a match has led to.
type RuleOutcome string

// Values of RuleOutcome.
const (
	RuleTagged  RuleOutcome = "tagged"
	RuleAlerted RuleOutcome = "alerted"
	// RuleLimited means that the rule's rate has prevented its escalation or its alert.
	RuleLimited RuleOutcome = "limited"
)

// EventName implements Event.
func (RuleMatch) EventName() string { return "rule_match" }
