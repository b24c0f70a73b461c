package event

// RuleMatch records a session's first match of a rule that has not escalated it.
type RuleMatch struct {
	Rule    string      `json:"rule"`
	Outcome RuleOutcome `json:"outcome"`
	Command string      `json:"command"`
	// IsTruncated is true if Command has only the start of the text.
	IsTruncated bool `json:"truncated,omitempty"`
}

// RuleOutcome says what a match has led to.
type RuleOutcome string

// Values of RuleOutcome.
const (
	RuleTagged  RuleOutcome = "tagged"
	RuleAlerted RuleOutcome = "alerted"
	// RuleLimited means that the rule's rate has prevented its escalation or its alert.
	RuleLimited RuleOutcome = "limited"
	// RuleSuppressed means that escalate_unsupported is false. Rule is then the cause that would have escalated the session.
	RuleSuppressed RuleOutcome = "suppressed"
)

// EventName implements Event.
func (RuleMatch) EventName() string { return "rule_match" }
