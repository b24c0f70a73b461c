package visit

// Pin names the third-party cheap decoy of a visit, which reports no deltas and so keeps its writes itself.
type Pin struct {
	Decoy string `json:"decoy,omitempty"`
	// Writer is the session that may have written there, or severalWriters.
	Writer string `json:"writer,omitempty"`
}

// HasWriter reports whether the pin covers writes of sessionID.
func (p Pin) HasWriter(sessionID string) bool {
	return p.Writer == sessionID || p.Writer == severalWriters
}

// HasOtherWriter reports whether a session other than sessionID may have written.
func (p Pin) HasOtherWriter(sessionID string) bool { return p.Writer != "" && p.Writer != sessionID }

// PinDecoy sends the visit's connections to decoyName, unless it has a slot or another
// decoy has another session's writes. isWriter is set if decoyName has writes of this one.
func (m *Member) PinDecoy(decoyName string, isWriter bool) {
	m.propose(func(state *State) {
		switch pin, sessionID := &state.Pin, m.session.SessionID; {
		case !state.isLogOpen():
		case !pin.HasOtherWriter(sessionID):
			if pin.Decoy = decoyName; isWriter {
				pin.Writer = sessionID
			}
		case isWriter && pin.Decoy == decoyName:
			pin.Writer = severalWriters
		}
	})
}
