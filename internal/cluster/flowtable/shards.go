package flowtable

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/cluster/config"
)

const (
	// ShardCount is the number of parts into which the pairs of a source and a public address are hashed.
	ShardCount = 1024
	// ShardSeed differs from the seed of the buckets, which would otherwise follow from the shard.
	ShardSeed = 0x5ca1ab1e
)

// FindShard returns what the kernel of a switch computes for a packet. It also determines
// where visits are stored, so a change needs a migration.
func FindShard(source, target netip.Addr) int {
	return ComputeHash(slices.Concat(source.Unmap().AsSlice(), target.Unmap().AsSlice()), ShardSeed, ShardCount)
}

// Homes has the cell of each shard while all cells work. It is empty in a deployment with one cell.
type Homes struct {
	cells   []config.CellShare
	indexes []int
	digest  uint32
}

// NewHomes takes the result of config.Deployment.ListCellShares.
func NewHomes(cells []config.CellShare) Homes {
	homes, hash := Homes{cells: cells}, xxhash.New()
	var targets []target
	for _, cell := range cells {
		targets = append(targets, target{name: cell.Name, weight: cell.Weight})
		fmt.Fprintln(hash, cell.Name, cell.Weight)
	}
	homes.indexes, homes.digest = assignEvenly(targets, ShardCount), uint32(hash.Sum64())|1
	return homes
}

// IsEmpty reports whether the deployment has one cell.
func (h Homes) IsEmpty() bool { return len(h.cells) == 0 }

// GetCell requires that h is not empty.
func (h Homes) GetCell(shard int) config.CellShare { return h.cells[h.indexes[shard]] }

// IsHome reports whether the named cell is that of shard.
func (h Homes) IsHome(shard int, cellName string) bool {
	return h.IsEmpty() || h.GetCell(shard).Name == cellName
}

// GetDigest returns a nonzero value that differs between assignments.
func (h Homes) GetDigest() uint32 { return h.digest }

// ComputeHash is the jhash expression of nftables: Bob Jenkins's lookup3, scaled to modulus.
func ComputeHash(key []byte, seed, modulus uint32) int {
	initial := 0xdeadbeef + uint32(len(key)) + seed
	state := [3]uint32{initial, initial, initial}
	for {
		var block [12]byte
		key = key[copy(block[:], key):]
		for index := range state {
			state[index] += binary.LittleEndian.Uint32(block[4*index:])
		}
		if len(key) == 0 {
			break
		}
		for round, rotation := range []int{4, 6, 8, 16, 19, 4} {
			target, next, previous := &state[round%3], state[(round+1)%3], &state[(round+2)%3]
			*target = (*target - *previous) ^ bits.RotateLeft32(*previous, rotation)
			*previous += next
		}
	}
	for round, rotation := range []int{14, 11, 25, 16, 4, 14, 24} {
		target, previous := &state[(round+2)%3], state[(round+1)%3]
		*target = (*target ^ previous) - bits.RotateLeft32(previous, rotation)
	}
	scaled, _ := bits.Mul32(state[2], modulus)
	return int(scaled)
}
