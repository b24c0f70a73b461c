package config

import (
	"cmp"
	"math/big"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/generic"
)

// Capacity is what serves one protocol of one persona. A decoy counts for each of its protocols, which share its sessions.
type Capacity struct {
	Persona, Protocol string
	AddressCount      *big.Int
	Cheap, Full       TierCapacity
}

// TierCapacity omits drained decoys.
type TierCapacity struct{ DecoyCount, SessionCount int }

// ListCapacities returns one entry for each persona and protocol of the services, sorted.
func (d *Deployment) ListCapacities() (capacities []Capacity) {
	ranges := map[[2]string][]AddressRange{}
	for _, service := range d.Services {
		for _, protocolName := range service.Ports {
			key := [2]string{service.Persona, protocolName}
			ranges[key] = append(ranges[key], service.Addresses)
		}
	}
	for key, addresses := range ranges {
		decoyProtocol := d.GetDecoyProtocol(key[1])
		capacities = append(capacities, Capacity{
			Persona: key[0], Protocol: key[1], AddressCount: countAddresses(addresses),
			Cheap: d.sumCapacity(protocol.Cheap, key[0], decoyProtocol), Full: d.sumCapacity(protocol.Full, key[0], decoyProtocol),
		})
	}
	slices.SortFunc(capacities, func(a, b Capacity) int {
		return cmp.Or(cmp.Compare(a.Persona, b.Persona), cmp.Compare(a.Protocol, b.Protocol))
	})
	return capacities
}

func (d *Deployment) sumCapacity(tier protocol.Tier, personaName, protocolName string) (sum TierCapacity) {
	isBundled := protocolName != generic.RawName && !d.definesProtocol(protocolName) && slices.Contains(adapters.ListNames(), protocolName)
	for _, host := range d.ListDecoyHosts() {
		for _, member := range host.Decoys {
			if member.Tier == tier && member.Persona == personaName && !member.Drained && (isBundled || host.External != nil) && host.ServesProtocol(member, protocolName) {
				sum.DecoyCount, sum.SessionCount = sum.DecoyCount+1, sum.SessionCount+host.GetSlotLimit(member)
			}
		}
	}
	return sum
}

// countAddresses counts an address once, in however many of ranges it is.
func countAddresses(ranges []AddressRange) *big.Int {
	slices.SortFunc(ranges, func(a, b AddressRange) int { return a.First.Compare(b.First) })
	count := new(big.Int)
	for index := 0; index < len(ranges); {
		merged := ranges[index]
		for index++; index < len(ranges) && merged.Contains(ranges[index].First); index++ {
			if merged.Last.Less(ranges[index].Last) {
				merged.Last = ranges[index].Last
			}
		}
		count.Add(count, new(big.Int).SetBytes(merged.Last.AsSlice())).Sub(count, new(big.Int).SetBytes(merged.First.AsSlice())).Add(count, big.NewInt(1))
	}
	return count
}
