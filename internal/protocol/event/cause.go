package event

import "cmp"

// Cause names the input that has led to a report.
type Cause struct {
	// Leg is the protocol.Binding.Leg of the connection that was sent the input.
	Leg int `json:"leg"`
	// Input counts that connection's protocol.Submit inputs, from 1. It is 0 for the login, and if the input is unknown.
	Input int `json:"input,omitempty"`
}

// Leg identifies one of a session's connections to a decoy.
type Leg struct {
	Decoy  string `json:"decoy"`
	Number int    `json:"number"`
}

// IsFirst reports whether the leg is the session's first, which is a primary from its
// start. A report without a Cause, as release 8d213c5 wrote them, counts as one of that leg.
func (l Leg) IsFirst() bool { return l.Number == 0 }

// Compare orders legs by their numbers.
func (l Leg) Compare(other Leg) int {
	return cmp.Or(cmp.Compare(l.Number, other.Number), cmp.Compare(l.Decoy, other.Decoy))
}

// FindReportingLeg returns the leg of an Activity or an Egress, and otherwise the zero value.
func FindReportingLeg(details Event) Leg {
	switch details := details.(type) {
	case Activity:
		return Leg{Decoy: details.GetOrigin().Decoy, Number: details.GetOrigin().Cause.Leg}
	case Egress:
		if details.SessionID != "" {
			return Leg{Decoy: details.Decoy, Number: details.Cause.Leg}
		}
	}
	return Leg{}
}

// FindPromotedLeg returns the leg on a full machine that details makes the primary, or the visit's slot.
func FindPromotedLeg(details Event) (_ Leg, isPromotion bool) {
	const fullTier = "full"
	switch details := details.(type) {
	case Attach:
		return Leg{Decoy: details.Decoy, Number: details.Leg}, details.Tier == fullTier
	case Commit:
		return Leg{Decoy: details.Decoy, Number: details.Leg}, details.Tier == fullTier
	case Restore:
		return Leg{Decoy: details.Decoy, Number: details.Leg}, true
	}
	return Leg{}, false
}
