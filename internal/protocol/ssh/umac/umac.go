// Package umac implements UMAC-64 and UMAC-128 of RFC 4418 for SSH packets.
package umac

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math/bits"
)

const (
	// KeySize is the length of a key.
	KeySize = 16
	// MaxMessageSize is the limit up to which RFC 4418 uses the 64-bit
	// polynomial hash alone. SSH packets are far shorter.
	MaxMessageSize = 16 << 20

	chunkSize   = 1024
	nhBlockSize = 32
	prime64     = 1<<64 - 59
	prime36     = 1<<36 - 5
)

// MAC is a keyed UMAC. It is not safe for concurrent use.
type MAC struct {
	padCipher  cipher.Block
	pad        [aes.BlockSize]byte
	iterations []iteration
}

// iteration holds the keys of the three hash layers for four bytes of the tag.
type iteration struct {
	nhKey         []uint32
	polynomialKey uint64
	productKey    [4]uint64
	mask          uint32
}

// New returns a MAC whose tags have tagSize bytes, 8 or 16.
func New(key []byte, tagSize int) (*MAC, error) {
	if len(key) != KeySize || tagSize != 8 && tagSize != 16 {
		return nil, fmt.Errorf("unsupported UMAC key size %d or tag size %d", len(key), tagSize)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	count := tagSize / 4
	mac := &MAC{iterations: make([]iteration, count)}
	if mac.padCipher, err = aes.NewCipher(deriveKey(block, 0, KeySize)); err != nil {
		return nil, err
	}
	nhBytes := deriveKey(block, 1, chunkSize+16*(count-1))
	nhKey := make([]uint32, len(nhBytes)/4)
	for index := range nhKey {
		nhKey[index] = binary.BigEndian.Uint32(nhBytes[4*index:])
	}
	polynomialKeys, productKeys, masks := deriveKey(block, 2, 24*count), deriveKey(block, 3, 64*count), deriveKey(block, 4, 4*count)
	for index := range mac.iterations {
		keys := &mac.iterations[index]
		keys.nhKey = nhKey[4*index:]
		keys.polynomialKey = binary.BigEndian.Uint64(polynomialKeys[24*index:]) & 0x01ffffff01ffffff
		keys.mask = binary.BigEndian.Uint32(masks[4*index:])
		// The first four keys multiply the upper half of the second layer's result, which is zero.
		for word := range keys.productKey {
			keys.productKey[word] = binary.BigEndian.Uint64(productKeys[64*index+32+8*word:]) % prime36
		}
	}
	return mac, nil
}

func deriveKey(block cipher.Block, index byte, size int) []byte {
	counter := [aes.BlockSize]byte{7: index, 15: 1}
	key := make([]byte, size)
	cipher.NewCTR(block, counter[:]).XORKeyStream(key, key)
	return key
}

// AppendTag appends the tag of message to output. It panics if message is
// longer than MaxMessageSize.
func (m *MAC) AppendTag(output []byte, nonce uint64, message []byte) []byte {
	if len(message) > MaxMessageSize {
		panic(fmt.Sprintf("umac: message length %d exceeds %d", len(message), MaxMessageSize))
	}
	pad := m.pad[:]
	if len(m.iterations) == 2 {
		pad, nonce = pad[8*(nonce&1):], nonce&^1
	}
	clear(m.pad[:])
	binary.BigEndian.PutUint64(m.pad[:], nonce)
	m.padCipher.Encrypt(m.pad[:], m.pad[:])
	for index := range m.iterations {
		output = binary.BigEndian.AppendUint32(output, m.iterations[index].hashMessage(message)^binary.BigEndian.Uint32(pad[4*index:]))
	}
	return output
}

func (i *iteration) hashMessage(message []byte) uint32 {
	digest := uint64(1)
	if len(message) <= chunkSize {
		digest = i.hashChunk(message)
	} else {
		for start := 0; start < len(message); start += chunkSize {
			word := i.hashChunk(message[start:min(start+chunkSize, len(message))])
			if word >= 1<<64-1<<32 { // out of range: encoded as a marker and an offset word
				digest, word = i.extendPolynomial(digest, prime64-1), word-(1<<64-prime64)
			}
			digest = i.extendPolynomial(digest, word)
		}
	}
	var sum uint64
	for index, key := range i.productKey {
		sum += key * (digest >> (48 - 16*index) & 0xffff)
	}
	return uint32(sum%prime36) ^ i.mask
}

func (i *iteration) extendPolynomial(digest, word uint64) uint64 {
	high, low := bits.Mul64(digest, i.polynomialKey)
	low, carry := bits.Add64(low, word, 0)
	_, remainder := bits.Div64(high+carry, low, prime64)
	return remainder
}

func (i *iteration) hashChunk(chunk []byte) uint64 {
	alignedSize := len(chunk) &^ (nhBlockSize - 1)
	sum := 8*uint64(len(chunk)) + computeNH(i.nhKey, chunk[:alignedSize])
	if alignedSize < len(chunk) || len(chunk) == 0 {
		var padded [nhBlockSize]byte
		copy(padded[:], chunk[alignedSize:])
		sum += computeNH(i.nhKey[alignedSize/4:], padded[:])
	}
	return sum
}

func computeNH(key []uint32, data []byte) (sum uint64) {
	order := binary.LittleEndian
	for ; len(data) >= nhBlockSize && len(key) >= 8; data, key = data[nhBlockSize:], key[8:] {
		sum += uint64(order.Uint32(data[0:])+key[0])*uint64(order.Uint32(data[16:])+key[4]) +
			uint64(order.Uint32(data[4:])+key[1])*uint64(order.Uint32(data[20:])+key[5]) +
			uint64(order.Uint32(data[8:])+key[2])*uint64(order.Uint32(data[24:])+key[6]) +
			uint64(order.Uint32(data[12:])+key[3])*uint64(order.Uint32(data[28:])+key[7])
	}
	return sum
}
