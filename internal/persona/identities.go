package persona

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// identityCacheLimit is the number of identities that stay in memory.
const identityCacheLimit = 1 << 16

// Identities derives the Identity of each address from a shared secret. It is
// safe for concurrent use.
type Identities struct {
	secret         secret
	primeDirectory string
	// isCold is set during WarmAtStart.
	isCold atomic.Bool
	// searchTokens has an element for each running search for a prime.
	searchTokens chan struct{}

	mutex sync.Mutex
	cache map[identityKey]*Identity
}

// identityKey holds everything besides the secret that an Identity depends on.
type identityKey struct {
	address  netip.Addr
	hostname string
	bootTime time.Time
	// hostnamePattern is that of a Role.
	hostnamePattern string
}

// OpenIdentities reads the secret in directory, after creating it if it is missing.
func OpenIdentities(directory string) (*Identities, error) {
	return openIdentities(directory, runtime.NumCPU())
}

func openIdentities(directory string, searchLimit int) (*Identities, error) {
	loaded, err := loadSecret(directory)
	if err != nil {
		return nil, err
	}
	return &Identities{
		secret: loaded, primeDirectory: filepath.Join(directory, "primes"),
		searchTokens: make(chan struct{}, searchLimit), cache: map[identityKey]*Identity{},
	}, nil
}

// OpenExistingIdentities is OpenIdentities for a proxy, whose own secret would give
// each address a second set of host keys. Missing RSA keys take at most half of its cores.
func OpenExistingIdentities(directory string) (*Identities, error) {
	if _, err := os.Stat(filepath.Join(directory, SecretFileName)); err != nil {
		return nil, fmt.Errorf("copy the identity secret from another proxy, or from where `decoysplice init` ran: %w", err)
	}
	return openIdentities(directory, (runtime.NumCPU()+1)/2)
}

// ComputeDigest returns a text that identifies the secret and does not reveal it.
func (i *Identities) ComputeDigest() string {
	var digest [16]byte
	i.secret.deriveBytes(digest[:], fmt.Sprint("digest ", i.secret.CreationTime.UnixNano()))
	return hex.EncodeToString(digest[:])
}

// SelectRole returns the role of address, which has the services protocolNames, or nil.
func (i *Identities) SelectRole(p *Persona, address netip.Addr, protocolNames []string) *Role {
	var number [2]byte
	i.secret.deriveBytes(number[:], address.Unmap().String()+" role")
	return p.selectRole(protocolNames, binary.BigEndian.Uint16(number[:]))
}

// Get returns the identity of an address without a role. It does not compute RSA keys.
func (i *Identities) Get(p *Persona, address netip.Addr) (*Identity, error) {
	return i.GetWithRole(p, nil, address)
}

// GetWithRole is Get with the host name of role, which may be nil.
func (i *Identities) GetWithRole(p *Persona, role *Role, address netip.Addr) (*Identity, error) {
	key := identityKey{address: address.Unmap(), hostname: p.Hostname, bootTime: p.BootTime.UTC()}
	if role != nil {
		key.hostnamePattern = role.Hostname
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if identity, ok := i.cache[key]; ok {
		return identity, nil
	}
	identity, err := i.deriveIdentity(key)
	if err != nil {
		return nil, fmt.Errorf("derive the identity of %s: %w", address, err)
	}
	if len(i.cache) >= identityCacheLimit {
		for evicted := range i.cache {
			delete(i.cache, evicted)
			break
		}
	}
	i.cache[key] = identity
	return identity, nil
}

func (i *Identities) deriveIdentity(key identityKey) (*Identity, error) {
	// The sizes are the defaults of ssh-keygen and of Debian's ssl-cert package.
	const hostKeyBits, certificateKeyBits = 3072, 2048
	const day = 24 * time.Hour
	label := key.address.String()
	identity := &Identity{Hostname: key.hostname, BootTime: key.bootTime}
	if identity.Hostname == "" {
		identity.Hostname = i.deriveHostname(key.address, key.hostnamePattern)
	}
	if identity.BootTime.IsZero() {
		identity.BootTime = i.secret.CreationTime.Add(-i.deriveDuration(label+" uptime", 3*day, 120*day))
	}
	i.secret.deriveBytes(identity.Seed[:], label+" seed")

	var scalar, seed [32]byte
	i.secret.deriveBytes(scalar[:], label+" ecdsa")
	scalar[0] &= 0x7f // keeps the scalar below the order of P-256
	ecdsaKey, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return nil, err
	}
	i.secret.deriveBytes(seed[:], label+" ed25519")
	identity.HostKeys = []crypto.Signer{i.newRSAKey(label+" rsa", hostKeyBits), ecdsaKey, ed25519.NewKeyFromSeed(seed[:])}

	getCertificate := sync.OnceValues(func() (*tls.Certificate, error) {
		var serialNumber [20]byte
		i.secret.deriveBytes(serialNumber[:], label+" serial number")
		installTime := identity.BootTime.Add(-i.deriveDuration(label+" install time", day, 500*day))
		return createCertificate(identity.Hostname, serialNumber, installTime, i.newRSAKey(label+" tls", certificateKeyBits))
	})
	identity.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate() }
	return identity, nil
}

// deriveDuration returns whole seconds in [minimum, maximum).
func (i *Identities) deriveDuration(label string, minimum, maximum time.Duration) time.Duration {
	var value [8]byte
	i.secret.deriveBytes(value[:], label)
	return (minimum + time.Duration(binary.BigEndian.Uint64(value[:])%uint64(maximum-minimum))).Truncate(time.Second)
}

var (
	hostnameRoles = [16]string{"app", "api", "web", "db", "mail", "cache", "build", "batch", "files", "backup", "worker", "edge", "node", "core", "data", "ops"}
	hostnameSites = [16]string{"fra", "ams", "lon", "par", "nyc", "iad", "sfo", "dal", "sgp", "tor", "prod", "stage", "int", "dmz", "east", "west"}
)

// deriveHostname spells a keyed permutation (a Feistel network) of the last 16
// bits of address, so addresses that differ only in those never share a name. pattern may be empty.
func (i *Identities) deriveHostname(address netip.Addr, pattern string) string {
	const roundCount = 6
	octets := address.As16()
	left, right := octets[14], octets[15]
	for round := range roundCount {
		var mask [1]byte
		i.secret.deriveBytes(mask[:], fmt.Sprintf("%x hostname %d %d", octets[:14], round, right))
		left, right = right, left^mask[0]
	}
	site, number := hostnameSites[left&0xf], int(left>>4)<<8+int(right)+1
	switch {
	case pattern == "":
		return fmt.Sprintf("%s-%s-%02d", hostnameRoles[left>>4], site, int(right)+1)
	case !strings.Contains(pattern, "{site}"):
		number += int(left&0xf) << 12
	}
	return strings.NewReplacer("{site}", site, "{number}", fmt.Sprintf("%02d", number)).Replace(pattern)
}
