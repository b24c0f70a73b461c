package visit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"decoysplice/internal/protocol"
)

// A frame is a frameHeader, followed by the session id, the operations and the payload of an Entry.
// An archive's frames have only payloads.

const frameHeaderSize = 26

var (
	errDamagedFrame = errors.New("damaged frame")
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
)

type frameHeader struct {
	Number                      uint64
	SessionIDSize               uint16
	OperationsSize, PayloadSize uint32
	// Checksum covers all but the checksums and the payload.
	Checksum, PayloadChecksum uint32
}

// Entry is a delta in a visit's log.
type Entry struct {
	protocol.Delta
	Version   uint64
	SessionID string
	// PayloadSize is set also WithoutPayloads.
	PayloadSize int
}

// Payloads selects whether ReadDeltas transfers Delta.Payload.
type Payloads uint8

// An emulator needs no payloads.
const (
	WithPayloads Payloads = iota
	WithoutPayloads
)

func newEntry(version uint64, sessionID string, delta protocol.Delta) Entry {
	return Entry{Delta: delta, Version: version, SessionID: sessionID, PayloadSize: len(delta.Payload)}
}

func (e Entry) getFrameSize() int {
	return frameHeaderSize + len(e.SessionID) + len(e.Operations) + len(e.Payload)
}

func (e Entry) computeChecksum() uint32 {
	prefix := binary.AppendUvarint(binary.AppendUvarint(nil, e.Version), uint64(e.PayloadSize))
	prefix = append(binary.AppendUvarint(prefix, uint64(len(e.SessionID))), e.SessionID...)
	return crc32.Update(crc32.Checksum(prefix, checksumTable), checksumTable, e.Operations)
}

func (e Entry) appendFrame(buffer []byte) []byte {
	buffer, _ = binary.Append(buffer, binary.LittleEndian, frameHeader{ // frameHeader has a fixed size.
		Number: e.Version, SessionIDSize: uint16(len(e.SessionID)), OperationsSize: uint32(len(e.Operations)), PayloadSize: uint32(e.PayloadSize),
		Checksum: e.computeChecksum(), PayloadChecksum: crc32.Checksum(e.Payload, checksumTable),
	})
	return append(append(append(buffer, e.SessionID...), e.Operations...), e.Payload...)
}

// readFrame leaves source before the payload if payloads is WithoutPayloads.
func readFrame(source io.Reader, expectedNumber uint64, payloads Payloads) (Entry, error) {
	var header frameHeader
	if err := binary.Read(source, binary.LittleEndian, &header); err != nil {
		return Entry{}, err
	}
	if size := uint64(header.OperationsSize) + uint64(header.PayloadSize); header.Number != expectedNumber || size > protocol.MaxDataSize {
		return Entry{}, fmt.Errorf("%w: it has the number %d and %d bytes, expected the number %d", errDamagedFrame, header.Number, size, expectedNumber)
	}
	payloadOffset := int(header.SessionIDSize) + int(header.OperationsSize)
	size := payloadOffset
	if payloads == WithPayloads {
		size += int(header.PayloadSize)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(source, data); err != nil {
		return Entry{}, err
	}
	read := Entry{Version: header.Number, SessionID: string(data[:header.SessionIDSize]), PayloadSize: int(header.PayloadSize)}
	read.Operations, read.Payload = data[header.SessionIDSize:payloadOffset:payloadOffset], data[payloadOffset:]
	if read.computeChecksum() != header.Checksum || payloads == WithPayloads && crc32.Checksum(read.Payload, checksumTable) != header.PayloadChecksum {
		return Entry{}, fmt.Errorf("%w: the checksum of frame %d differs", errDamagedFrame, expectedNumber)
	}
	return read, nil
}

// frameRange selects frames of a blob, both bounds included.
type frameRange struct {
	First    uint64   `json:"first"`
	Last     uint64   `json:"last"`
	Payloads Payloads `json:"payloads,omitempty"`
}

// scanFrames passes the selected frames of file, which starts with the frame firstNumber, to handle.
// It reads no other payloads.
func scanFrames(file *io.SectionReader, firstNumber uint64, selected frameRange, handle func(Entry) error) error {
	for number := firstNumber; number <= selected.Last; number++ {
		payloads := selected.Payloads
		if number < selected.First {
			payloads = WithoutPayloads
		}
		read, err := readFrame(file, number, payloads)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("%w: the file ends before the end of frame %d", errDamagedFrame, number)
		}
		if err == nil {
			_, err = file.Seek(int64(read.PayloadSize-len(read.Payload)), io.SeekCurrent)
		}
		if err == nil && number >= selected.First {
			err = handle(read)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
