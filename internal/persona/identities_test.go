package persona

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math/big"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
)

var testAddress = netip.MustParseAddr("203.0.113.9")

func openFixedIdentities(t testing.TB, directory string) *Identities {
	const fixedSecret = `{"version":1,"key":"AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=","creation_time":"2026-01-02T03:04:05Z"}`
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, SecretFileName), []byte(fixedSecret), 0o600))
	identities, err := OpenIdentities(directory)
	testenv.RequireNoError(t, err)
	return identities
}

func getIdentity(t testing.TB, identities *Identities, address netip.Addr) *Identity {
	identity, err := identities.Get(&Persona{}, address)
	testenv.RequireNoError(t, err)
	return identity
}

// hashIdentity covers everything that an attacker can see.
func hashIdentity(t *testing.T, identity *Identity) string {
	digest := sha256.New()
	for _, key := range identity.HostKeys {
		encoded, err := x509.MarshalPKIXPublicKey(key.Public())
		testenv.RequireNoError(t, err)
		digest.Write(encoded)
	}
	certificate, err := identity.GetCertificate(nil)
	testenv.RequireNoError(t, err)
	fmt.Fprint(digest, identity.Hostname, identity.BootTime.Unix(), identity.Seed, certificate.Certificate)
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// If this test fails, an upgrade would change the host keys of every deployment.
func TestIdentityNeverChanges(t *testing.T) {
	const expected = "d11bde78ddfe5d5b0d8aea201bac76e95d488008c16865aef3394092d3f5ff24"
	directory := t.TempDir()
	for _, cacheState := range []string{"empty", "valid", "corrupt"} {
		paths, err := filepath.Glob(filepath.Join(directory, "primes", "*"))
		testenv.RequireNoError(t, err)
		for _, path := range paths {
			if cacheState == "corrupt" {
				testenv.RequireNoError(t, os.WriteFile(path, make([]byte, 224), 0o600))
			}
		}
		if actual := hashIdentity(t, getIdentity(t, openFixedIdentities(t, directory), testAddress)); actual != expected {
			t.Errorf("with the cache %s, the identity has the hash %s, expected %s", cacheState, actual, expected)
		}
	}
}

func TestKeysAndCertificateAreValid(t *testing.T) {
	identity := getIdentity(t, openFixedIdentities(t, t.TempDir()), testAddress)
	digest, publicKey := sha256.Sum256(nil), identity.HostKeys[0].Public().(*rsa.PublicKey)
	signature, err := identity.HostKeys[0].Sign(rand.Reader, digest[:], crypto.SHA256)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, rsa.VerifyPKCS1v15(publicKey, crypto.SHA256, digest[:], signature))
	if publicKey.N.BitLen() != 3072 {
		t.Errorf("the modulus has %d bits, expected 3072", publicKey.N.BitLen())
	}
	chain, err := identity.GetCertificate(nil)
	testenv.RequireNoError(t, err)
	certificate, err := x509.ParseCertificate(chain.Certificate[0])
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, certificate.VerifyHostname(identity.Hostname))
	testenv.RequireNoError(t, certificate.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature))
}

func TestAddressesHaveDistinctIdentities(t *testing.T) {
	directory := t.TempDir()
	identities, seen := openFixedIdentities(t, directory), map[string]bool{}
	for address := netip.MustParseAddr("198.18.0.0"); address.As4()[2] < 8; address = address.Next() {
		identity := getIdentity(t, identities, address)
		for _, value := range []any{identity.Hostname, identity.Seed, identity.HostKeys[1].Public(), identity.HostKeys[2].Public()} {
			if seen[fmt.Sprint(value)] {
				t.Fatalf("%s repeats the value %v", address, value)
			}
			seen[fmt.Sprint(value)] = true
		}
	}
	testenv.RequireNoError(t, identities.Warm(t.Context(), []Service{{&Persona{}, testAddress, "ssh"}}, 1))
	if primes, _ := os.ReadDir(filepath.Join(directory, "primes")); len(primes) != 2 {
		t.Errorf("%d primes were computed, expected only the 2 of the warmed address", len(primes))
	}
}

func TestConcurrentOpensAgreeOnTheSecret(t *testing.T) {
	directory := t.TempDir()
	var keys [8]string
	var group sync.WaitGroup
	for index := range keys {
		group.Go(func() {
			if identities, err := OpenIdentities(directory); err == nil {
				keys[index] = string(identities.secret.Key)
			}
		})
	}
	group.Wait()
	for _, key := range keys {
		if key == "" || key != keys[0] {
			t.Fatalf("the keys differ: %x", keys)
		}
	}
}

func TestSieveSkipsNoPrime(t *testing.T) {
	for exponent := range uint(20) {
		start := new(big.Int).SetBit(new(big.Int).Lsh(big.NewInt(3), 100+exponent), 0, 1)
		expected := new(big.Int).Set(start)
		for !expected.ProbablyPrime(0) {
			expected.Add(expected, big.NewInt(2))
		}
		if actual := findNextPrime(start); actual.Cmp(expected) != 0 {
			t.Errorf("the prime after %s is %s, expected %s", start, actual, expected)
		}
	}
}

func BenchmarkIdentity(b *testing.B) {
	for _, protocolName := range []string{"ssh", "smtp"} {
		b.Run(protocolName, func(b *testing.B) {
			identities, address := openFixedIdentities(b, b.TempDir()), testAddress
			for b.Loop() {
				address = address.Next()
				testenv.RequireNoError(b, identities.Warm(b.Context(), []Service{{&Persona{}, address, protocolName}}, 1))
			}
		})
	}
}

func TestProxyCreatesNoSecret(t *testing.T) {
	directory := t.TempDir()
	if _, err := OpenExistingIdentities(directory); err == nil {
		t.Error("a directory without a secret was opened")
	}
	_, createErr := OpenIdentities(directory)
	if _, err := OpenExistingIdentities(directory); createErr != nil || err != nil {
		t.Error(createErr, err)
	}
}
