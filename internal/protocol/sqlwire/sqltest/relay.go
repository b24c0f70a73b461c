package sqltest

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/netip"
	"sync"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/protocoltest"
)

var getCertificate = sync.OnceValues(func() (*tls.Certificate, error) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
})

// Host is a protocol.Host with the test accounts and a stable RSA certificate.
type Host struct{ protocoltest.Host }

// NewHost returns a host whose persona has the values service for protocolName.
func NewHost(protocolName string, service map[string]string) *Host {
	host := &Host{}
	host.Profile.Services = map[string]map[string]string{protocolName: service}
	for _, user := range []string{User, MD5User, CleartextUser} {
		host.Profile.Accounts = append(host.Profile.Accounts, persona.Account{Protocol: protocolName, User: user, Password: Password})
	}
	return host
}

// Identity implements protocol.Host.
func (*Host) Identity() *persona.Identity {
	return &persona.Identity{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate() }}
}

// ListLogins returns the recorded login attempts.
func (h *Host) ListLogins() (attempts []event.Login) {
	for _, recorded := range h.ListEvents() {
		if attempt, ok := recorded.(event.Login); ok {
			attempts = append(attempts, attempt)
		}
	}
	return attempts
}

// NewBinding returns the binding of a session from the loopback address.
func NewBinding(parameters map[string]string) protocol.Binding {
	binding := protocoltest.Binding
	binding.Source, binding.StartTime = netip.MustParseAddrPort("127.0.0.1:40000"), time.Now()
	binding.Login = protocol.Login{User: User, Database: Database, Parameters: parameters}
	return binding
}

// NewOpener returns an opener that logs in to the server at address.
func NewOpener(adapter protocol.Adapter, address string) protocoltest.Opener {
	dial := func(context.Context) (net.Conn, error) {
		socket, err := net.Dial("tcp", address)
		if err != nil {
			return nil, err
		}
		return socket, socket.SetDeadline(time.Now().Add(testenv.HangTimeout))
	}
	return func(binding protocol.Binding) (protocol.Conn, error) {
		socket, err := dial(context.Background())
		if err != nil {
			return nil, err
		}
		return adapter.Connect(context.Background(), socket, protocol.Server{Binding: binding, User: cmp.Or(binding.Login.User, User), Password: Password, Dial: dial})
	}
}
