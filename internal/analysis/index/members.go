package index

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
)

const (
	blockBits = 13
	// blockSize is the number of sessions in a block.
	blockSize  = 1 << blockBits
	bitmapSize = blockSize / 8
)

// memberSet is a set of offsets in a block. It is stored as little-endian
// 16-bit offsets if those take less than bitmapSize, and otherwise as a bitmap.
type memberSet [blockSize / 64]uint64

// offsetLists maps texts to sessions of one block, as little-endian 16-bit offsets.
type offsetLists map[string][]byte

func (l offsetLists) addSession(text string, sessionNumber int64) {
	if offset := binary.LittleEndian.AppendUint16(nil, uint16(sessionNumber%blockSize)); !bytes.HasSuffix(l[text], offset) {
		l[text] = append(l[text], offset...)
	}
}

func (s *memberSet) addOffset(offset uint16) { s[offset%blockSize/64] |= 1 << (offset % 64) }

func (s *memberSet) hasOffset(offset uint16) bool {
	return s[offset%blockSize/64]&(1<<(offset%64)) != 0
}

// countOffsets returns how many elements of a value of offsetLists are in s.
func (s *memberSet) countOffsets(encoded []byte) (count int) {
	for ; len(encoded) >= 2; encoded = encoded[2:] {
		if s.hasOffset(binary.LittleEndian.Uint16(encoded)) {
			count++
		}
	}
	return count
}

// countEncoded returns the size of the intersection with an encoded memberSet.
func (s *memberSet) countEncoded(encoded []byte) (count int) {
	if len(encoded) != bitmapSize {
		return s.countOffsets(encoded)
	}
	for index, word := range s {
		count += bits.OnesCount64(word & binary.LittleEndian.Uint64(encoded[8*index:]))
	}
	return count
}

// decodeOffsets lists the members of an encoded memberSet.
func decodeOffsets(encoded []byte) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		if len(encoded) == bitmapSize {
			var members memberSet
			members.addEncoded(encoded)
			members.listOffsets()(yield)
			return
		}
		for len(encoded) >= 2 && yield(binary.LittleEndian.Uint16(encoded)) {
			encoded = encoded[2:]
		}
	}
}

func (s *memberSet) addEncoded(encoded []byte) {
	if len(encoded) == bitmapSize {
		for index := range s {
			s[index] |= binary.LittleEndian.Uint64(encoded[8*index:])
		}
		return
	}
	s.addOffsets(encoded)
}

func (s *memberSet) addOffsets(encoded []byte) {
	for ; len(encoded) >= 2; encoded = encoded[2:] {
		s.addOffset(binary.LittleEndian.Uint16(encoded))
	}
}

// intersectMembers keeps the members that are in other, or in its complement if isNegated.
func (s *memberSet) intersectMembers(other *memberSet, isNegated bool) {
	for index, word := range other {
		if isNegated {
			word = ^word
		}
		s[index] &= word
	}
}

func (s *memberSet) countMembers() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s *memberSet) listOffsets() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint16(64*index + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

func (s *memberSet) encodeMembers() []byte {
	size := min(2*s.countMembers(), bitmapSize)
	encoded := make([]byte, 0, size)
	if size == bitmapSize {
		for _, word := range s {
			encoded = binary.LittleEndian.AppendUint64(encoded, word)
		}
		return encoded
	}
	for offset := range s.listOffsets() {
		encoded = binary.LittleEndian.AppendUint16(encoded, offset)
	}
	return encoded
}
