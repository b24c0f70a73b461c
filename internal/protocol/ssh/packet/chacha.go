package packet

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/poly1305" //nolint:staticcheck // OpenSSH's construction needs the bare MAC.
)

// chaCha implements chacha20-poly1305@openssh.com.
type chaCha struct {
	// aead serves as a stream cipher. RFC 8439 has the same key stream as
	// OpenSSH, and its implementation has amd64 assembly, which package chacha20
	// lacks. Its tag is different and is discarded.
	aead  cipher.AEAD
	nonce [nonceSize]byte
}

func newChaCha(state *State) (protection, error) {
	aead, err := chacha20poly1305.New(state.Keys.Key[:chacha20.KeySize])
	return &chaCha{aead: aead}, err
}

// computeFirstBlock returns the start of the key stream of the current packet.
func (c *chaCha) computeFirstBlock(state *State, key []byte) (block [32]byte) {
	binary.BigEndian.PutUint32(c.nonce[8:], state.Sequence)
	stream, err := chacha20.NewUnauthenticatedCipher(key, c.nonce[:])
	if err != nil {
		panic(fmt.Sprintf("ChaCha20 key of %d bytes: %v", len(key), err))
	}
	stream.XORKeyStream(block[:], block[:])
	return block
}

func (c *chaCha) decodeLength(state *State, prefix []byte) uint32 {
	mask := c.computeFirstBlock(state, state.Keys.Key[chacha20.KeySize:])
	return binary.BigEndian.Uint32(prefix) ^ binary.BigEndian.Uint32(mask[:])
}

// xorBody applies the key stream from block 1 on. It may overwrite the tag.
func (c *chaCha) xorBody(state *State, body []byte) {
	if !xorWithAVX512(state.Keys.Key[:chacha20.KeySize], c.nonce[:], body) {
		c.aead.Seal(body[:0], c.nonce[:], body, nil)
	}
}

func (c *chaCha) sealPacket(state *State, packet, tag []byte) {
	binary.BigEndian.PutUint32(packet, c.decodeLength(state, packet))
	macKey, body := c.computeFirstBlock(state, state.Keys.Key[:chacha20.KeySize]), packet[lengthSize:]
	c.xorBody(state, body)
	poly1305.Sum((*[aeadTagSize]byte)(tag), packet, &macKey)
}

func (c *chaCha) openPacket(state *State, packet, tag []byte) bool {
	macKey, body := c.computeFirstBlock(state, state.Keys.Key[:chacha20.KeySize]), packet[lengthSize:]
	if !poly1305.Verify((*[aeadTagSize]byte)(tag), packet, &macKey) {
		return false
	}
	c.xorBody(state, body)
	return true
}
