// Package pki issues and checks the certificates with which nodes authenticate
// each other. A certificate names one node and one role, and every server
// lists the roles that may call it.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"iter"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Role is the function that a certificate authorizes.
type Role string

// The roles. An analyst reads the capture log and the cluster's status; an
// operator may also change the cluster. A monitor reads only metrics and health.
const (
	RoleController Role = "controller"
	RoleSwitch     Role = "switch"
	RoleProxy      Role = "proxy"
	RoleCapture    Role = "capture"
	RoleAgent      Role = "agent"
	RoleIndexer    Role = "indexer"
	RoleOperator   Role = "operator"
	RoleAnalyst    Role = "analyst"
	RoleMonitor    Role = "monitor"
)

// ServerName returns the DNS name that all certificates of the role hold, and
// no others.
func (r Role) ServerName() string { return string(r) + ".decoysplice.internal" }

// Files holds the paths of one node's PEM files.
type Files struct {
	Authority   string
	Certificate string
	Key         string
}

// GetFiles returns the paths of the files of name in a PKI directory.
func GetFiles(directory, name string) Files {
	return Files{
		Authority:   filepath.Join(directory, AuthorityName+".crt"),
		Certificate: filepath.Join(directory, name+".crt"),
		Key:         filepath.Join(directory, name+".key"),
	}
}

// Credentials is one node's key and certificate, and the authority it trusts.
type Credentials struct {
	Name string
	Role Role

	certificate tls.Certificate
	roots       *x509.CertPool
	authority   *x509.Certificate
	revoked     revocationList
	// catchUp is nil unless the credentials are those of a member of the cluster.
	catchUp atomic.Pointer[catchUp]
	// userExpiries maps the Role of a user to the expiry of its last client certificate.
	userExpiries sync.Map
}

// Load reads the credentials of name from a PKI directory.
func Load(directory, name string) (*Credentials, error) {
	files := GetFiles(directory, name)
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, fmt.Errorf("load the certificate of %q: %w", name, err)
	}
	authority, err := os.ReadFile(files.Authority)
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s contains no PEM certificate", files.Authority)
	}
	chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots})
	if err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", files.Certificate, files.Authority, err)
	}
	subject, role := parseSubject(certificate.Leaf)
	if subject != name {
		return nil, fmt.Errorf("%s was issued to %q, expected %q", files.Certificate, subject, name)
	}
	revocations, err := loadRevocations(directory)
	if err != nil {
		return nil, err
	}
	return &Credentials{
		Name: name, Role: role, certificate: certificate, roots: roots, authority: chains[0][len(chains[0])-1],
		revoked: revocationList{revocations: revocations},
	}, nil
}

// GetExpiry returns when the certificate expires.
func (c *Credentials) GetExpiry() time.Time { return c.certificate.Leaf.NotAfter }

// CheckExpiry returns an error if the certificate or its authority expires within ExpiryWarningPeriod.
func (c *Credentials) CheckExpiry() error {
	return errors.Join(CheckExpiry(c.certificate.Leaf), CheckExpiry(c.authority))
}

// GetAuthorityExpiry returns when the authority's certificate expires.
func (c *Credentials) GetAuthorityExpiry() time.Time { return c.authority.NotAfter }

// ListUserExpiries iterates over the users that have called, with the expiry of the last certificate of each.
func (c *Credentials) ListUserExpiries() iter.Seq2[Role, time.Time] {
	return func(yield func(Role, time.Time) bool) {
		c.userExpiries.Range(func(role, expiry any) bool { return yield(role.(Role), expiry.(time.Time)) })
	}
}

// ExpiryWarningPeriod equals that of the alert CertificateExpiring.
const ExpiryWarningPeriod = 30 * 24 * time.Hour

// CheckExpiry returns an error if certificate expires within ExpiryWarningPeriod.
func CheckExpiry(certificate *x509.Certificate) error {
	if time.Until(certificate.NotAfter) > ExpiryWarningPeriod {
		return nil
	}
	return fmt.Errorf("the certificate of %q expires on %s", certificate.Subject.CommonName, certificate.NotAfter.Format(time.DateOnly))
}

// ServerConfig returns a configuration that accepts only clients whose role is
// in allowed, and whose certificate is not revoked.
func (c *Credentials) ServerConfig(allowed ...Role) *tls.Config {
	shared := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.certificate},
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ClientCAs:                   c.roots,
		DynamicRecordSizingDisabled: true,
	}
	shared.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config, client := shared.Clone(), &connectedPeer{socket: hello.Conn}
		// Unlike VerifyPeerCertificate, this also runs on resumed sessions.
		config.VerifyConnection = func(state tls.ConnectionState) error {
			name, role := GetPeer(state)
			if role == RoleOperator || role == RoleAnalyst || role == RoleMonitor {
				c.userExpiries.Store(role, state.PeerCertificates[0].NotAfter)
				c.waitForRelease()
			}
			if !slices.Contains(allowed, role) {
				return fmt.Errorf("client %q has role %q, expected one of %q", name, role, allowed)
			}
			return c.revoked.checkPeer(state, client)
		}
		return config, nil
	}
	return shared
}

// ClientConfig returns a configuration that accepts only servers of one role. A connection
// that outlasts one request must be made by NewClientConn.
func (c *Credentials) ClientConfig(server Role) *tls.Config {
	newVerifier := func(peer *connectedPeer) func(tls.ConnectionState) error {
		return func(state tls.ConnectionState) error { return c.revoked.checkPeer(state, peer) }
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.certificate},
		RootCAs:                     c.roots,
		DynamicRecordSizingDisabled: true,
		ServerName:                  server.ServerName(),
		VerifyConnection:            newVerifier(nil),
		// crypto/tls gives a client's callbacks no socket. Only NewClientConn calls this one.
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return &tls.Config{VerifyConnection: newVerifier(&connectedPeer{socket: hello.Conn})}, nil
		},
	}
}

// NewClientConn is tls.Client. If config is a ClientConfig, the revocation of the server's
// certificate closes socket.
func NewClientConn(socket net.Conn, config *tls.Config) *tls.Conn {
	if config != nil && config.GetConfigForClient != nil {
		bound, _ := config.GetConfigForClient(&tls.ClientHelloInfo{Conn: socket}) // It never fails.
		config = config.Clone()
		config.VerifyConnection = bound.VerifyConnection
	}
	return tls.Client(socket, config)
}

// GetPeer returns the identity of the other side of a connection. Both results
// are empty if it sent no certificate.
func GetPeer(state tls.ConnectionState) (name string, role Role) {
	if len(state.PeerCertificates) == 0 {
		return "", ""
	}
	return parseSubject(state.PeerCertificates[0])
}

func parseSubject(certificate *x509.Certificate) (name string, role Role) {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		role = Role(units[0])
	}
	return certificate.Subject.CommonName, role
}
