package commit

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A difference is a sequence of instructions: literal bytes, and then the offset and size of a
// range of the base. Consecutive states have the same layout with a few fields changed or
// resized, so the encoder looks for a match only near the previous one.
const (
	matchSize = 16
	// searchDistance is the largest shift that is found at the first attempt.
	searchDistance = 256
	// fullSearchSize is the size of a literal at which the whole base is searched once.
	fullSearchSize = 4 * matchSize
	maxStateSize   = 256 << 20
)

func appendDifference(buffer, base, target []byte) []byte {
	literalStart, baseOffset := 0, 0
	for offset := 0; offset+matchSize <= len(target); {
		literalSize := offset - literalStart
		matchOffset := findMatch(base, target, offset, baseOffset, literalSize)
		if matchOffset < 0 {
			offset += max(matchSize/2, literalSize/8&^(matchSize-1))
			continue
		}
		size := countEqualBytes(base[matchOffset:], target[offset:])
		buffer = appendNumbers(appendBytes(buffer, target[literalStart:offset]), uint64(matchOffset), uint64(size))
		offset += size
		literalStart, baseOffset = offset, matchOffset+size
	}
	if literalStart < len(target) {
		buffer = appendNumbers(appendBytes(buffer, target[literalStart:]), 0, 0)
	}
	return buffer
}

// findMatch returns an offset in base of the bytes at offset in target, or -1. The previous
// match has ended at baseOffset, and literalSize bytes before offset.
func findMatch(base, target []byte, offset, baseOffset, literalSize int) int {
	pattern := target[offset : offset+matchSize]
	for _, guess := range [...]int{baseOffset + literalSize, offset + len(base) - len(target)} {
		if guess >= 0 && guess < len(base) && bytes.HasPrefix(base[guess:], pattern) {
			return guess
		}
	}
	if literalSize < 2*matchSize {
		return -1
	}
	start, end := baseOffset, min(baseOffset+2*searchDistance, len(base))
	if literalSize == fullSearchSize {
		start, end = 0, len(base)
	}
	if index := bytes.Index(base[start:end], pattern); index >= 0 {
		return start + index
	}
	return -1
}

func countEqualBytes(first, second []byte) (count int) {
	const blockSize, wordSize = 128, 8
	limit := min(len(first), len(second))
	for count+blockSize <= limit && bytes.Equal(first[count:count+blockSize], second[count:count+blockSize]) {
		count += blockSize
	}
	for ; count+wordSize <= limit; count += wordSize {
		if difference := binary.LittleEndian.Uint64(first[count:]) ^ binary.LittleEndian.Uint64(second[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && first[count] == second[count] {
		count++
	}
	return count
}

// applyDifference appends the target to buffer, which must not overlap base.
func applyDifference(buffer, base, difference []byte) ([]byte, error) {
	input := reader{data: difference}
	for input.hasData() {
		literal, offset, size := input.readBytes(), input.readNumber(), input.readNumber()
		if offset > uint64(len(base)) || size > uint64(len(base))-offset || len(buffer) > maxStateSize {
			return nil, errMalformed
		}
		buffer = append(append(buffer, literal...), base[offset:offset+size]...)
	}
	return buffer, input.err
}
