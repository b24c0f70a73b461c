package config

import (
	"cmp"
	"slices"
)

// PendingRestart is a changed key that some nodes read only when they start.
type PendingRestart struct {
	Key string
	// Names holds nodes and decoy hosts.
	Names []string
}

// ListPendingRestarts returns the changes from previous that the running nodes do not apply.
func (d *Deployment) ListPendingRestarts(previous *Deployment) (restarts []PendingRestart) {
	addNames := func(key string, isChanged bool, names ...string) {
		if !isChanged {
			return
		}
		if index := slices.IndexFunc(restarts, func(restart PendingRestart) bool { return restart.Key == key }); index >= 0 {
			restarts[index].Names = slices.Concat(restarts[index].Names, names)
		} else {
			restarts = append(restarts, PendingRestart{Key: key, Names: names})
		}
	}
	switches, proxies, agents := listNames(listNodes(d.Switches)), listNames(listNodes(d.Proxies)), listNames(listNodes(d.Agents))
	var hosts []string
	for _, host := range d.ListDecoyHosts() {
		if host.External == nil && host.VM == nil {
			hosts = append(hosts, host.Name)
			earlier, err := previous.FindDecoyHost(host.Name)
			addNames("hosts", err == nil && !earlier.IsEquivalent(host), host.Name)
		}
	}
	addNames("pki_directory", d.PKIDirectory != previous.PKIDirectory, listNames(d.ListNodes())...)
	addNames("identity_directory", d.IdentityDirectory != previous.IdentityDirectory, proxies...)
	addNames("sinkhole_directory", d.SinkholeDirectory != previous.SinkholeDirectory, slices.Concat(agents, hosts)...)
	addNames("return_ttl", len(d.Indexers) > 0 && d.ReturnTTL != previous.ReturnTTL, listNames(listNodes(d.Indexers))...)
	addNames("retention", len(d.Indexers) > 0 && d.Storage.Retention != previous.Storage.Retention, listNames(listNodes(d.Indexers))...)
	addNames("tunnel_port", d.Steering.TunnelPort != previous.Steering.TunnelPort, slices.Concat(switches, proxies)...)
	addNames("mtu", d.Steering.MTU != previous.Steering.MTU, slices.Concat(switches, proxies)...)
	addNames("lease_grace_period", d.Sessions.LeaseGracePeriod != previous.Sessions.LeaseGracePeriod, slices.Concat(proxies, agents)...)
	addNames("failover_timeout", d.Sessions.FailoverTimeout != previous.Sessions.FailoverTimeout, proxies...)
	addNames("ack_gate", d.Sessions.AckGate != previous.Sessions.AckGate, proxies...)
	addNames("packet_splice", d.Sessions.PacketSplice != previous.Sessions.PacketSplice, proxies...)
	for _, node := range d.ListNodes() {
		if earlier, ok := previous.FindNode(node.Name); ok {
			addNames("machine", node.Machine != earlier.Machine && slices.Contains(proxies, node.Name), node.Name)
			addNames("directory", node.Directory != earlier.Directory, node.Name)
			addNames("metrics_port", node.MetricsPort != earlier.MetricsPort, node.Name)
		}
	}
	for _, node := range d.Switches {
		addNames("uplink", node.Uplink != findEarlier(previous.Switches, node).Uplink, node.Name)
	}
	for _, node := range d.Agents {
		earlier := findEarlier(previous.Agents, node)
		addNames("socket", node.Socket != earlier.Socket && node.Address == earlier.Address, node.Name)
	}
	for _, node := range d.Controllers {
		earlier := findEarlier(previous.Controllers, node)
		addNames("address", node.Address != earlier.Address, node.Name)
		addNames("peer_port", node.PeerPort != earlier.PeerPort, node.Name)
	}
	slices.SortFunc(restarts, func(a, b PendingRestart) int { return cmp.Compare(a.Key, b.Key) })
	return restarts
}

// findEarlier returns the entry that has the name of current, or current if it is new.
func findEarlier[T any, P section[T]](entries []T, current T) T {
	if earlier, err := Find[T, P](entries, P(&current).getNode().Name); err == nil {
		return earlier
	}
	return current
}

func listNames(nodes []Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}
