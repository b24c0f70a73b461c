// Package protocoltest runs adapters, emulators and servers in tests, without a
// proxy. Its sockets are on the loopback interface.
package protocoltest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// Binding is the binding of every session that the package opens.
var Binding = protocol.Binding{SessionID: "0123456789abcdef", Hostname: "web01", BootTime: time.Unix(1_790_000_000, 0)}

// Host is a protocol.Host that keeps events in memory and does not pace.
type Host struct {
	Profile persona.Persona

	mutex  sync.Mutex
	events []event.Event
}

// Persona implements protocol.Host.
func (h *Host) Persona() *persona.Persona { return &h.Profile }

// Identity implements protocol.Host.
func (h *Host) Identity() *persona.Identity {
	return &persona.Identity{Hostname: Binding.Hostname, GetCertificate: generateCertificate}
}

// Record implements protocol.Host.
func (h *Host) Record(details event.Event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.events = append(h.events, details)
}

// Pace implements protocol.Host.
func (h *Host) Pace(persona.Phase, time.Time) {}

// Inject implements protocol.Host.
func (h *Host) Inject(protocol.Message) {}

// ListEvents returns the events that have been recorded.
func (h *Host) ListEvents() []event.Event {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.events)
}

func generateCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}
