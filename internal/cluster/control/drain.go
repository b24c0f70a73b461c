package control

import (
	"errors"
	"fmt"
	"slices"

	"decoysplice/internal/cluster/config"
)

var errNoActiveProxy = errors.New("all proxies would be drained, expected at least 1 for new flows")

func listDecoyNames(agent config.Agent) (names []string) {
	for _, host := range agent.Hosts {
		for _, decoy := range host.Decoys {
			names = append(names, decoy.Name)
		}
	}
	return names
}

// listDrainableCells returns nil for a deployment with one cell, which may have the name of a node.
func listDrainableCells(deployment *config.Deployment) []string {
	if names := deployment.ListCells(); len(names) > 1 {
		return names
	}
	return nil
}

func (s Settings) listDrainedCells(deployment *config.Deployment) []string {
	return slices.DeleteFunc(listDrainableCells(deployment), func(name string) bool { return !slices.Contains(s.Drained, name) })
}

func listDrainableNames(deployment *config.Deployment) []string {
	names := listDrainableCells(deployment)
	for _, proxy := range deployment.Proxies {
		names = append(names, proxy.Name)
	}
	for _, agent := range deployment.Agents {
		names = append(append(names, agent.Name), listDecoyNames(agent)...)
	}
	return names
}

func (s Settings) listDrainRequests() []string {
	if s.DrainRequests != nil {
		return s.DrainRequests
	}
	return s.Drained
}

// setDrains applies changes to the drains of previous, and forgets the names that have left deployment.
func (s *Settings) setDrains(previous Settings, changes map[string]bool, deployment *config.Deployment) error {
	names, requests := listDrainableNames(deployment), previous.listDrainRequests()
	for name := range changes {
		if !slices.Contains(names, name) {
			return fmt.Errorf("the inventory has no proxy or decoy, and no agent or one of several cells, with the name %q", name)
		}
	}
	isUndone := func(name string) bool {
		isDrained, isChanged := changes[name]
		return isChanged && !isDrained
	}
	for _, agent := range deployment.Agents {
		requests = regroupRequests(requests, agent, isUndone)
	}
	isActive := func(name string) bool { return !changes[name] && (isUndone(name) || !slices.Contains(requests, name)) }
	hasActiveCell := func(proxy config.Proxy) bool { return !slices.Contains(names, proxy.Cell) || isActive(proxy.Cell) }
	if !slices.ContainsFunc(deployment.Proxies, func(proxy config.Proxy) bool { return isActive(proxy.Name) && hasActiveCell(proxy) }) {
		return errNoActiveProxy
	}
	requested := slices.Sorted(slices.Values(slices.DeleteFunc(names, isActive)))
	s.Drained, s.DrainRequests, s.DrainExemptions = requested, nil, nil
	cells := listDrainableCells(deployment)
	for _, agent := range deployment.Agents {
		groupNames := []string{agent.Name}
		if slices.Contains(cells, agent.Cell) {
			groupNames = append(groupNames, agent.Cell)
		}
		if !slices.ContainsFunc(groupNames, func(name string) bool { return slices.Contains(requested, name) }) {
			continue
		}
		isRepeated := slices.ContainsFunc(groupNames, func(name string) bool { return changes[name] })
		s.Drained, s.DrainRequests = expandAgent(s.Drained, agent), requested
		for _, name := range listDecoyNames(agent) {
			if !isRepeated && !changes[name] && (isUndone(name) || slices.Contains(previous.DrainExemptions, name)) {
				s.DrainExemptions = append(s.DrainExemptions, name)
			}
		}
		s.Drained = slices.DeleteFunc(s.Drained, func(name string) bool { return slices.Contains(s.DrainExemptions, name) })
	}
	return nil
}

// regroupRequests lets an undo name an agent whose decoys were all drained by their own names.
func regroupRequests(requests []string, agent config.Agent, isUndone func(string) bool) []string {
	decoys := listDecoyNames(agent)
	others := slices.DeleteFunc(slices.Clone(requests), func(name string) bool { return slices.Contains(decoys, name) })
	if !slices.Contains(requests, agent.Name) && isUndone(agent.Name) && len(requests)-len(others) == len(decoys) {
		return others
	}
	return requests
}

// expandAgent returns names, sorted, with the decoys of agent in its place.
func expandAgent(names []string, agent config.Agent) []string {
	expanded := slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, listDecoyNames(agent)))))
	return slices.DeleteFunc(expanded, func(name string) bool { return name == agent.Name })
}
