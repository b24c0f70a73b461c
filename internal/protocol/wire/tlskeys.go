package wire

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	recordHeaderSize = 5
	nonceSize        = 12
	sequenceSize     = 8
)

var errBadRecord = errors.New("the TLS record is not authentic")

// tlsSuite is a negotiated version and the IANA name of its cipher suite.
type tlsSuite struct {
	version uint16
	name    string
}

func (s tlsSuite) isChaCha() bool { return strings.Contains(s.name, "CHACHA20") }

// isCBC covers all other suites that crypto/tls accepts by default. Each has AES and HMAC-SHA1.
func (s tlsSuite) isCBC() bool { return strings.HasSuffix(s.name, "_CBC_SHA") }

func (s tlsSuite) newHash() hash.Hash {
	if strings.HasSuffix(s.name, "SHA384") {
		return sha512.New384()
	}
	return sha256.New()
}

func (s tlsSuite) getKeySize() int {
	if strings.Contains(s.name, "AES_128") {
		return 16
	}
	return 32
}

// getExplicitNonceSize returns how much of the nonce each record carries.
func (s tlsSuite) getExplicitNonceSize() int {
	if s.version == tls.VersionTLS12 && !s.isChaCha() {
		return sequenceSize
	}
	return 0
}

// expandLabel is HKDF-Expand-Label of RFC 8446, with an empty context.
func (s tlsSuite) expandLabel(secret []byte, label string, size int) []byte {
	label = "tls13 " + label
	expanded, _ := hkdf.Expand(s.newHash, secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size) // It fails only for a large size.
	return expanded
}

// expandSecret is P_hash of RFC 5246, section 5.
func expandSecret(newHash func() hash.Hash, secret, seed []byte, size int) (expanded []byte) {
	computeMAC := func(data []byte) []byte {
		mac := hmac.New(newHash, secret)
		mac.Write(data)
		return mac.Sum(nil)
	}
	for chain := computeMAC(seed); len(expanded) < size; chain = computeMAC(chain) {
		expanded = append(expanded, computeMAC(slices.Concat(chain, seed))...)
	}
	return expanded[:size]
}

// computePRF is that of RFC 5246, or before TLS 1.2 that of RFC 2246. The secret has an even size.
func (s tlsSuite) computePRF(secret, seed []byte, size int) []byte {
	if s.version == tls.VersionTLS12 {
		return expandSecret(s.newHash, secret, seed, size)
	}
	result := expandSecret(md5.New, secret[:len(secret)/2], seed, size)
	subtle.XORBytes(result, result, expandSecret(sha1.New, secret[len(secret)/2:], seed, size))
	return result
}

// deriveKeys12 is the key expansion of RFC 5246, section 6.3. A CBC suite also needs chainIV.
func (s tlsSuite) deriveKeys12(masterSecret, clientRandom, serverRandom []byte) (input, output *recordCipher) {
	macKeySize, keySize, ivSize := 0, s.getKeySize(), nonceSize-s.getExplicitNonceSize()
	if s.isCBC() {
		macKeySize, ivSize = sha1.Size, 0
	}
	block := bytes.NewBuffer(s.computePRF(masterSecret, slices.Concat([]byte("key expansion"), serverRandom, clientRandom), 2*(macKeySize+keySize+ivSize)))
	input, output = &recordCipher{suite: s}, &recordCipher{suite: s}
	input.macKey, output.macKey = block.Next(macKeySize), block.Next(macKeySize)
	input.key, output.key = block.Next(keySize), block.Next(keySize)
	input.iv, output.iv = block.Next(ivSize), block.Next(ivSize)
	return input, output
}

// recordCipher protects the records of one direction.
type recordCipher struct {
	suite tlsSuite
	// secret is the traffic secret of TLS 1.3.
	secret, key, iv []byte
	// macKey is that of a CBC suite.
	macKey   []byte
	sequence uint64
	aead     cipher.AEAD `snapshot:"-"`
}

func (s tlsSuite) deriveKeys13(secret []byte) *recordCipher {
	return &recordCipher{suite: s, secret: secret, key: s.expandLabel(secret, "key", s.getKeySize()), iv: s.expandLabel(secret, "iv", nonceSize)}
}

func (c *recordCipher) updateKeys() {
	*c = *c.suite.deriveKeys13(c.suite.expandLabel(c.secret, "traffic upd", len(c.secret)))
}

// getAEAD ignores errors, which only another key size would cause.
func (c *recordCipher) getAEAD() cipher.AEAD {
	switch {
	case c.aead != nil:
	case c.suite.isChaCha():
		c.aead, _ = chacha20poly1305.New(c.key)
	default:
		block, _ := aes.NewCipher(c.key)
		c.aead, _ = cipher.NewGCM(block)
	}
	return c.aead
}

func (c *recordCipher) buildNonce() []byte {
	nonce := make([]byte, nonceSize)
	binary.BigEndian.PutUint64(nonce[nonceSize-sequenceSize:], c.sequence)
	subtle.XORBytes(nonce, nonce, c.iv)
	return nonce
}

func (c *recordCipher) buildAdditionalData(header []byte, plaintextSize int) []byte {
	if c.suite.version == tls.VersionTLS13 {
		return slices.Clone(header[:recordHeaderSize])
	}
	return binary.BigEndian.AppendUint16(append(binary.BigEndian.AppendUint64(nil, c.sequence), header[:3]...), uint16(plaintextSize))
}

func (c *recordCipher) appendRecord(output []byte, contentType byte, content []byte) []byte {
	if c.suite.isCBC() {
		return c.appendCBCRecord(output, contentType, content)
	}
	if c.suite.version == tls.VersionTLS13 {
		content, contentType = append(slices.Clip(content), contentType), contentApplicationData
	}
	nonce, explicitSize := c.buildNonce(), c.suite.getExplicitNonceSize()
	header := binary.BigEndian.AppendUint16([]byte{contentType, 3, 3}, uint16(explicitSize+len(content)+c.getAEAD().Overhead()))
	output = append(append(output, header...), nonce[nonceSize-explicitSize:]...)
	output = c.getAEAD().Seal(output, nonce, content, c.buildAdditionalData(header, len(content)))
	c.sequence++
	return output
}

// openRecord decrypts in place.
func (c *recordCipher) openRecord(record []byte) (contentType byte, content []byte, err error) {
	if c.suite.isCBC() {
		return c.openCBCRecord(record)
	}
	nonce, explicitSize, body := c.buildNonce(), c.suite.getExplicitNonceSize(), record[recordHeaderSize:]
	body = body[copy(nonce[nonceSize-explicitSize:], body):]
	content, err = c.getAEAD().Open(body[:0], nonce, body, c.buildAdditionalData(record, len(body)-c.getAEAD().Overhead()))
	if err != nil {
		return 0, nil, errBadRecord
	}
	c.sequence++
	if c.suite.version == tls.VersionTLS12 {
		return record[0], content, nil
	}
	// The content type is the last byte before the padding of zeros.
	for len(content) > 0 && contentType == 0 {
		content, contentType = content[:len(content)-1], content[len(content)-1]
	}
	return contentType, content, nil
}
