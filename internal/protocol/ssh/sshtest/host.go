// Package sshtest provides a host and a packet-level client for tests of the SSH
// adapter.
package sshtest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"errors"
	"sync"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// The account of a Host.
const (
	User     = "root"
	Password = "test-password"
)

// GetIdentity returns the identity that all hosts of the process share.
var GetIdentity = sync.OnceValue(func() *persona.Identity {
	rsaKey, rsaErr := rsa.GenerateKey(rand.Reader, 2048)
	ecdsaKey, ecdsaErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	_, ed25519Key, ed25519Err := ed25519.GenerateKey(rand.Reader)
	if err := errors.Join(rsaErr, ecdsaErr, ed25519Err); err != nil {
		panic(err)
	}
	return &persona.Identity{HostKeys: []crypto.Signer{rsaKey, ecdsaKey, ed25519Key}}
})

// Host is a protocol.Host that keeps its events in memory and does not pace.
type Host struct {
	persona persona.Persona
	mutex   sync.Mutex
	events  []event.Event
}

// NewHost returns a host whose persona has settings as Services["ssh"].
func NewHost(settings map[string]string) *Host {
	return &Host{persona: persona.Persona{
		Name:     "test",
		Accounts: []persona.Account{{Protocol: "ssh", User: User, Password: Password}},
		Services: map[string]map[string]string{"ssh": settings},
	}}
}

// Persona implements protocol.Host.
func (h *Host) Persona() *persona.Persona { return &h.persona }

// Identity implements protocol.Host.
func (h *Host) Identity() *persona.Identity { return GetIdentity() }

// Pace implements protocol.Host.
func (h *Host) Pace(persona.Phase, time.Time) {}

// Inject implements protocol.Host. SSH has no out-of-band input.
func (h *Host) Inject(protocol.Message) {}

// Record implements protocol.Host.
func (h *Host) Record(details event.Event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.events = append(h.events, details)
}

// ListEvents returns the recorded events of type T.
func ListEvents[T event.Event](host *Host) (matches []T) {
	host.mutex.Lock()
	defer host.mutex.Unlock()
	for _, details := range host.events {
		if match, ok := details.(T); ok {
			matches = append(matches, match)
		}
	}
	return matches
}
