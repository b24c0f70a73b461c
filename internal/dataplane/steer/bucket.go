package steer

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
)

// computeBucket returns what the rules of addSteeringRules compute for flow.
func computeBucket(services []config.Service, flow Flow) int {
	key := slices.Concat(flow.Source.Addr().AsSlice(), flow.Target.Addr().AsSlice())
	hashesAddressesOnly := slices.ContainsFunc(services, func(service config.Service) bool {
		return service.Addresses.Contains(flow.Target.Addr()) && flowtable.HashesAddressesOnly(service.Ports[flow.Target.Port()])
	})
	if !hashesAddressesOnly {
		key = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(key, flow.Source.Port()), flow.Target.Port())
	}
	bucket, _ := bits.Mul32(computeJenkinsHash(key, hashSeed), flowtable.BucketCount)
	return int(bucket)
}

// computeJenkinsHash is Bob Jenkins's lookup3, for a key that is not empty.
func computeJenkinsHash(key []byte, seed uint32) uint32 {
	initial := 0xdeadbeef + uint32(len(key)) + seed
	state := [3]uint32{initial, initial, initial}
	for {
		var block [12]byte
		key = key[copy(block[:], key):]
		for index := range state {
			state[index] += binary.NativeEndian.Uint32(block[4*index:])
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
	return state[2]
}
