package persona

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

const publicExponent = 65537

// lazyRSAKey is an RSA key that is computed at its first use.
type lazyRSAKey struct{ get func() *rsa.PrivateKey }

func (k lazyRSAKey) Public() crypto.PublicKey { return k.get().Public() }

func (k lazyRSAKey) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return k.get().Sign(random, digest, options)
}

// IsRSAKey reports the type of an element of Identity.HostKeys without computing it.
func IsRSAKey(signer crypto.Signer) bool {
	switch signer.(type) {
	case lazyRSAKey, *rsa.PrivateKey:
		return true
	}
	return false
}

// GetPrivateKey returns an element of Identity.HostKeys as a type of the standard library.
func GetPrivateKey(signer crypto.Signer) crypto.PrivateKey {
	if lazy, isLazy := signer.(lazyRSAKey); isLazy {
		return lazy.get()
	}
	return signer
}

// newRSAKey returns the key of label. rsa.GenerateKey cannot be used: its result
// is deliberately not a function of its random source.
func (i *Identities) newRSAKey(label string, bitCount int) lazyRSAKey {
	return lazyRSAKey{sync.OnceValue(func() *rsa.PrivateKey {
		p, q := i.loadPrime(label+" p", bitCount/16), i.loadPrime(label+" q", bitCount/16)
		one := big.NewInt(1)
		totient := new(big.Int).Mul(new(big.Int).Sub(p, one), new(big.Int).Sub(q, one))
		key := &rsa.PrivateKey{
			PublicKey: rsa.PublicKey{N: new(big.Int).Mul(p, q), E: publicExponent},
			D:         new(big.Int).ModInverse(big.NewInt(publicExponent), totient),
			Primes:    []*big.Int{p, q},
		}
		key.Precompute()
		return key
	})}
}

// loadPrime returns the prime of label, which has size bytes. A cache file holds
// the prime and a keyed checksum; an invalid one is replaced.
func (i *Identities) loadPrime(label string, size int) *big.Int {
	var name [16]byte
	i.secret.deriveBytes(name[:], label+" file name")
	path := filepath.Join(i.primeDirectory, hex.EncodeToString(name[:]))
	computeChecksum := func(prime []byte) []byte {
		checksum := make([]byte, 32)
		i.secret.deriveBytes(checksum, fmt.Sprintf("%s checksum %x", label, prime))
		return checksum
	}
	if cached, err := os.ReadFile(path); err == nil && len(cached) > size && bytes.Equal(cached[size:], computeChecksum(cached[:size])) {
		return new(big.Int).SetBytes(cached[:size])
	}

	start := make([]byte, size)
	i.secret.deriveBytes(start, label)
	// The bits 11 give the modulus its full length; a zero bit stops any carry.
	start[0] |= 0xc0
	start[size/2] &^= 1
	start[size-1] |= 1
	i.searchTokens <- struct{}{}
	prime := findNextPrime(new(big.Int).SetBytes(start))
	<-i.searchTokens

	err := os.MkdirAll(i.primeDirectory, 0o700)
	if err == nil {
		err = os.WriteFile(path, append(prime.Bytes(), computeChecksum(prime.Bytes())...), 0o600)
	}
	if err != nil {
		slog.Warn("cannot cache an RSA prime", "error", err)
	}
	return prime
}

// findNextPrime returns the lowest prime p >= start for which publicExponent
// does not divide p-1. start must be odd.
func findNextPrime(start *big.Int) *big.Int {
	const windowSize = 4096
	for base := new(big.Int).Set(start); ; base.Add(base, big.NewInt(2*windowSize)) {
		var excluded [windowSize]bool // index k stands for base + 2k
		excludeResidue := func(modulus, residue uint) {
			var remainder uint
			for _, word := range slices.Backward(base.Bits()) {
				_, remainder = bits.Div(remainder, uint(word), modulus)
			}
			distance := (modulus + residue - remainder) % modulus
			for index := (distance + distance%2*modulus) / 2; index < windowSize; index += modulus {
				excluded[index] = true
			}
		}
		for _, prime := range listSievePrimes() {
			excludeResidue(prime, 0)
		}
		excludeResidue(publicExponent, 1)
		for index, isExcluded := range excluded {
			if isExcluded {
				continue
			}
			if candidate := new(big.Int).Add(base, big.NewInt(int64(2*index))); candidate.ProbablyPrime(0) {
				return candidate
			}
		}
	}
}

// listSievePrimes returns the odd primes below the sieve's limit.
var listSievePrimes = sync.OnceValue(func() []uint {
	const limit = 1 << 18
	var primes []uint
	composite := make([]bool, limit)
	for number := uint(3); number < limit; number += 2 {
		if composite[number] {
			continue
		}
		primes = append(primes, number)
		for multiple := 3 * number; multiple < limit; multiple += 2 * number {
			composite[multiple] = true
		}
	}
	return primes
})
