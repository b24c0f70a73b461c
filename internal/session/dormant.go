package session

import "decoysplice/internal/protocol"

// NewDormant returns a machine without a decoy, which can only move or close. The
// caller replaces it at the first input other than a half-close.
func NewDormant(options Options) *Machine {
	return &Machine{options: options, effects: options.Effects, policy: options.Policy, tier: protocol.Cheap, isDormant: true}
}

// IsDormant reports whether m is a result of NewDormant.
func (m *Machine) IsDormant() bool { return m.isDormant }

func (m *Machine) advanceDormant() {
	if m.inputs.size > 0 {
		m.beginClose("attacker closed")
	}
	if !m.finished {
		m.advanceClose()
	}
}
