// Package rules decides which commands escalate a session, which are voted on,
// and which replies give a decoy away.
package rules

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Set is a compiled rules file. It is immutable.
type Set struct{ file file }

// Trigger is a reason to hand a session off.
type Trigger struct {
	Rule string
	// HoldTimeout bounds the wait for the full machine.
	HoldTimeout time.Duration
	// PrefersWholeVM asks for a virtual machine of its own in place of a slot.
	PrefersWholeVM bool
}

func (s *Set) newTrigger(r rule) *Trigger {
	return &Trigger{Rule: r.Name, HoldTimeout: time.Duration(cmp.Or(r.HoldTimeout, s.file.HoldTimeout)), PrefersWholeVM: r.WholeVM}
}

// GetUnsupportedTrigger returns the trigger for an input that the cheap decoy
// cannot answer as the full machine would, or nil if that does not escalate.
func (s *Set) GetUnsupportedTrigger() *Trigger {
	if !s.file.EscalateUnsupported {
		return nil
	}
	return s.newTrigger(rule{Name: CauseUnsupported})
}

// IsRisky reports whether command is voted on.
func (s *Set) IsRisky(protocolName, command string) bool {
	return slices.ContainsFunc(s.file.Risky[protocolName], func(r rule) bool { return r.matchesCommand(command) })
}

// HasRiskyRules reports whether any command of protocolName can be voted on.
func (s *Set) HasRiskyRules(protocolName string) bool { return len(s.file.Risky[protocolName]) > 0 }

// GetVoteTimeout returns the least time that a vote waits for a clean reply.
func (s *Set) GetVoteTimeout() time.Duration { return time.Duration(s.file.VoteDeadline) }

// ListProtocols returns the sorted protocol names that the rules mention.
func (s *Set) ListProtocols() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(s.file.Escalate)), maps.Keys(s.file.Risky))
	slices.Sort(names)
	return slices.Compact(names)
}
