package visit

import "slices"

// ownerGroup holds the owners of one visit in one inventory, apart from those
// that the operator has since removed.
type ownerGroup struct {
	inventory  *inventory
	candidates []candidate
	// quorumSize is a majority of the original owners, or all candidates if those are fewer.
	quorumSize int
}

// setInventoriesLocked joins the owners of the client's current inventories.
func (m *Member) setInventoriesLocked() {
	inventories := *m.client.inventories.Load()
	m.groups, m.ownersEpoch = m.groups[:0], inventories[len(inventories)-1].epoch
	for _, agents := range inventories {
		if agents.isExpired() {
			continue
		}
		ranked := agents.rankOwners(NewKey(m.binding))
		candidates := slices.DeleteFunc(ranked, func(owner candidate) bool {
			return !agents.expiryTime.IsZero() && !m.client.IsInInventory(owner.name)
		})
		group := ownerGroup{inventory: agents, candidates: candidates, quorumSize: min(len(ranked)/2+1, len(candidates))}
		m.groups = append(m.groups, group)
		m.scheduleExpiryUpdatesLocked(group)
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
			if availableCount >= group.quorumSize && !m.needsAllOwners {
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

// hasQuorumLocked reports whether a majority of each group has a view and satisfies isCounted.
// An unavailable former owner counts too if its list of ballots shows that it has nothing newer.
// An owner that has not caught up counts only if all answer.
func (m *Member) hasQuorumLocked(isCounted func(*ownerLink) bool) bool {
	for _, group := range m.groups {
		var count, recoveringCount, answerCount, redundantCount int
		for _, agent := range group.candidates {
			index, found := m.findOwnerLocked(agent)
			if !found {
				continue
			}
			owner := m.owners[index]
			hasAnswered := owner.view != nil && owner.view.Sequence >= owner.refreshSequence && !owner.isOutdated()
			if hasAnswered {
				answerCount++
			}
			switch {
			case hasAnswered && isCounted(owner) && owner.view.Recovery.canVote(group):
				count++
			case hasAnswered && isCounted(owner):
				recoveringCount++
			case !owner.isAvailable() && group.inventory.lists.isOwnerRedundant(agent.name, NewKey(m.binding), m.record.Ballot):
				redundantCount++
			}
		}
		if answerCount+redundantCount >= len(group.candidates) {
			count += recoveringCount
		}
		if (count+redundantCount < group.quorumSize || m.awaitsRecordsLocked(group)) && !group.inventory.isExpired() {
			return false
		}
	}
	return true
}

// RefreshViews clears Status.HasQuorum until a majority has answered again.
func (m *Member) RefreshViews() { m.update(m.refreshViewsLocked) }

// refreshViewsLocked stops counting the present views, and asks for new ones.
func (m *Member) refreshViewsLocked() {
	for _, owner := range m.owners {
		owner.refreshView()
	}
}
