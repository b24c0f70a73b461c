package session

// NewDormant returns a machine without a decoy, which can only move or close. The
// caller replaces it at the first input other than a half-close.
func NewDormant(options Options) *Machine {
	m := newMachine(options)
	m.isDormant = true
	return m
}

// IsDormant reports whether m is a result of NewDormant.
func (m *Machine) IsDormant() bool { return m.isDormant }

func (m *Machine) advanceDormant() {
	if m.inputs.size > 0 {
		m.closer.beginClose("attacker closed")
	}
	if !m.closer.finished {
		m.closer.advanceClose()
	}
}
