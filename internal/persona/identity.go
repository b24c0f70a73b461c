package persona

import (
	"crypto"
	"crypto/tls"
	"time"
)

// Identity is what distinguishes one public address from others of its
// persona. It is equal on every proxy.
type Identity struct {
	Hostname string
	BootTime time.Time
	// Seed is a stable secret of the address, for values such as SCRAM salts.
	Seed [32]byte
	// HostKeys holds the RSA, ECDSA and Ed25519 SSH host keys, in that order.
	// The RSA key is computed at its first use, unless Identities.Warm did that.
	HostKeys []crypto.Signer
	// GetCertificate returns the self-signed TLS certificate, which is computed
	// like the RSA host key. It fits tls.Config and ignores its argument.
	GetCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)
}
