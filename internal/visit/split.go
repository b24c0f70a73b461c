package visit

// MarkSplit precedes the Release of a member that stays on the cheap tier.
// isAnchor is set if its session could move only to a slot of its own.
func (m *Member) MarkSplit(isAnchor bool) {
	m.propose(func(state *State) {
		if state.IsSplit = true; isAnchor {
			state.Anchor = joinSessions(state.Anchor, m.session.SessionID)
		}
	})
}

// PreventReunion reports that a connection of a split visit might not reach the slot of any of them.
func (m *Member) PreventReunion() {
	m.propose(func(state *State) {
		if state.IsSplit {
			state.Anchor = severalWriters
		}
	})
}

// MayReunite reports whether all connections of a split visit are likely to follow sessionID into a slot.
func (s State) MayReunite(sessionID string) bool {
	return s.IsSplit && s.isLogOpen() && (s.Anchor == "" || s.Anchor == sessionID)
}

// IsReunionPrevented reports whether Member.PreventReunion has taken effect.
func (s State) IsReunionPrevented() bool { return s.Anchor == severalWriters }

// EndSplit undoes MarkSplit. The caller has seen Status.IsAlone.
func (m *Member) EndSplit() {
	m.propose(func(state *State) {
		if !state.HasSlot() {
			state.IsSplit, state.Anchor, state.JointReplay = false, "", JointReplay{}
		}
	})
}
