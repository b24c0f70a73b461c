package visit

// Pin names the third-party cheap decoy of a visit, which reports no deltas and so keeps its writes itself.
type Pin struct {
	Decoy string `json:"decoy,omitempty"`
	// Writer is the session that may have written there, or severalWriters. The log then has transcripts instead of deltas.
	Writer string `json:"writer,omitempty"`
	// HasUnloggedWrites is set once those lack a write.
	HasUnloggedWrites bool `json:"unlogged,omitempty"`
}

// HasWriter reports whether the pin covers writes of sessionID.
func (p Pin) HasWriter(sessionID string) bool {
	return p.Writer == sessionID || p.Writer == severalWriters
}

// HasOtherWriter reports whether a session other than sessionID may have written.
func (p Pin) HasOtherWriter(sessionID string) bool { return p.Writer != "" && p.Writer != sessionID }

// PreventsHandoff reports whether a slot of sessionID could lack another session's write.
func (p Pin) PreventsHandoff(sessionID string) bool {
	return p.HasUnloggedWrites && p.HasOtherWriter(sessionID)
}

// PinDecoy sends the overlapping connections of a visit without such writes to decoyName.
func (m *Member) PinDecoy(decoyName string) {
	m.propose(func(state *State) {
		if state.Pin.Writer == "" {
			state.Pin.Decoy = decoyName
		}
	})
}

// PinWrites makes the session a writer on decoyName, unless the visit has a slot or another decoy has another session's writes.
func (m *Member) PinWrites(decoyName string, isLogged bool) {
	m.propose(func(state *State) {
		if pin := state.Pin; state.isLogOpen() && (pin.Decoy == decoyName || !pin.HasOtherWriter(m.session.SessionID)) {
			state.Pin = Pin{Decoy: decoyName, Writer: joinSessions(pin.Writer, m.session.SessionID), HasUnloggedWrites: pin.HasUnloggedWrites || !isLogged}
		}
	})
}

// joinSessions returns the one session that first and second name, "" for none, or severalWriters.
func joinSessions(first, second string) string {
	switch {
	case first == "" || first == second:
		return second
	case second == "":
		return first
	default:
		return severalWriters
	}
}
