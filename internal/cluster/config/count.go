package config

import (
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// maxEntryCount bounds what the keys count of one file expand to.
const maxEntryCount = 20_000

// expander replaces each entry that has a Count with that many. A copy's name ends with its
// number, after those of the entries around it, so a changed count renames nothing.
type expander struct {
	entryCount int
	hasFailed  bool
}

func (d *Deployment) expandCounts(v validator) (isExpanded bool) {
	e := &expander{}
	d.Controllers = expandSection(e, v.selectPath("controllers"), d.Controllers, nil)
	d.Switches = expandSection(e, v.selectPath("switches"), d.Switches, nil)
	d.Proxies = expandSection(e, v.selectPath("proxies"), d.Proxies, nil)
	d.Captures = expandSection(e, v.selectPath("captures"), d.Captures, nil)
	d.Indexers = expandSection(e, v.selectPath("indexers"), d.Indexers, nil)
	d.Agents = expandSection(e, v.selectPath("agents"), d.Agents, func(v validator, agent *Agent, suffix string) {
		agent.Hosts = e.expandHosts(v.selectPath("hosts"), agent.Hosts, suffix)
	})
	return !e.hasFailed
}

// expandList calls adjustCopy on each result, with its index among the copies, and the end of its name.
func expandList[T any](e *expander, v validator, entries []T, outerSuffix string, getCount func(*T) *int, adjustCopy func(v validator, entry *T, index int, suffix string)) []T {
	expanded, counts := entries[:0:0], make([]int, len(entries))
	for entryIndex, entry := range entries {
		count, position := *getCount(&entry), v.selectPath(entryIndex)
		if count < 0 || max(count, 1) > maxEntryCount-e.entryCount {
			position.selectPath("count").reportf("count is %d, expected at least 1, and at most %d entries in the file", count, maxEntryCount)
			e.hasFailed = true
			return entries
		}
		*getCount(&entry), counts[entryIndex] = 0, max(count, 1)
		e.entryCount += counts[entryIndex]
		for index := range counts[entryIndex] {
			copied, suffix := entry, outerSuffix
			if count > 0 {
				suffix += "-" + strconv.Itoa(index+1)
			}
			if adjustCopy(position, &copied, index, suffix); e.hasFailed {
				return entries
			}
			position = position.selectPath("count") // The first copy has repeated the items inside the entry.
			expanded = append(expanded, copied)
		}
	}
	v.position.RepeatItems(counts)
	return expanded
}

// expandSection gives the copies of a node consecutive IP addresses.
func expandSection[T any, P section[T]](e *expander, v validator, entries []T, expandChildren func(v validator, entry *T, suffix string)) []T {
	getCount := func(entry *T) *int { return &P(entry).getNode().Count }
	return expandList(e, v, entries, "", getCount, func(v validator, entry *T, index int, suffix string) {
		node := P(entry).getNode()
		if node.Name += suffix; node.Machine != "" {
			node.Machine += suffix
		}
		node.Address = netip.AddrPortFrom(advanceAddress(node.Address.Addr(), index), node.Address.Port())
		if expandChildren != nil {
			expandChildren(v, entry, suffix)
		}
	})
}

// expandHosts gives the copies of a host consecutive interfaces and /30 networks.
func (e *expander) expandHosts(v validator, hosts []DecoyHost, outerSuffix string) []DecoyHost {
	getCount := func(host *DecoyHost) *int { return &host.Count }
	return expandList(e, v, hosts, outerSuffix, getCount, func(v validator, host *DecoyHost, index int, suffix string) {
		host.Name += suffix
		host.Address = advanceAddress(host.Address, index<<(32-guestPrefixLength))
		if index > 0 {
			prefix := strings.TrimRight(host.Interface, "0123456789")
			number, _ := strconv.Atoi(host.Interface[len(prefix):]) // A name without a number counts from 0.
			host.Interface = prefix + strconv.Itoa(number+index)
			if len(host.GetVM().ResetCommand) > 0 {
				v.reportf("the hosts of one count cannot share a reset_command: list each, or use libvirt")
				e.hasFailed = true
			}
		}
		if host.External != nil {
			host.External = new(*host.External)
			host.External.Services = maps.Clone(host.External.Services)
		}
		if host.VM != nil && host.VM.Libvirt != nil && host.VM.Libvirt.Domain != "" {
			host.VM = new(*host.VM)
			host.VM.Libvirt = new(*host.VM.Libvirt)
			host.VM.Libvirt.Domain += suffix
		}
		getCount := func(member *Decoy) *int { return &member.Count }
		host.Decoys = expandList(e, v.selectPath("decoys"), host.Decoys, suffix, getCount, func(_ validator, member *Decoy, _ int, suffix string) {
			member.Name, member.Protocols = member.Name+suffix, slices.Clone(member.Protocols)
		})
	})
}

// advanceAddress returns the zero value past the last address.
func advanceAddress(address netip.Addr, distance int) netip.Addr {
	if distance == 0 {
		return address
	}
	octets := address.AsSlice()
	for index := len(octets) - 1; index >= 0; index-- {
		distance += int(octets[index])
		octets[index], distance = byte(distance), distance>>8
	}
	if distance > 0 {
		return netip.Addr{}
	}
	advanced, _ := netip.AddrFromSlice(octets)
	return advanced.WithZone(address.Zone())
}
