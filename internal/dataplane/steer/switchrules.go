package steer

import (
	"encoding/binary"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/nftrule"
)

// hashSeed is equal on all switches. Zero would make the kernel draw its own.
const hashSeed = 0xdec05b1c

// switchRules is everything that determines a switch's kernel rules.
type switchRules struct {
	uplink   string
	services []config.Service
	proxies  []peer
	// liveProxies keep their established flows.
	liveProxies []peer
	buckets     []flowtable.Proxy
}

func (r switchRules) installRules(tunnel *tunnel) error {
	table := tunnel.table
	err := table.ReplaceRules(func() {
		prerouting := table.AddFilterChain("prerouting", nftables.ChainHookPrerouting, nftables.ChainPolicyAccept)
		steer := table.AddChain(nftables.Chain{Name: "steer"})
		prerouting.AddRule(nftrule.MatchInput(r.uplink), nftrule.GoTo(steer))
		prerouting.AddRule(matchTunnelInput, nftrule.Accept)
		prerouting.AddRule(nftrule.MatchInput("lo"), nftrule.Accept)
		// A packet from inside with a forged outside source would make the switch
		// itself send a reset or ICMP message to the outside.
		prerouting.AddRule(r.compareSourceRoute(expr.CmpOpEq), countPacket, nftrule.Drop)
		r.addSteeringRules(table, steer)

		input := table.AddFilterChain("input", nftables.ChainHookInput, nftables.ChainPolicyAccept)
		input.AddRule(matchTunnelInput, countPacket, nftrule.Drop)
		input.AddRule(nftrule.MatchInput(r.uplink), tunnel.matchPort(), r.compareSourceRoute(expr.CmpOpNeq), countPacket, nftrule.Drop)
		tunnel.restrictPeers(input, r.proxies)
		tunnel.bypassConntrack()
		r.addForwardingRules(table)
	})
	if err != nil {
		return err
	}
	return tunnel.installRoutes(indexByMark(r.proxies))
}

// compareSourceRoute compares the interface of the route to the packet's source
// with the uplink.
func (r switchRules) compareSourceRoute(operator expr.CmpOp) nftrule.Clause {
	return nftrule.Clause{
		&expr.Fib{Register: nftrule.Register, FlagSADDR: true, ResultOIFNAME: true},
		&expr.Cmp{Op: operator, Register: nftrule.Register, Data: []byte(r.uplink + "\x00")},
	}
}

func (r switchRules) addSteeringRules(table *nftrule.Table, steer nftrule.Chain) {
	if len(r.buckets) == 0 {
		return
	}
	var liveMarks [][]byte
	for _, proxy := range r.liveProxies {
		liveMarks = append(liveMarks, proxy.encodeMark())
	}
	// A flow is pinned once its proxy has answered. Until then each
	// retransmitted SYN is hashed again.
	steer.AddRule(nftrule.MatchState(expr.CtStateBitESTABLISHED|expr.CtStateBitRELATED),
		loadFlowMark, table.MatchSet(nftables.TypeMark, liveMarks), loadFlowMark, storePacketMark, nftrule.Accept)

	marks := make([]nftables.SetElement, len(r.buckets))
	for bucket, proxy := range r.buckets {
		marks[bucket] = nftables.SetElement{Key: binary.NativeEndian.AppendUint32(nil, uint32(bucket)), Val: peer{proxy.Address.Addr()}.encodeMark()}
	}
	assign := table.AddChain(nftables.Chain{Name: "assign"})
	assign.AddRule(loadPacketMark, table.MapValue(nftables.TypeMark, nftables.TypeMark, marks), storeFlowMark, loadFlowMark, storePacketMark, nftrule.Accept)
	assign.AddRule(nftrule.Drop)

	hashFlow := table.AddChain(nftables.Chain{Name: "hash_flow"})
	hashAddresses := table.AddChain(nftables.Chain{Name: "hash_addresses"})
	for _, family := range []nftrule.Family{nftrule.IPv4, nftrule.IPv6} {
		addresses := []expr.Payload{
			{Base: expr.PayloadBaseNetworkHeader, Offset: family.SourceOffset, Len: family.AddressLength},
			{Base: expr.PayloadBaseNetworkHeader, Offset: family.DestinationOffset, Len: family.AddressLength},
		}
		ports := expr.Payload{Base: expr.PayloadBaseTransportHeader, Len: 4}
		hashAddresses.AddRule(nftrule.MatchFamily(family), hashToBucket(addresses), storePacketMark, nftrule.GoTo(assign))
		hashFlow.AddRule(nftrule.MatchFamily(family), hashToBucket(append(addresses, ports)), storePacketMark, nftrule.GoTo(assign))
	}

	for _, service := range r.services {
		matchService := append(nftrule.MatchDestinationRange(service.Addresses.First, service.Addresses.Last), matchTCP...)
		for port, protocol := range service.Ports {
			if flowtable.HashesAddressesOnly(protocol) {
				steer.AddRule(matchService, nftrule.MatchDestinationPort(port), nftrule.GoTo(hashAddresses))
			}
		}
		steer.AddRule(matchService, nftrule.GoTo(hashFlow))
	}
}

// hashToBucket loads the bucket index of fields, whose lengths are multiples of 4.
func hashToBucket(fields []expr.Payload) nftrule.Clause {
	var clause nftrule.Clause
	var length uint32
	for _, field := range fields {
		field.DestRegister = unix.NFT_REG32_00 + length/4
		length += field.Len
		clause = append(clause, &field)
	}
	return append(clause, &expr.Hash{
		Type: expr.HashTypeJenkins, Seed: hashSeed, Modulus: flowtable.BucketCount,
		SourceRegister: nftrule.Register, Length: length, DestRegister: nftrule.Register,
	})
}

// addForwardingRules is the second layer of containment. A packet may leave
// only as the reply to an attacker's flow, and only from that flow's proxy.
func (r switchRules) addForwardingRules(table *nftrule.Table) {
	var owners [][]byte
	for _, proxy := range r.proxies {
		// Each part of a concatenation is padded to a multiple of 4 bytes.
		owners = append(owners, slices.Concat(proxy.getHardwareAddress(), []byte{0, 0}, proxy.encodeMark()))
	}
	forward := table.AddFilterChain("forward", nftables.ChainHookForward, nftables.ChainPolicyDrop)
	forward.AddRule(nftrule.MatchInput(r.uplink), nftrule.MatchOutput(TunnelName), nftrule.Accept)
	forward.AddRule(matchTunnelInput, nftrule.MatchOutput(r.uplink), matchTCP,
		nftrule.MatchState(expr.CtStateBitESTABLISHED), nftrule.MatchDirection(nftrule.Reply),
		loadSenderAddress, nftrule.Clause{&expr.Ct{Key: expr.CtKeyMARK, Register: unix.NFT_REG32_02}},
		table.MatchSet(nftables.MustConcatSetType(nftables.TypeEtherAddr, nftables.TypeMark), owners), nftrule.Accept)
	forward.AddRule(countPacket)
}
