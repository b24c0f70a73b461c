// Package contain keeps decoys' packets inside the honeynet, and reports their
// attempts.
//
// The boundary is the decoy namespace: the network namespace in which an agent's decoy links
// end, and which has no other link. Firewall keeps it so, and filters inside it. AttachSlot prepares the namespace of a sandbox,
// which has no link at all.
package contain

import (
	"encoding/binary"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/containment/sinkhole"
	"decoysplice/internal/dataplane/nftrule"
)

const (
	// TableName is the name of the inet and bridge tables that hold the rules.
	TableName = "decoysplice_contain"
	// SinkholePortOffset is added to a service's port by the redirection to the
	// agent's sinkhole.
	SinkholePortOffset = 10000
	// permittedMark is set on the packets that the rules accept.
	permittedMark = 0x20
	// logGroup is the nflog group of blocked packets.
	logGroup = 4453
	// sinkholeFlowRate is the limit on new sinkhole flows per second, and sinkholeFlowLimit on
	// open ones. They keep decoys from filling the connection tracking table, which legs also need.
	sinkholeFlowRate, sinkholeFlowLimit = 200, 16384
	// otherPortFlowRate is the part of sinkholeFlowRate that a port scan can take.
	otherPortFlowRate = 50
	// conntrackStatusDNAT is the kernel's IPS_DST_NAT.
	conntrackStatusDNAT    = 1 << 5
	icmpv6ParameterProblem = 4
)

// The rules match interfaces by prefix, so they also cover an interface that is
// created later or removed from the configuration.
var (
	fromDecoy = append(nftrule.LoadMeta(expr.MetaKeyIIFNAME), nftrule.MatchValue([]byte(config.DecoyInterfacePrefix)...)...)
	toDecoy   = append(nftrule.LoadMeta(expr.MetaKeyOIFNAME), nftrule.MatchValue([]byte(config.DecoyInterfacePrefix)...)...)
)

var (
	logPacket = nftrule.Clause{&expr.Log{Key: 1 << unix.NFTA_LOG_GROUP, Group: logGroup}}
	// matchSYN ignores the two flags of ECN.
	matchSYN = slices.Concat(nftrule.LoadPayload(expr.PayloadBaseTransportHeader, tcpFlagsOffset, 1), nftrule.Clause{
		&expr.Bitwise{SourceRegister: nftrule.Register, DestRegister: nftrule.Register, Len: 1, Mask: []byte{0x3f}, Xor: []byte{0}},
	}, nftrule.MatchValue(tcpFlagSYN))
)

// addRules is for the decoy namespace. It decides on each packet before routing. A later drop would let
// the kernel send an ICMP error, which quotes the packet, to a spoofed source.
func addRules(table *nftrule.Table) { addLimitedRules(table, sinkholeFlowLimit) }

func addLimitedRules(table *nftrule.Table, flowLimit uint32) {
	blocked := table.AddChain(nftables.Chain{Name: "blocked"})
	blocked.AddRule(logPacket)
	blocked.AddRule(nftrule.Drop)
	block := nftrule.GoTo(blocked)
	accept := slices.Concat(nftrule.SetMark(permittedMark), nftrule.Accept)
	addHeaderRules(table, block)

	redirect := addPreroutingChain(table, "sinkhole", nftables.ChainTypeNAT, nftables.ChainPriorityNATDest)
	permit := addPreroutingChain(table, "permit", nftables.ChainTypeFilter, nftables.ChainPriorityFilter)
	permit.AddRule(fromDecoy, nftrule.MatchTransport(unix.IPPROTO_TCP),
		nftrule.MatchState(expr.CtStateBitESTABLISHED), nftrule.MatchDirection(nftrule.Reply), accept)
	redirected := nftrule.MatchAnyBit(nftrule.LoadConntrack(expr.CtKeySTATUS), binary.NativeEndian.AppendUint32(nil, conntrackStatusDNAT))
	overFlowRate := &expr.Limit{Type: expr.LimitTypePkts, Over: true, Rate: sinkholeFlowRate, Unit: expr.LimitTimeSecond, Burst: sinkholeFlowRate}
	permit.AddRule(fromDecoy, redirected, nftrule.MatchState(expr.CtStateBitNEW), nftrule.Clause{overFlowRate}, block)
	overFlowLimit := &expr.Connlimit{Count: flowLimit, Flags: expr.NFT_CONNLIMIT_F_INV}
	permit.AddRule(fromDecoy, redirected, nftrule.MatchState(expr.CtStateBitNEW), nftrule.Clause{overFlowLimit}, block)
	for _, service := range sinkhole.Services {
		transport, localPort := nftrule.MatchTransport(service.Transport), service.Port+SinkholePortOffset
		selector := nftrule.MatchDestinationPort(service.Port)
		if service.Port == sinkhole.OtherPorts {
			// The sinkhole never learns of a half-open scan, so each SYN is logged too.
			underRate := &expr.Limit{Type: expr.LimitTypePkts, Rate: otherPortFlowRate, Unit: expr.LimitTimeSecond, Burst: otherPortFlowRate}
			selector = slices.Concat(matchSYN, nftrule.Clause{underRate}, logPacket)
		}
		redirect.AddRule(fromDecoy, transport, selector, nftrule.Clause{
			&expr.Immediate{Register: nftrule.Register, Data: binary.BigEndian.AppendUint16(nil, localPort)},
			&expr.Redir{RegisterProtoMin: nftrule.Register},
		})
		permit.AddRule(fromDecoy, redirected, transport, nftrule.MatchDestinationPort(localPort), accept)
	}
	permit.AddRule(fromDecoy, block)
	table.AddFilterChain("forward", nftables.ChainHookForward, nftables.ChainPolicyDrop)
}

// addMachineRules drops the packets of a decoy interface that another program brings up
// in the machine's namespace, before the agent has moved it or during LendTap.
func addMachineRules(table *nftrule.Table) {
	addHeaderChain(table).AddRule(fromDecoy, nftrule.Drop)
	table.AddFilterChain("forward", nftables.ChainHookForward, nftables.ChainPolicyAccept).AddRule(toDecoy, nftrule.Drop)
}

// addMachineBridgeRules is addMachineRules for a port of a bridge, whose frames bypass the inet table.
func addMachineBridgeRules(table *nftrule.Table) {
	const firstPriority = -400 // before br_netfilter and the bridge family's NAT
	prerouting := addPreroutingChain(table, "prerouting", nftables.ChainTypeFilter, nftables.ChainPriorityRef(firstPriority))
	prerouting.AddRule(fromDecoy, nftrule.Drop)
}

// addHeaderRules blocks IPv6, IP options (a source route would steer the reply),
// fragments and spoofed sources, before reassembly and connection tracking.
func addHeaderRules(table *nftrule.Table, block nftrule.Clause) {
	const plainIPv4Header = 0x45 // version 4, five words
	headers := addHeaderChain(table)
	headers.AddRule(fromDecoy, nftrule.LoadPayload(expr.PayloadBaseNetworkHeader, 0, 1),
		nftrule.Clause{&expr.Cmp{Op: expr.CmpOpNeq, Register: nftrule.Register, Data: []byte{plainIPv4Header}}}, block)
	moreFragmentsAndOffset := []byte{0x3f, 0xff}
	headers.AddRule(fromDecoy, nftrule.MatchAnyBit(nftrule.LoadPayload(expr.PayloadBaseNetworkHeader, 6, 2), moreFragmentsAndOffset), block)
	loadReversePath := nftrule.Clause{&expr.Fib{Register: nftrule.Register, FlagSADDR: true, FlagIIF: true, ResultOIF: true}}
	headers.AddRule(fromDecoy, loadReversePath, nftrule.MatchValue(0, 0, 0, 0), block)
}

// addHeaderChain returns the chain that sees a packet first.
func addHeaderChain(table *nftrule.Table) nftrule.Chain {
	// The kernel answers an unknown hop-by-hop option even before that.
	output := table.AddFilterChain("output", nftables.ChainHookOutput, nftables.ChainPolicyAccept)
	output.AddRule(nftrule.MatchTransport(unix.IPPROTO_ICMPV6),
		nftrule.LoadPayload(expr.PayloadBaseTransportHeader, 0, 1), nftrule.MatchValue(icmpv6ParameterProblem), nftrule.Drop)
	return addPreroutingChain(table, "headers", nftables.ChainTypeFilter, nftables.ChainPriorityRef(*nftables.ChainPriorityConntrackDefrag-1))
}

func addPreroutingChain(table *nftrule.Table, name string, chainType nftables.ChainType, priority *nftables.ChainPriority) nftrule.Chain {
	policy := nftables.ChainPolicyAccept
	return table.AddChain(nftables.Chain{Name: name, Type: chainType, Hooknum: nftables.ChainHookPrerouting, Priority: priority, Policy: &policy})
}
