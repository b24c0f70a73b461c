package kex

import (
	"bytes"
	"testing"
)

func TestSelectGroup(t *testing.T) {
	for request, expectedBits := range map[[3]uint32]int{
		{1024, 1024, 8192}: 2048, {2048, 3000, 8192}: 3072, {2048, 5000, 5000}: 4096, {2048, 9000, 9000}: 8192,
		{2100, 2100, 2200}: 2048, {1024, 1024, 1024}: 0, {4096, 2048, 8192}: 0, {9000, 9000, 9000}: 0,
	} {
		actualBits := 0
		if group, err := SelectGroup(request[0], request[1], request[2]); err == nil {
			actualBits = group.Prime.BitLen()
		}
		if actualBits != expectedBits {
			t.Errorf("request %v selected %d bits, expected %d", request, actualBits, expectedBits)
		}
	}
}

func TestDegenerateKeysAreRejected(t *testing.T) {
	for _, method := range Methods {
		for _, key := range [][]byte{nil, {1}, make([]byte, 32), make([]byte, 1190), append([]byte{0}, getGroup18().Prime.Bytes()...)} {
			if method.Name == GroupExchange {
				continue
			}
			if _, _, err := method.ComputeSecret(key); err == nil {
				t.Errorf("%s accepted the key %.8x of %d bytes", method.Name, key, len(key))
			}
		}
	}
}

func BenchmarkComputeSecret(b *testing.B) {
	for _, method := range Methods {
		size, isMeasured := map[string]int{"sntrup761x25519-sha512": 1190, "curve25519-sha256": 32, "diffie-hellman-group18-sha512": 1023}[method.Name]
		if !isMeasured {
			continue
		}
		b.Run(method.Name, func(b *testing.B) {
			key := bytes.Repeat([]byte{7}, size)
			for b.Loop() {
				if _, _, err := method.ComputeSecret(key); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
