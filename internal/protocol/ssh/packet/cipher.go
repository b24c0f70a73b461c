package packet

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha512"
	"encoding/binary"
	"hash"
	"math/bits"

	"decoysplice/internal/protocol/ssh/umac"
)

const nonceSize = 12

// protection encrypts and authenticates packets in place. A packet starts with
// its length field, and tag directly follows it in the same array.
type protection interface {
	// decodeLength changes neither prefix nor the position in the key stream.
	decodeLength(state *State, prefix []byte) uint32
	sealPacket(state *State, packet, tag []byte)
	openPacket(state *State, packet, tag []byte) bool
}

type cleartext struct{}

func (cleartext) decodeLength(_ *State, prefix []byte) uint32 { return binary.BigEndian.Uint32(prefix) }
func (cleartext) sealPacket(*State, []byte, []byte)           {}
func (cleartext) openPacket(*State, []byte, []byte) bool      { return true }

// gcm implements RFC 5647.
type gcm struct {
	aead  cipher.AEAD
	nonce [nonceSize]byte
}

func newGCM(state *State) (protection, error) {
	block, err := aes.NewCipher(state.Keys.Key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &gcm{aead: aead, nonce: [nonceSize]byte(state.Keys.IV)}, err
}

func (g *gcm) computeNonce(state *State) []byte {
	binary.BigEndian.PutUint64(g.nonce[4:], binary.BigEndian.Uint64(state.Keys.IV[4:])+state.PacketCount)
	return g.nonce[:]
}

func (g *gcm) decodeLength(_ *State, prefix []byte) uint32 { return binary.BigEndian.Uint32(prefix) }

func (g *gcm) sealPacket(state *State, packet, _ []byte) {
	body := packet[lengthSize:]
	g.aead.Seal(body[:0], g.computeNonce(state), body, packet[:lengthSize])
}

func (g *gcm) openPacket(state *State, packet, tag []byte) bool {
	body := packet[lengthSize : len(packet)+len(tag)]
	_, err := g.aead.Open(body[:0], g.computeNonce(state), body, packet[:lengthSize])
	return err == nil
}

// authenticator is a keyed MAC.
type authenticator interface {
	AppendTag(output []byte, sequence uint64, packet []byte) []byte
}

type hmacAuthenticator struct {
	digest   hash.Hash
	sequence [4]byte
}

func (h *hmacAuthenticator) AppendTag(output []byte, sequence uint64, packet []byte) []byte {
	binary.BigEndian.PutUint32(h.sequence[:], uint32(sequence))
	h.digest.Reset()
	h.digest.Write(h.sequence[:])
	h.digest.Write(packet)
	return h.digest.Sum(output)
}

// ctr implements RFC 4344 with a MAC of the plaintext or of the ciphertext.
type ctr struct {
	block            cipher.Block
	keyStream        cipher.Stream
	mac              authenticator
	isEncryptThenMAC bool
	scratch          [sha512.Size]byte
}

func newCTR(state *State) (protection, error) {
	block, err := aes.NewCipher(state.Keys.Key)
	if err != nil {
		return nil, err
	}
	mac := findMAC(state.Keys.MAC)
	c := &ctr{block: block, isEncryptThenMAC: mac.isEncryptThenMAC()}
	c.keyStream = cipher.NewCTR(block, c.computeCounter(state))
	if mac.newHash != nil {
		c.mac = &hmacAuthenticator{digest: hmac.New(mac.newHash, state.Keys.MACKey)}
	} else {
		c.mac, err = umac.New(state.Keys.MACKey, mac.tagSize)
	}
	return c, err
}

// computeCounter returns the counter block of the next packet, in c.scratch.
func (c *ctr) computeCounter(state *State) []byte {
	low, carry := bits.Add64(binary.BigEndian.Uint64(state.Keys.IV[8:]), state.BlockCount, 0)
	counter := binary.BigEndian.AppendUint64(c.scratch[:0], binary.BigEndian.Uint64(state.Keys.IV)+carry)
	return binary.BigEndian.AppendUint64(counter, low)
}

func (c *ctr) decodeLength(state *State, prefix []byte) uint32 {
	length := binary.BigEndian.Uint32(prefix)
	if c.isEncryptThenMAC {
		return length
	}
	mask := c.computeCounter(state)
	c.block.Encrypt(mask, mask)
	return length ^ binary.BigEndian.Uint32(mask)
}

func (c *ctr) sealPacket(state *State, packet, tag []byte) {
	if c.isEncryptThenMAC {
		c.keyStream.XORKeyStream(packet[lengthSize:], packet[lengthSize:])
	}
	c.mac.AppendTag(tag[:0], uint64(state.Sequence), packet)
	if !c.isEncryptThenMAC {
		c.keyStream.XORKeyStream(packet, packet)
	}
}

func (c *ctr) openPacket(state *State, packet, tag []byte) bool {
	if !c.isEncryptThenMAC {
		c.keyStream.XORKeyStream(packet, packet)
	}
	isAuthentic := hmac.Equal(tag, c.mac.AppendTag(c.scratch[:0], uint64(state.Sequence), packet))
	if isAuthentic && c.isEncryptThenMAC {
		c.keyStream.XORKeyStream(packet[lengthSize:], packet[lengthSize:])
	}
	return isAuthentic
}
