package zstream

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

const (
	windowSize       = 32 << 10
	maxCodeLength    = 15
	endOfBlock       = 256
	maxLiteralCount  = 286
	maxDistanceCount = 30
)

// ErrCorrupt reports input that is not a zlib stream.
var ErrCorrupt = errors.New("corrupt zlib stream")

// phase is the next element of the stream.
type phase uint8

const (
	phaseStreamHeader phase = iota
	phaseBlockHeader
	phaseStored
	phaseSymbols
)

// code is a canonical Huffman code.
type code struct {
	// Counts holds the number of symbols of each code length.
	Counts [maxCodeLength + 1]uint16
	// Symbols is ordered by code.
	Symbols []uint16
}

var (
	fixedLiterals = newCode(slices.Concat(bytes.Repeat([]byte{8}, 144), bytes.Repeat([]byte{9}, 112),
		bytes.Repeat([]byte{7}, 24), bytes.Repeat([]byte{8}, 8)))
	fixedDistances = newCode(bytes.Repeat([]byte{5}, maxDistanceCount))
)

func newCode(lengths []byte) code {
	var result code
	for _, length := range lengths {
		result.Counts[length]++
	}
	var offsets [maxCodeLength + 2]uint16
	for length := 1; length <= maxCodeLength; length++ {
		offsets[length+1] = offsets[length] + result.Counts[length]
	}
	result.Symbols = make([]uint16, offsets[maxCodeLength+1])
	for symbol, length := range lengths {
		if length > 0 {
			result.Symbols[offsets[length]] = uint16(symbol)
			offsets[length]++
		}
	}
	return result
}

// Inflater decompresses a stream (RFC 1950, RFC 1951) that is split at any byte.
// The zero value starts a stream.
type Inflater struct {
	Phase               phase
	StoredSize          int
	Literals, Distances code
	Window              []byte
	// Input holds an incomplete element, which starts at BitOffset.
	Input     []byte
	BitOffset int
}

// Inflate returns all the output that input completes, in a new slice of at most
// maxSize bytes.
func (f *Inflater) Inflate(input []byte, maxSize int) ([]byte, error) {
	f.Input = append(f.Input, input...)
	output := make([]byte, 0, min(2*len(input), maxSize))
	for {
		startPhase, startOffset := f.Phase, f.BitOffset
		extended, ok := f.decodeElement(output)
		switch {
		case f.BitOffset > 8*len(f.Input):
			f.Phase, f.Input, f.BitOffset = startPhase, bytes.Clone(f.Input[startOffset/8:]), startOffset%8
			f.Window = appendHistory(f.Window, output, windowSize)
			return output, nil
		case !ok:
			return nil, ErrCorrupt
		case len(extended) > maxSize:
			return nil, fmt.Errorf("decompressed packet exceeds %d bytes", maxSize)
		}
		output = extended
	}
}

// readBits reads zeros past the end of the input; Inflate then discards the element.
func (f *Inflater) readBits(count int) int {
	value := 0
	for index := min((f.BitOffset+count+7)/8, len(f.Input)) - 1; index >= f.BitOffset/8; index-- {
		value = value<<8 | int(f.Input[index])
	}
	value = value >> (f.BitOffset % 8) & (1<<count - 1)
	f.BitOffset += count
	return value
}

// readSymbol returns -1 for an unassigned code.
func (f *Inflater) readSymbol(table *code) int {
	lookahead := f.readBits(maxCodeLength)
	rank, firstIndex := 0, 0 // rank is the code minus the first code of its length
	for length := 1; length <= maxCodeLength; length++ {
		rank, lookahead = rank<<1|lookahead&1, lookahead>>1
		count := int(table.Counts[length])
		if rank < count {
			f.BitOffset -= maxCodeLength - length
			return int(table.Symbols[firstIndex+rank])
		}
		rank, firstIndex = rank-count, firstIndex+count
	}
	return -1
}

func (f *Inflater) decodeElement(output []byte) (extended []byte, ok bool) {
	switch f.Phase {
	case phaseStreamHeader:
		const deflateMethod, presetDictionary = 8, 0x20
		method, flags := f.readBits(8), f.readBits(8)
		f.Phase = phaseBlockHeader
		return output, method&0x8f == deflateMethod && flags&presetDictionary == 0 && (method<<8|flags)%31 == 0
	case phaseBlockHeader:
		return output, f.decodeBlockHeader()
	case phaseStored:
		return f.copyStored(output), true
	default:
		return f.decodeSymbol(output)
	}
}

func (f *Inflater) decodeBlockHeader() bool {
	const storedBlock, fixedBlock, dynamicBlock = 0, 2, 4 // with the final-block bit clear
	f.Phase = phaseSymbols
	switch f.readBits(3) {
	case storedBlock:
		f.BitOffset = (f.BitOffset + 7) &^ 7
		f.Phase, f.StoredSize = phaseStored, f.readBits(16)
		return f.readBits(16) == f.StoredSize^0xffff
	case fixedBlock:
		f.Literals, f.Distances = fixedLiterals, fixedDistances
		return true
	case dynamicBlock:
		return f.decodeCodes()
	default:
		return false
	}
}

func (f *Inflater) decodeCodes() bool {
	order := [...]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
	literalCount := 257 + f.readBits(5)
	totalCount := literalCount + 1 + f.readBits(5)
	var headerLengths [len(order)]byte
	for _, symbol := range order[:4+f.readBits(4)] {
		headerLengths[symbol] = byte(f.readBits(3))
	}
	headerCode := newCode(headerLengths[:])
	lengths := make([]byte, 0, totalCount)
	for len(lengths) < totalCount {
		switch symbol := f.readSymbol(&headerCode); {
		case symbol < 0 || symbol == 16 && len(lengths) == 0:
			return false
		case symbol < 16:
			lengths = append(lengths, byte(symbol))
		case symbol == 16:
			lengths = append(lengths, bytes.Repeat(lengths[len(lengths)-1:], 3+f.readBits(2))...)
		case symbol == 17:
			lengths = append(lengths, make([]byte, 3+f.readBits(3))...)
		default:
			lengths = append(lengths, make([]byte, 11+f.readBits(7))...)
		}
	}
	f.Literals, f.Distances = newCode(lengths[:literalCount]), newCode(lengths[literalCount:])
	return len(lengths) == totalCount
}

func (f *Inflater) copyStored(output []byte) []byte {
	available := f.Input[f.BitOffset/8:]
	size := min(f.StoredSize, len(available))
	f.StoredSize, f.BitOffset = f.StoredSize-size, f.BitOffset+8*size
	if f.StoredSize == 0 {
		f.Phase = phaseBlockHeader
	} else if size == 0 {
		f.BitOffset++ // reports the end of the input
	}
	return append(output, available[:size]...)
}

func (f *Inflater) decodeSymbol(output []byte) (extended []byte, ok bool) {
	symbol := f.readSymbol(&f.Literals)
	length := 258
	switch {
	case symbol < 0 || symbol >= maxLiteralCount:
		return nil, false
	case symbol < endOfBlock:
		return append(output, byte(symbol)), true
	case symbol == endOfBlock:
		f.Phase = phaseBlockHeader
		return output, true
	case symbol < maxLiteralCount-1:
		length = 3 + f.readRangeValue(symbol-endOfBlock-1, 4)
	}
	if symbol = f.readSymbol(&f.Distances); symbol < 0 || symbol >= maxDistanceCount {
		return nil, false
	}
	start := len(output) - 1 - f.readRangeValue(symbol, 2)
	if start < -len(f.Window) {
		return nil, false
	}
	for index := start; index < start+length; index++ {
		if index < 0 {
			output = append(output, f.Window[len(f.Window)+index])
		} else {
			output = append(output, output[index])
		}
	}
	return output, true
}

// readRangeValue reads the extra bits of a length or distance symbol. After the
// first two groups of groupSize symbols, each group has one more extra bit.
func (f *Inflater) readRangeValue(symbol, groupSize int) int {
	extraBitCount := symbol/groupSize - 1
	if extraBitCount <= 0 {
		return symbol
	}
	return (groupSize+symbol%groupSize)<<extraBitCount + f.readBits(extraBitCount)
}
