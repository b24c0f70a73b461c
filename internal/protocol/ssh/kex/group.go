package kex

import (
	"bufio"
	"bytes"
	"compress/gzip"
	cryptorand "crypto/rand"
	_ "embed"
	"fmt"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"strings"
	"sync"

	"decoysplice/internal/protocol/ssh/wire"
)

const (
	minGroupBits = 2048
	maxGroupBits = 8192
	// exponentBits is more than twice the strength of the largest group.
	exponentBits = 512
	// maxMPIntSize is OpenSSH's limit on an encoded integer.
	maxMPIntSize = 16384/8 + 1
)

// compressedModuli is /etc/ssh/moduli of Debian's OpenSSH 9.2p1 (BSD licence).
// The file is public, so a prime that is not in it would identify the server.
//
//go:embed moduli.gz
var compressedModuli []byte

// Group is a finite-field Diffie-Hellman group.
type Group struct {
	Prime, Generator *big.Int
}

// The groups of RFC 3526.
var (
	getGroup14 = sync.OnceValue(func() Group { return newMODPGroup(2048, 124476) })
	getGroup16 = sync.OnceValue(func() Group { return newMODPGroup(4096, 240904) })
	getGroup18 = sync.OnceValue(func() Group { return newMODPGroup(8192, 4743158) })
)

// newMODPGroup evaluates 2^n - 2^(n-64) - 1 + 2^64 * (floor(2^(n-130) * pi) + offset).
func newMODPGroup(bitCount uint, offset int64) Group {
	prime := computeScaledPi(bitCount - 130)
	prime.Add(prime, big.NewInt(offset)).Lsh(prime, 64)
	prime.Add(prime, newPowerOfTwo(bitCount)).Sub(prime, newPowerOfTwo(bitCount-64)).Sub(prime, big.NewInt(1))
	return Group{Prime: prime, Generator: big.NewInt(2)}
}

func newPowerOfTwo(exponent uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), exponent) }

// computeScaledPi returns floor(2^scale * pi), from pi = 2 * (1 + 1/3 + 1*2/(3*5) + ...).
func computeScaledPi(scale uint) *big.Int {
	const guardBits = 64
	sum, term := new(big.Int), newPowerOfTwo(scale+guardBits+1)
	for index := int64(1); term.Sign() > 0; index++ {
		sum.Add(sum, term)
		term.Mul(term, big.NewInt(index)).Quo(term, big.NewInt(2*index+1))
	}
	return sum.Rsh(sum, guardBits)
}

// getModuli returns the groups of the moduli file, in lists of ascending size.
var getModuli = sync.OnceValue(func() (lists [][]Group) {
	const generatorColumn, primeColumn = 5, 6
	reader, err := gzip.NewReader(bytes.NewReader(compressedModuli))
	if err != nil {
		panic(fmt.Sprintf("embedded moduli file: %v", err))
	}
	previousBits := 0
	for scanner := bufio.NewScanner(reader); scanner.Scan(); {
		if columns := strings.Fields(scanner.Text()); columns[0] != "#" {
			generator, _ := new(big.Int).SetString(columns[generatorColumn], 16)
			prime, _ := new(big.Int).SetString(columns[primeColumn], 16)
			if prime.BitLen() != previousBits {
				lists, previousBits = append(lists, nil), prime.BitLen()
			}
			lists[len(lists)-1] = append(lists[len(lists)-1], Group{Prime: prime, Generator: generator})
		}
	}
	return lists
})

// SelectGroup answers a group exchange request as sshd does: with a random group
// of the smallest permitted size from preferredBits on, or else of the largest.
func SelectGroup(minBits, preferredBits, maxBits uint32) (Group, error) {
	if preferredBits < minBits || maxBits < max(preferredBits, minGroupBits) || minBits > maxGroupBits {
		return Group{}, fmt.Errorf("invalid group sizes %d <= %d <= %d", minBits, preferredBits, maxBits)
	}
	var candidates []Group
	for _, groups := range getModuli() {
		if size := uint32(groups[0].Prime.BitLen()); minBits <= size && size <= maxBits {
			if candidates = groups; size >= preferredBits {
				break
			}
		}
	}
	switch {
	case len(candidates) > 0:
		return candidates[rand.IntN(len(candidates))], nil
	case maxBits < 3072:
		return getGroup14(), nil
	case maxBits < 6144:
		return getGroup16(), nil
	default:
		return getGroup18(), nil
	}
}

// ComputeSecret is the Method.ComputeSecret of the group. The public values are
// mpints without their length prefix.
func (g Group) ComputeSecret(clientValue []byte) (serverValue, secret []byte, err error) {
	clientKey := new(big.Int).SetBytes(clientValue)
	if !g.isValidKey(clientKey) || clientValue[0] >= 0x80 || len(clientValue) > maxMPIntSize {
		return nil, nil, fmt.Errorf("invalid Diffie-Hellman client key of %d bits", clientKey.BitLen())
	}
	exponent, err := cryptorand.Int(cryptorand.Reader, newPowerOfTwo(exponentBits))
	if err != nil {
		return nil, nil, err
	}
	serverValue = wire.Buffer{}.AppendMPInt(new(big.Int).Exp(g.Generator, exponent, g.Prime).Bytes())[4:]
	return serverValue, wire.Buffer{}.AppendMPInt(clientKey.Exp(clientKey, exponent, g.Prime).Bytes()), nil
}

// isValidKey applies OpenSSH's checks: below p-1, and at least four bits set.
func (g Group) isValidKey(key *big.Int) bool {
	setBitCount := 0
	for _, word := range key.Bits() {
		setBitCount += bits.OnesCount(uint(word))
	}
	return setBitCount >= 4 && key.Cmp(new(big.Int).Sub(g.Prime, big.NewInt(1))) < 0
}
