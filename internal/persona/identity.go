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
	HostKeys []crypto.Signer
	// Certificate is the self-signed TLS certificate.
	Certificate tls.Certificate
}
