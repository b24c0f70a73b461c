package session

import (
	"fmt"
	"slices"
)

// legRole is the purpose of a leg. It changes only through setRole.
type legRole uint8

const (
	// rolePrimary answers the attacker.
	rolePrimary legRole = iota
	// roleVoter follows a cheap primary, to answer risky inputs too.
	roleVoter
	// roleReserved is a full machine that has no reason to start its replay yet.
	roleReserved
	// roleTarget is a full machine that follows a cheap primary, for a handoff.
	roleTarget
	// roleReplacement replays the transcript in the tier of a failed primary.
	roleReplacement
	// roleRetired is a former primary whose successor's commit is not yet durable.
	roleRetired
	roleClosed
)

var roleTransitions = [...][]legRole{
	rolePrimary:     {roleVoter, roleRetired, roleClosed},
	roleVoter:       {rolePrimary, roleReplacement, roleRetired, roleClosed},
	roleReserved:    {roleTarget, roleClosed},
	roleTarget:      {rolePrimary, roleClosed},
	roleReplacement: {rolePrimary, roleVoter, roleRetired, roleClosed},
	roleRetired:     {roleClosed},
	roleClosed:      nil,
}

func (r legRole) String() string {
	return [...]string{"primary", "voter", "reserved", "target", "replacement", "retired", "closed"}[r]
}

func (l *leg) setRole(role legRole) {
	if !slices.Contains(roleTransitions[l.role], role) {
		panic(fmt.Sprintf("leg %d has the role %s and cannot become %s", l.id, l.role, role))
	}
	l.role = role
}

func (l *leg) isFollower() bool { return l.role > rolePrimary && l.role < roleRetired }
func (l *leg) isVoter() bool    { return l.role == roleVoter }

// leaseState says whether the agent may evict a leg in favour of an escalated session.
type leaseState uint8

const (
	leaseClaimed leaseState = iota
	leaseSpeculative
	// leaseClaiming can still be evicted: the agent has not acknowledged the claim.
	leaseClaiming
)

// handoffPhase is the state of the move to a full machine. It changes only through setPhase.
type handoffPhase uint8

const (
	// phaseNone precedes the first escalation.
	phaseNone handoffPhase = iota
	// phaseHoldingTrigger holds all input, and a reply that was the trigger, for the hold timeout.
	phaseHoldingTrigger
	// phaseHoldingFailure holds all input and an Unsupported reply, for Options.UnsupportedTimeout.
	phaseHoldingFailure
	// phaseLate follows an abort. The primary answers, and a target may still catch up.
	phaseLate
	// phaseFailed is final: no full machine can reproduce the session.
	phaseFailed
	// phaseCommitted is final: the primary is a full machine.
	phaseCommitted
)

var phaseTransitions = [...][]handoffPhase{
	phaseNone:           {phaseHoldingTrigger, phaseHoldingFailure},
	phaseHoldingTrigger: {phaseHoldingFailure, phaseLate, phaseCommitted},
	phaseHoldingFailure: {phaseLate, phaseCommitted},
	phaseLate:           {phaseHoldingTrigger, phaseHoldingFailure, phaseFailed, phaseCommitted},
	phaseFailed:         nil,
	phaseCommitted:      nil,
}

func (p handoffPhase) String() string {
	return [...]string{"none", "holding a trigger", "holding a failure", "late", "failed", "committed"}[p]
}

func (p handoffPhase) isHolding() bool { return p == phaseHoldingTrigger || p == phaseHoldingFailure }

// isPending reports whether the session has escalated and can still be handed off.
func (p handoffPhase) isPending() bool { return p.isHolding() || p == phaseLate }

func (h *handoffState) setPhase(phase handoffPhase) {
	if !slices.Contains(phaseTransitions[h.phase], phase) {
		panic(fmt.Sprintf("the handoff phase %q cannot follow %q", phase, h.phase))
	}
	h.phase, h.changed = phase, true
}
