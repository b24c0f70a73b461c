// Package kex implements the server's half of the SSH key agreement methods
// that OpenSSH 9.2 offers by default, and the derivation of keys from them.
package kex

import (
	"crypto/ecdh"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"hash"
	"slices"

	"decoysplice/internal/protocol/ssh/sntrup761"
	"decoysplice/internal/protocol/ssh/wire"
)

// GroupExchange names the method of RFC 4419, whose group is negotiated.
const GroupExchange = "diffie-hellman-group-exchange-sha256"

// Method is a key agreement method.
type Method struct {
	Name    string
	NewHash func() hash.Hash `snapshot:"-"`
	// ComputeSecret answers the client's public value. The secret is encoded as
	// the exchange hash requires. It is nil for GroupExchange: use the method
	// of the group that SelectGroup returns.
	ComputeSecret agreement `snapshot:"-"`
}

type agreement = func(clientValue []byte) (serverValue, secret []byte, err error)

// Methods lists the methods in OpenSSH's order of preference.
var Methods = []Method{
	{"sntrup761x25519-sha512", sha512.New, computeHybridSecret},
	{"sntrup761x25519-sha512@openssh.com", sha512.New, computeHybridSecret},
	{"curve25519-sha256", sha256.New, newCurveAgreement(ecdh.X25519())},
	{"curve25519-sha256@libssh.org", sha256.New, newCurveAgreement(ecdh.X25519())},
	{"ecdh-sha2-nistp256", sha256.New, newCurveAgreement(ecdh.P256())},
	{"ecdh-sha2-nistp384", sha512.New384, newCurveAgreement(ecdh.P384())},
	{"ecdh-sha2-nistp521", sha512.New, newCurveAgreement(ecdh.P521())},
	{GroupExchange, sha256.New, nil},
	{"diffie-hellman-group16-sha512", sha512.New, newGroupAgreement(getGroup16)},
	{"diffie-hellman-group18-sha512", sha512.New, newGroupAgreement(getGroup18)},
	{"diffie-hellman-group14-sha256", sha256.New, newGroupAgreement(getGroup14)},
}

// ComputeHash returns the method's hash of the concatenation of parts.
func (m Method) ComputeHash(parts ...[]byte) []byte {
	digest := m.NewHash()
	for _, part := range parts {
		digest.Write(part)
	}
	return digest.Sum(nil)
}

// DeriveKey implements RFC 4253, section 7.2.
func (m Method) DeriveKey(secret, exchangeHash, sessionID []byte, label byte, size int) []byte {
	if size == 0 {
		return nil
	}
	key := m.ComputeHash(secret, exchangeHash, []byte{label}, sessionID)
	for len(key) < size {
		key = append(key, m.ComputeHash(secret, exchangeHash, key)...)
	}
	return key[:size]
}

func newCurveAgreement(curve ecdh.Curve) agreement {
	return func(clientValue []byte) ([]byte, []byte, error) {
		serverValue, secret, err := computeCurveSecret(curve, clientValue)
		return serverValue, wire.Buffer{}.AppendMPInt(secret), err
	}
}

func newGroupAgreement(getGroup func() Group) agreement {
	return func(clientValue []byte) ([]byte, []byte, error) { return getGroup().ComputeSecret(clientValue) }
}

func computeCurveSecret(curve ecdh.Curve, clientValue []byte) (serverValue, secret []byte, err error) {
	clientKey, err := curve.NewPublicKey(clientValue)
	if err != nil {
		return nil, nil, fmt.Errorf("client key of %d bytes: %w", len(clientValue), err)
	}
	serverKey, err := curve.GenerateKey(rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	secret, err = serverKey.ECDH(clientKey)
	return serverKey.PublicKey().Bytes(), secret, err
}

func computeHybridSecret(clientValue []byte) (serverValue, secret []byte, err error) {
	boundary := min(len(clientValue), sntrup761.PublicKeySize)
	ciphertext, latticeSecret, err := sntrup761.Encapsulate(rand.Reader, clientValue[:boundary])
	if err != nil {
		return nil, nil, err
	}
	curveValue, curveSecret, err := computeCurveSecret(ecdh.X25519(), clientValue[boundary:])
	if err != nil {
		return nil, nil, err
	}
	digest := sha512.Sum512(slices.Concat(latticeSecret, curveSecret))
	return append(ciphertext, curveValue...), wire.Buffer{}.AppendBytes(digest[:]), nil
}
