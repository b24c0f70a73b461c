package control

import (
	"slices"
	"time"

	"decoysplice/internal/cluster/config"
)

// formerOwnersMargin covers the distribution of a change, and the error of a proxy's clock.
const formerOwnersMargin = time.Hour

// FormerOwners tells a proxy that starts after a change of the agents where the
// visits from before that change are recorded.
type FormerOwners struct {
	config.VisitOwners
	ExpiryTime time.Time `json:"expiry_time"`
}

func (f FormerOwners) isExpired(now time.Time) bool { return now.After(f.ExpiryTime) }

// ListFormerOwners returns the owners that may still have visits at now.
func (s Settings) ListFormerOwners(now time.Time) (listed []config.VisitOwners) {
	for _, former := range s.FormerOwners {
		if !former.isExpired(now) {
			listed = append(listed, former.VisitOwners)
		}
	}
	return listed
}

func (s Settings) extendFormerOwners(previous, next *config.Deployment, now time.Time) []FormerOwners {
	extended := slices.DeleteFunc(slices.Clone(s.FormerOwners), func(former FormerOwners) bool { return former.isExpired(now) })
	if owners := previous.ListVisitOwners(); previous.ReturnTTL > 0 && !owners.IsEqual(next.ListVisitOwners()) {
		extended = append(extended, FormerOwners{VisitOwners: owners, ExpiryTime: now.Add(previous.ReturnTTL + formerOwnersMargin).UTC()})
	}
	return extended
}
