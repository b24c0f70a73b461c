package control

import (
	"cmp"
	"crypto/rand"
	"fmt"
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
	// ExpiryTime is constant, because it also identifies the change.
	ExpiryTime time.Time `json:"expiry_time"`
	// Extension is how far return_ttl has since exceeded its value at the change.
	Extension time.Duration `json:"extension,omitempty"`
	// HighestReturnTTL is the value that Extension covers. It is zero until return_ttl changes.
	HighestReturnTTL time.Duration `json:"highest_return_ttl,omitempty"`
}

// IsExpired reports whether the owners have at most files of visits left.
func (f FormerOwners) IsExpired(now time.Time) bool { return now.After(f.ExpiryTime.Add(f.Extension)) }

// GetChangeID identifies the change that has replaced the owners.
func (f FormerOwners) GetChangeID() int64 { return f.ExpiryTime.UnixNano() }

// GetOwnersEpoch returns the epoch of a node that has applied s.
func (s Settings) GetOwnersEpoch() config.OwnersEpoch {
	epoch := config.OwnersEpoch{SettingsVersion: s.Version}
	if len(s.FormerOwners) > 0 {
		epoch.ChangeID = s.FormerOwners[len(s.FormerOwners)-1].GetChangeID()
	}
	return epoch
}

// ListFormerOwners returns the owners that may still have visits at now.
func (s Settings) ListFormerOwners(now time.Time) (listed []FormerOwners) {
	for _, former := range s.FormerOwners {
		if !former.IsExpired(now) {
			listed = append(listed, former)
		}
	}
	return listed
}

// UpgradeOwnerRule returns the successor of s, whose parsed inventory is deployment, in which the owners
// of the earlier rule are former ones. isNeeded is false if the rules select the same owners.
func (s Settings) UpgradeOwnerRule(deployment *config.Deployment, now time.Time) (next Settings, isNeeded bool, err error) {
	upgraded := *deployment
	if upgraded.UsesEarlierOwnerRule = false; !s.usesEarlierOwnerRule() || upgraded.ListVisitOwners().IsEqual(deployment.ListVisitOwners()) {
		return s, false, nil
	}
	next, err = Change{}.BuildSettings(s, deployment, now)
	next.History = s.getHistory().addRevisions(Revision{Version: next.Version, Lineage: Lineage{ID: rand.Text()}})
	return next, true, err
}

// validateOwnerChange keeps a change from removing all owners that may have recorded a visit's
// writes, after which the visit would start over on an empty machine, or both machines that have one of its files.
func (s Settings) validateOwnerChange(previous, next *config.Deployment, unusedNames []string, now time.Time) error {
	if previous.ReturnTTL == 0 || next.ReturnTTL == 0 {
		return nil
	}
	isListedIn := func(deployment *config.Deployment) func(string) bool {
		roles := deployment.ListCertificateRoles()
		return func(name string) bool { return roles[name] != "" }
	}
	groups := previous.ListVisitOwners().ListUsedGroups()
	for _, former := range s.ListFormerOwners(now.Add(formerOwnersMargin)) {
		groups = append(groups, former.ListUsedGroups()...)
	}
	for _, owners := range groups {
		removed := slices.DeleteFunc(owners.ListNames(), isListedIn(next))
		removed = slices.DeleteFunc(removed, func(name string) bool { return slices.Contains(unusedNames, name) })
		// A visit has one owner among the agents of a machine, and never both copies of a file on one machine.
		visitOwners, machines := map[string]bool{}, map[string]bool{}
		for _, name := range removed {
			node, _ := previous.FindNode(name)
			visitOwners[owners.GetMachine(name)], machines[cmp.Or(node.Machine, owners.GetMachine(name))] = true, true
		}
		if limit := owners.CountVisitOwners() / 2; (len(visitOwners) > limit || len(machines) > 1) && slices.ContainsFunc(removed, isListedIn(previous)) {
			return fmt.Errorf("the owners of visits %q would be removed within return_ttl (%s), and may have the last copy of a write: add their successors, and remove one per return_ttl, or set return_ttl to 0s, which ends all visits",
				removed, previous.ReturnTTL)
		}
	}
	return nil
}

func (s Settings) extendFormerOwners(previous, next *config.Deployment, now time.Time) []FormerOwners {
	extended := slices.DeleteFunc(slices.Clone(s.FormerOwners), func(former FormerOwners) bool {
		return former.IsExpired(now.Add(-config.VisitOutageLimit)) && former.GetChangeID() != s.GetOwnersEpoch().ChangeID
	})
	for index, former := range extended {
		if next.ReturnTTL != previous.ReturnTTL && !former.IsExpired(now.Add(formerOwnersMargin)) {
			coveredTTL := max(former.HighestReturnTTL, previous.ReturnTTL)
			extended[index].Extension += max(next.ReturnTTL-coveredTTL, 0)
			extended[index].HighestReturnTTL = max(coveredTTL, next.ReturnTTL)
		}
	}
	if owners := previous.ListVisitOwners(); previous.ReturnTTL > 0 && !owners.IsEqual(next.ListVisitOwners()) {
		extended = append(extended, FormerOwners{VisitOwners: owners, ExpiryTime: now.Add(previous.ReturnTTL + formerOwnersMargin).UTC()})
	}
	return extended
}
