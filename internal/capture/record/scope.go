package record

import "slices"

// Scope is a set of sessions. Its zero value holds all of them.
type Scope struct {
	// Members are at least Start, and below End unless it is zero.
	Start SessionID `json:"start,omitzero"`
	End   SessionID `json:"end,omitzero"`
	// Members, unless empty, lists them in ascending order.
	Members []SessionID `json:"members,omitempty"`
}

// IsZero reports whether s is the zero value.
func (s Scope) IsZero() bool {
	return s.Start == SessionID{} && s.End == SessionID{} && len(s.Members) == 0
}

// Contains reports whether id is a member.
func (s Scope) Contains(id SessionID) bool { return s.OverlapsRange(id, id) }

// OverlapsRange is false only if no session from first to last is a member.
func (s Scope) OverlapsRange(first, last SessionID) bool {
	if last.Compare(s.Start) < 0 || s.End != (SessionID{}) && first.Compare(s.End) >= 0 {
		return false
	}
	index, _ := slices.BinarySearchFunc(s.Members, first, SessionID.Compare)
	return len(s.Members) == 0 || index < len(s.Members) && s.Members[index].Compare(last) <= 0
}
