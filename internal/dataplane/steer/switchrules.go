package steer

import (
	"encoding/binary"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/routing"
)

// switchRules is everything that determines a switch's kernel rules.
type switchRules struct {
	uplink   string
	services []config.Service
	proxies  []peer
	// liveProxies keep their established flows.
	liveProxies []peer
	// fencedProxies can send nothing to attackers.
	fencedProxies []peer
	assignment    flowtable.Assignment
}

func (r switchRules) installRules(tunnel *tunnel) error {
	table := tunnel.table
	return table.ReplaceRules(func() {
		prerouting := table.AddFilterChain("prerouting", nftables.ChainHookPrerouting, nftables.ChainPolicyAccept)
		steer := table.AddChain(nftables.Chain{Name: "steer"})
		prerouting.AddRule(nftrule.MatchInput(r.uplink), nftrule.GoTo(steer))
		prerouting.AddRule(matchTunnelInput, nftrule.SetMark(exitMark), nftrule.Accept)
		prerouting.AddRule(nftrule.MatchInput("lo"), nftrule.Accept)
		// A packet from inside with a forged outside source would make the switch
		// itself send a reset or ICMP message to the outside.
		prerouting.AddRule(r.compareSourceRoute(expr.CmpOpEq), countPacket, nftrule.Drop)
		r.addSteeringRules(table, steer)

		input := table.AddFilterChain("input", nftables.ChainHookInput, nftables.ChainPolicyAccept)
		probeAddress := tunnel.local.getProbeAddress()
		input.AddRule(matchTunnelInput, nftrule.MatchDestinationRange(probeAddress, probeAddress), nftrule.Accept)
		input.AddRule(matchTunnelInput, countPacket, nftrule.Drop)
		input.AddRule(nftrule.MatchInput(r.uplink), tunnel.matchPort(), r.compareSourceRoute(expr.CmpOpNeq), countPacket, nftrule.Drop)
		tunnel.restrictPeers(input, r.proxies)
		tunnel.bypassConntrack()
		r.addForwardingRules(table)
		r.addEchoRules(table)
		addFenceRules(table)
		addResetRules(table)
	})
}

// buildSwitchRoutes forwards only packets that the nftables table has marked, so
// nothing is forwarded without that table.
func buildSwitchRoutes(tunnel *tunnel, proxies []peer) routing.State {
	state := tunnel.buildRoutes(proxies)
	// An encapsulated packet keeps its mark, which would route it into the tunnel again.
	state.AddRule(outerRulePriority, func(rule *netlink.Rule) {
		rule.IifName, rule.IPProto, rule.Dport, rule.Table = "lo", unix.IPPROTO_UDP, netlink.NewRulePortRange(tunnel.port, tunnel.port), unix.RT_TABLE_MAIN
	})
	state.AddRule(localRulePriority, func(rule *netlink.Rule) {
		rule.IifName, rule.Mark, rule.Table = TunnelName, exitMark, unix.RT_TABLE_MAIN
	})
	state.AddRule(blackholeRulePriority, func(rule *netlink.Rule) { rule.IifName, rule.Invert = "lo", true })
	return state
}

// loadOwnerMark loads the mark of the flow's proxy into register. The high byte
// of the conntrack mark varies with the owner epoch.
func loadOwnerMark(register uint32) nftrule.Clause {
	return append(nftrule.Clause{&expr.Ct{Key: expr.CtKeyMARK, Register: register}}, maskRegister(register, tunnelIDMask, peerMarkPrefix)...)
}

func maskRegister(register, mask, addedBits uint32) nftrule.Clause {
	return nftrule.Clause{&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 4, Mask: encodeNumber(mask), Xor: encodeNumber(addedBits)}}
}

func encodeNumber(number uint32) []byte { return binary.NativeEndian.AppendUint32(nil, number) }

// compareSourceRoute compares the interface of the route to the packet's source
// with the uplink.
func (r switchRules) compareSourceRoute(operator expr.CmpOp) nftrule.Clause {
	return nftrule.Clause{
		&expr.Fib{Register: nftrule.Register, FlagSADDR: true, ResultOIFNAME: true},
		&expr.Cmp{Op: operator, Register: nftrule.Register, Data: []byte(r.uplink + "\x00")},
	}
}

func (r switchRules) addSteeringRules(table *nftrule.Table, steer nftrule.Chain) {
	heldProxies := table.AddSet(buildHeldProxies())
	if len(r.assignment.Cells) == 0 {
		// No proxy is left to reset the open flows.
		steer.AddRule(matchSYN(false), nftrule.MatchState(expr.CtStateBitESTABLISHED), nftrule.MatchAnyBit(loadFlowMark, []byte{0xff, 0xff, 0xff, 0xff}), sendReset)
		return
	}
	addHoldRule(steer, heldProxies)
	var liveMarks [][]byte
	for _, proxy := range r.liveProxies {
		liveMarks = append(liveMarks, proxy.encodeMark())
	}
	// A flow is pinned once its proxy has answered. Until then each
	// retransmitted SYN is hashed again.
	for _, isPinned := range []nftrule.Clause{nftrule.MatchState(expr.CtStateBitESTABLISHED | expr.CtStateBitRELATED), matchSYN(false)} {
		steer.AddRule(isPinned, loadOwnerMark(nftrule.Register), table.MatchSet(nftables.TypeMark, liveMarks),
			loadOwnerMark(nftrule.Register), storePacketMark, nftrule.Accept)
	}
	steer.AddRule(matchSYN(true), nftrule.Accept)
	locate := table.AddChain(nftables.Chain{Name: "locate"})
	addLocatingRules(locate)
	// The other packets leave steer without a mark, and reach the next base chain.
	unassigned := table.AddChain(nftables.Chain{Name: "unassigned"})
	priority := nftables.ChainPriorityRef(*nftables.ChainPriorityFilter + 1)
	table.AddChain(nftables.Chain{Name: "assignment", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: priority}).
		AddRule(nftrule.MatchMeta(expr.MetaKeyMARK, 0), nftrule.MatchInput(r.uplink), nftrule.GoTo(unassigned))

	hashFlow, hashAddresses := addAssignmentChains(table, r.assignment)
	for _, service := range r.services {
		matchService := append(nftrule.MatchDestinationRange(service.Addresses.First, service.Addresses.Last), matchTCP...)
		for ports, protocol := range service.Ports {
			if flowtable.HashesAddressesOnly(protocol) {
				unassigned.AddRule(matchService, nftrule.MatchDestinationPorts(ports.First, ports.Last), nftrule.GoTo(hashAddresses))
			}
		}
		steer.AddRule(matchService, nftrule.GoTo(locate))
		unassigned.AddRule(matchService, nftrule.GoTo(hashFlow))
	}
}

// addForwardingRules is the second layer of containment. A packet may leave
// only as the reply to an attacker's flow, and only from that flow's proxy.
func (r switchRules) addForwardingRules(table *nftrule.Table) {
	owners := [][]byte{make([]byte, 12)} // A set cannot be empty.
	for _, proxy := range r.proxies {
		if slices.Contains(r.fencedProxies, proxy) {
			continue
		}
		// Each part of a concatenation is padded to a multiple of 4 bytes.
		owners = append(owners, slices.Concat(proxy.getHardwareAddress(), []byte{0, 0}, proxy.encodeMark()))
	}
	forward := table.AddFilterChain("forward", nftables.ChainHookForward, nftables.ChainPolicyDrop)
	forward.AddRule(nftrule.MatchInput(r.uplink), nftrule.MatchOutput(TunnelName), nftrule.Accept)
	forward.AddRule(matchTunnelInput, nftrule.MatchOutput(r.uplink), matchTCP,
		nftrule.MatchState(expr.CtStateBitESTABLISHED), nftrule.MatchDirection(nftrule.Reply),
		loadSenderAddress, loadOwnerMark(unix.NFT_REG32_02),
		table.MatchSet(nftables.MustConcatSetType(nftables.TypeEtherAddr, nftables.TypeMark), owners), nftrule.Accept)
	forward.AddRule(countPacket)
}
