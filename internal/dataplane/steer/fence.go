package steer

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
)

// The forward chain drops the segments of a flow's former owner, but conntrack
// sees them first. A FIN or RST would end the flow's entry, and with it the mark
// that names the new owner. So this set drops those before conntrack.
func buildFormerOwners() *nftables.Set {
	return &nftables.Set{
		Name: "former_owners", Dynamic: true, HasTimeout: true, Timeout: 24 * time.Hour, Size: minConntrackLimit,
		KeyType: nftables.MustConcatSetType(nftables.TypeEtherAddr, nftables.TypeIPAddr, nftables.TypeIPAddr, nftables.TypeMark),
	}
}

// addressSuffixSize is the part of an address that is in a key of the set.
const addressSuffixSize = 4

func buildOwnerKey(mark uint32, flow Flow) []byte {
	target, source := flow.Target.Addr().As16(), flow.Source.Addr().As16()
	key := slices.Concat(convertMarkToAddress(mark), []byte{0, 0}, target[len(target)-addressSuffixSize:], source[len(source)-addressSuffixSize:])
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(key, flow.Target.Port()), flow.Source.Port())
}

func addFenceRules(table *nftrule.Table) {
	const deleteOperation = 2 // NFT_DYNSET_OP_DELETE
	set := table.AddSet(buildFormerOwners())
	check := table.AddChain(nftables.Chain{Name: "check_owner"})
	for _, family := range []nftrule.Family{nftrule.IPv4, nftrule.IPv6} {
		loadSuffix := func(register, offset uint32) *expr.Payload {
			return &expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: offset + family.AddressLength - addressSuffixSize, Len: addressSuffixSize}
		}
		loadKey := slices.Concat(nftrule.MatchFamily(family), loadSenderAddress, nftrule.Clause{
			loadSuffix(unix.NFT_REG32_02, family.SourceOffset), loadSuffix(unix.NFT_REG32_03, family.DestinationOffset),
			&expr.Payload{DestRegister: unix.NFT_REG32_04, Base: expr.PayloadBaseTransportHeader, Len: 4},
		})
		// A new connection may reuse the ports.
		check.AddRule(matchSYN(true), loadKey, nftrule.Clause{&expr.Dynset{SrcRegKey: nftrule.Register, SetName: set.Name, SetID: set.ID, Operation: deleteOperation}})
		check.AddRule(loadKey, nftrule.Clause{&expr.Lookup{SourceRegister: nftrule.Register, SetName: set.Name, SetID: set.ID}}, countPacket, nftrule.Drop)
	}
	fence := table.AddChain(nftables.Chain{Name: "fence", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw})
	fence.AddRule(matchTCP, nftrule.MatchAnyBit(loadTCPFlags, []byte{byte(rawtcp.SYN | rawtcp.FIN | rawtcp.RST)}), matchTunnelInput, nftrule.GoTo(check))
}
