package steer

import (
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/nftrule"
)

// forwardedHopLimit is the TTL with which a proxy's packet leaves the switch. The
// switch uses it for its own packets, some of which come from public addresses.
const forwardedHopLimit = 63

func matchICMP(transport, messageType byte) nftrule.Clause {
	return slices.Concat(nftrule.MatchTransport(transport), nftrule.LoadPayload(expr.PayloadBaseTransportHeader, 0, 1), nftrule.MatchValue(messageType))
}

// addEchoRules makes the switch's kernel answer echo requests to public addresses.
// A proxy's kernel cannot: it sends ICMP only from addresses in its local routing table.
func (r switchRules) addEchoRules(table *nftrule.Table) {
	const plainIPv4Header = 0x45
	matchRequest := map[nftrule.Family]nftrule.Clause{
		// The record-route option would show the switch's address.
		nftrule.IPv4: slices.Concat(matchICMP(unix.IPPROTO_ICMP, byte(ipv4.ICMPTypeEcho)),
			nftrule.LoadPayload(expr.PayloadBaseNetworkHeader, 0, 1), nftrule.MatchValue(plainIPv4Header)),
		nftrule.IPv6: matchICMP(unix.IPPROTO_ICMPV6, byte(ipv6.ICMPTypeEchoRequest)),
	}
	requests := table.AddChain(nftables.Chain{Name: "echo_request", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityNATDest})
	requests.AddRule(matchTCP, nftrule.Accept)
	for _, service := range r.services {
		requests.AddRule(nftrule.MatchInput(r.uplink), nftrule.MatchDestinationRange(service.Addresses.First, service.Addresses.Last),
			matchRequest[nftrule.GetFamily(service.Addresses.First)], nftrule.Clause{&expr.Redir{}})
	}
}
