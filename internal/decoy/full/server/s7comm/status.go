package s7comm

import (
	"fmt"
	"slices"
)

const orderNumber = "6ES7 414-3EM06-0AB0 "

// encodeRecord returns index and text, padded with zeros to size bytes.
func encodeRecord(size, index int, text string) []byte {
	record := make([]byte, size)
	copy(record, append(encodeWords(index), text...))
	return record
}

func (s *Server) listStatusRecords(listID int) [][]byte {
	const directory, module, components, communication, mode = 0x0000, 0x0011, 0x001c, 0x0131, 0x0424
	switch listID {
	case directory:
		return slices.Collect(slices.Chunk(encodeWords(directory, module, components, communication, mode), 2))
	case module:
		return [][]byte{
			encodeRecord(28, 1, orderNumber+"\x00\x82\x00\x01\x00\x01"),
			encodeRecord(28, 6, orderNumber+"\x00\x82\x00\x01\x00\x01"),
			encodeRecord(28, 7, fmt.Sprintf("%20s\x00\x82V\x06\x00\x03", "")),
		}
	case components:
		const maxNameSize, serialRange = 24, 100_000_000
		stationName := s.binding.Hostname[:min(len(s.binding.Hostname), maxNameSize)]
		serialNumber := fmt.Sprintf("SVP%08d", uint64(s.binding.BootTime.Unix())%serialRange)
		var records [][]byte
		for index, text := range []string{stationName, "CPU 414-3 PN/DP", "", "Original Siemens Equipment", serialNumber} {
			records = append(records, encodeRecord(34, index+1, text))
		}
		return append(records, encodeRecord(34, 7, "CPU 414-3 PN/DP"))
	case communication:
		return [][]byte{encodeRecord(40, 1, string(encodeWords(480, 64)))}
	case mode:
		const transitionEvent = 0x5144
		if s.stopped {
			return [][]byte{encodeRecord(20, transitionEvent, "\xff\x04")}
		}
		return [][]byte{encodeRecord(20, transitionEvent, "\xff\x08")}
	}
	return nil
}
