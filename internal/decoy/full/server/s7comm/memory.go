package s7comm

import (
	"bytes"
	"slices"
)

const (
	areaInputs    = 0x81
	areaOutputs   = 0x82
	areaFlags     = 0x83
	areaDataBlock = 0x84
)

// Return codes of an item.
const (
	itemOK           = 0xff
	itemOutOfRange   = 0x05
	itemUnknownType  = 0x06
	itemSizeMismatch = 0x07
	itemMissing      = 0x0a
)

// Transport sizes of item data. The first three count their length in bits.
const (
	transportBit     = 0x03
	transportByte    = 0x04
	transportInteger = 0x05
	transportReal    = 0x07
	transportOctets  = 0x09
)

type memoryArea struct {
	code byte
	// blockNumber is zero outside data blocks.
	blockNumber int
}

func newMemory() map[memoryArea][]byte {
	return map[memoryArea][]byte{
		{areaInputs, 0}:    make([]byte, 256),
		{areaOutputs, 0}:   make([]byte, 256),
		{areaFlags, 0}:     make([]byte, 8192),
		{areaDataBlock, 1}: make([]byte, 1024),
	}
}

// elementTypes describes BIT, BYTE, CHAR, WORD, INT, DWORD, DINT and REAL.
var elementTypes = map[byte]struct {
	size      int
	transport byte
}{
	1: {1, transportBit}, 2: {1, transportByte}, 3: {1, transportOctets}, 4: {2, transportByte},
	5: {2, transportInteger}, 6: {4, transportByte}, 7: {4, transportInteger}, 8: {4, transportReal},
}

// item is a resolved variable address.
type item struct {
	code      byte
	transport byte
	// contents aliases the controller's memory.
	contents []byte
	bit      int
}

// resolveItems returns nil unless parameters is a list of S7ANY addresses.
func (s *Server) resolveItems(parameters []byte) []item {
	const addressSize = 12
	if len(parameters) < 2 || len(parameters) != 2+addressSize*int(parameters[1]) {
		return nil
	}
	var items []item
	for address := range slices.Chunk(parameters[2:], addressSize) {
		if !bytes.HasPrefix(address, []byte{0x12, 0x0a, 0x10}) {
			return nil
		}
		items = append(items, s.resolveItem(address))
	}
	return items
}

func (s *Server) resolveItem(address []byte) item {
	area := memoryArea{code: address[8]}
	if area.code == areaDataBlock {
		area.blockNumber = getWord(address, 6)
	}
	element, known := elementTypes[address[3]]
	bitAddress, size := int(address[9])<<16|getWord(address, 10), getWord(address, 4)*element.size
	switch memory := s.memory[area]; {
	case !known || element.transport == transportBit && size != 1:
		return item{code: itemUnknownType}
	case memory == nil:
		return item{code: itemMissing}
	case size == 0 || bitAddress/8+size > len(memory) || element.transport != transportBit && bitAddress%8 != 0:
		return item{code: itemOutOfRange}
	default:
		return item{code: itemOK, transport: element.transport, contents: memory[bitAddress/8:][:size], bit: bitAddress % 8}
	}
}

func readItems(items []item) []byte {
	var data []byte
	for _, current := range items {
		if len(data)%2 == 1 {
			data = append(data, 0)
		}
		contents, length := current.contents, len(current.contents)
		switch current.transport {
		case transportBit:
			contents = []byte{contents[0] >> current.bit & 1}
		case transportByte, transportInteger:
			length *= 8
		}
		data = append(append(data, current.code, current.transport), encodeWords(length)...)
		data = append(data, contents...)
	}
	return data
}

func writeItems(items []item, data []byte) []byte {
	codes := make([]byte, len(items))
	for index, current := range items {
		var contents []byte
		contents, data = cutItemData(data)
		switch {
		case current.code != itemOK:
		case len(contents) != len(current.contents):
			current.code = itemSizeMismatch
		case current.transport == transportBit:
			current.contents[0] = current.contents[0]&^(1<<current.bit) | contents[0]&1<<current.bit
		default:
			copy(current.contents, contents)
		}
		codes[index] = current.code
	}
	return codes
}

// cutItemData returns the contents of the first item, and the items after it.
func cutItemData(data []byte) (contents, rest []byte) {
	const headerSize = 4
	if len(data) < headerSize {
		return nil, nil
	}
	size := getWord(data, 2)
	if data[1] <= transportInteger {
		size = (size + 7) / 8
	}
	if data = data[headerSize:]; size > len(data) {
		return nil, nil
	}
	return data[:size], data[min(size+size%2, len(data)):]
}
