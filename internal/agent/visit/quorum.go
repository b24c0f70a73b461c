package visit

import "slices"

// ownerGroup holds the owners of one visit in one inventory, apart from those
// that the operator has since removed.
type ownerGroup struct {
	inventory  *inventory
	candidates []candidate
	// isReduced is set if an owner was removed. All available ones then replace a majority.
	isReduced bool
}

// setInventoriesLocked joins the owners of the client's current inventories.
func (m *Member) setInventoriesLocked() {
	m.groups = m.groups[:0]
	for _, agents := range *m.client.inventories.Load() {
		if agents.isExpired() {
			continue
		}
		ranked := agents.rankOwners(NewKey(m.binding))
		candidates := slices.DeleteFunc(ranked, func(owner candidate) bool {
			return !agents.expiryTime.IsZero() && !m.client.IsInInventory(owner.name)
		})
		m.groups = append(m.groups, ownerGroup{inventory: agents, candidates: candidates, isReduced: len(candidates) < len(ranked)})
	}
	m.joinOwnersLocked()
}

func (m *Member) findOwnerLocked(agent candidate) (index int, found bool) {
	// The weight of a witness may differ between inventories.
	if index = slices.IndexFunc(m.owners, func(owner *ownerLink) bool { return owner.name == agent.name }); index >= 0 {
		return index, true
	}
	return slices.BinarySearchFunc(m.owners, agent, func(owner *ownerLink, agent candidate) int { return compareCandidates(owner.candidate, agent) })
}

// joinOwnersLocked adds links until a majority of each group is available.
func (m *Member) joinOwnersLocked() {
	for _, group := range m.groups {
		if group.inventory.isExpired() || m.ctx.Err() != nil {
			continue
		}
		availableCount := 0
		for _, agent := range group.candidates {
			if group.isMajority(availableCount) && !m.needsAllOwners {
				break
			}
			index, found := m.findOwnerLocked(agent)
			if !found {
				m.owners = slices.Insert(m.owners, index, startOwnerLinkLocked(m, agent))
			}
			if m.owners[index].isAvailable() {
				availableCount++
			}
		}
	}
}

func (g ownerGroup) isMajority(count int) bool {
	return 2*count > len(g.candidates) || len(g.candidates) == 0
}

// hasQuorumLocked reports whether a majority of each group has a view and satisfies isCounted.
func (m *Member) hasQuorumLocked(isCounted func(*ownerLink) bool) bool {
	for _, group := range m.groups {
		count, unavailableCount := 0, 0
		for _, agent := range group.candidates {
			switch index, found := m.findOwnerLocked(agent); {
			case !found:
			case m.owners[index].view != nil && isCounted(m.owners[index]):
				count++
			case !m.owners[index].isAvailable():
				unavailableCount++
			}
		}
		hasAllAvailable := group.isReduced && count > 0 && count+unavailableCount == len(group.candidates)
		if !group.isMajority(count) && !hasAllAvailable && !group.inventory.isExpired() {
			return false
		}
	}
	return true
}
