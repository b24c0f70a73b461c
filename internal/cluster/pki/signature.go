package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
)

// signaturePrefix separates signed messages from what TLS signs with the same key.
const signaturePrefix = "decoysplice signed message\x00"

// Signature proves the origin of a message that a third party passes on.
type Signature struct {
	// Certificate is the signer's, in DER.
	Certificate []byte `json:"certificate"`
	Value       []byte `json:"value"`
}

// SignMessage returns nil if the key is not of the type that an Authority issues.
func (c *Credentials) SignMessage(message []byte) *Signature {
	key, ok := c.certificate.PrivateKey.(ed25519.PrivateKey)
	if !ok {
		return nil
	}
	return &Signature{Certificate: c.certificate.Leaf.Raw, Value: ed25519.Sign(key, append([]byte(signaturePrefix), message...))}
}

// VerifyMessage returns nil if a certificate of role that is not revoked has signed
// message. That certificate may have expired since.
func (c *Credentials) VerifyMessage(message []byte, signature Signature, role Role) error {
	certificate, err := x509.ParseCertificate(signature.Certificate)
	if err != nil {
		return fmt.Errorf("parse the signer's certificate: %w", err)
	}
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: c.roots, DNSName: role.ServerName(), CurrentTime: certificate.NotAfter}); err != nil {
		return fmt.Errorf("verify the signer's certificate: %w", err)
	}
	if err := c.CheckRevocation(certificate); err != nil {
		return err
	}
	return certificate.CheckSignature(x509.PureEd25519, append([]byte(signaturePrefix), message...), signature.Value)
}
