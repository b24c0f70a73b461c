package steer

import (
	"encoding/binary"
	"fmt"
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

func (f Flow) findShard() int { return flowtable.FindShard(f.Source.Addr(), f.Target.Addr()) }

// findAssignedProxy returns what the rules of addAssignmentChains compute for a segment of flow other than its SYN.
func findAssignedProxy(assignment flowtable.Assignment, services []config.Service, flow Flow) flowtable.Proxy {
	key := slices.Concat(flow.Source.Addr().AsSlice(), flow.Target.Addr().AsSlice())
	hashesAddressesOnly := slices.ContainsFunc(services, func(service config.Service) bool {
		return service.Addresses.Contains(flow.Target.Addr()) && service.HashesAddressesOnly(flow.Target.Port())
	})
	if !hashesAddressesOnly {
		key = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(key, flow.Source.Port()), flow.Target.Port())
	}
	buckets := assignment.FindCell(flow.findShard()).Buckets
	return buckets[flowtable.ComputeHash(key, hashSeed, uint32(len(buckets)))]
}

// addAssignmentChains returns the chains that pin a flow to a proxy. Both choose the cell by the
// addresses. The first then chooses by the ports too.
func addAssignmentChains(table *nftrule.Table, assignment flowtable.Assignment) (hashFlow, hashAddresses nftrule.Chain) {
	if len(assignment.Cells) == 1 {
		return addCellChains(table, "", assignment.Cells[0])
	}
	cellIndexes := make([]nftables.SetElement, len(assignment.Shards))
	for shard, index := range assignment.Shards {
		cellIndexes[shard] = nftables.SetElement{Key: encodeNumber(uint32(shard)), Val: encodeNumber(uint32(index))}
	}
	addShardChain := func(name string) nftrule.Chain {
		chain := table.AddChain(nftables.Chain{Name: name})
		for _, family := range []nftrule.Family{nftrule.IPv4, nftrule.IPv6} {
			chain.AddRule(nftrule.MatchFamily(family), hashFields(listAddressFields(family), flowtable.ShardSeed, flowtable.ShardCount), storePacketMark)
		}
		chain.AddRule(loadPacketMark, table.MapValue(nftables.TypeMark, nftables.TypeMark, cellIndexes), storePacketMark)
		return chain
	}
	hashFlow, hashAddresses = addShardChain("hash_flow"), addShardChain("hash_addresses")
	for index, cell := range assignment.Cells {
		cellFlow, cellAddresses := addCellChains(table, fmt.Sprint("_", index), cell)
		hashFlow.AddRule(nftrule.MatchMeta(expr.MetaKeyMARK, uint32(index)), nftrule.GoTo(cellFlow))
		hashAddresses.AddRule(nftrule.MatchMeta(expr.MetaKeyMARK, uint32(index)), nftrule.GoTo(cellAddresses))
	}
	return hashFlow, hashAddresses
}

func addCellChains(table *nftrule.Table, suffix string, cell flowtable.CellBuckets) (hashFlow, hashAddresses nftrule.Chain) {
	assign := addBucketChain(table, "assign"+suffix, cell.Buckets)
	hashFlow = table.AddChain(nftables.Chain{Name: "hash_flow" + suffix})
	hashAddresses = table.AddChain(nftables.Chain{Name: "hash_addresses" + suffix})
	for _, family := range []nftrule.Family{nftrule.IPv4, nftrule.IPv6} {
		addresses, ports := listAddressFields(family), expr.Payload{Base: expr.PayloadBaseTransportHeader, Len: 4}
		hashAddresses.AddRule(nftrule.MatchFamily(family), hashFields(addresses, hashSeed, len(cell.Buckets)), storePacketMark, nftrule.GoTo(assign))
		hashFlow.AddRule(nftrule.MatchFamily(family), hashFields(append(addresses, ports), hashSeed, len(cell.Buckets)), storePacketMark)
	}
	if cell.LoadBuckets != nil {
		hashFlow.AddRule(matchSYN(true), nftrule.GoTo(addBucketChain(table, "assign_by_load"+suffix, cell.LoadBuckets)))
	}
	hashFlow.AddRule(nftrule.GoTo(assign))
	return hashFlow, hashAddresses
}

// addBucketChain adds a chain that pins a flow to the proxy of the bucket in
// the packet's mark.
func addBucketChain(table *nftrule.Table, name string, buckets []flowtable.Proxy) nftrule.Chain {
	marks := make([]nftables.SetElement, len(buckets))
	for bucket, proxy := range buckets {
		marks[bucket] = nftables.SetElement{Key: encodeNumber(uint32(bucket)), Val: getPeer(proxy).encodeMark()}
	}
	assign := table.AddChain(nftables.Chain{Name: name})
	assign.AddRule(loadPacketMark, table.MapValue(nftables.TypeMark, nftables.TypeMark, marks), storeFlowMark, loadFlowMark, storePacketMark, nftrule.Accept)
	assign.AddRule(nftrule.Drop)
	return assign
}

func listAddressFields(family nftrule.Family) []expr.Payload {
	return []expr.Payload{
		{Base: expr.PayloadBaseNetworkHeader, Offset: family.SourceOffset, Len: family.AddressLength},
		{Base: expr.PayloadBaseNetworkHeader, Offset: family.DestinationOffset, Len: family.AddressLength},
	}
}

// hashFields loads the flowtable.ComputeHash of fields, whose lengths are multiples of 4.
func hashFields(fields []expr.Payload, seed uint32, modulus int) nftrule.Clause {
	var clause nftrule.Clause
	var length uint32
	for _, field := range fields {
		field.DestRegister = unix.NFT_REG32_00 + length/4
		length += field.Len
		clause = append(clause, &field)
	}
	return append(clause, &expr.Hash{
		Type: expr.HashTypeJenkins, Seed: seed, Modulus: uint32(modulus),
		SourceRegister: nftrule.Register, Length: length, DestRegister: nftrule.Register,
	})
}
