package transcript

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

// These bound the memory that a pooled buffer wastes.
const minPooledSize, maxPooledSize = 24 << 10, 96 << 10

// EncodeEntries appends the entries that start in [offset, endOffset) to buffer, and returns the offset after them.
func (t *Transcript) EncodeEntries(buffer []byte, offset, endOffset int64) (_ []byte, nextOffset int64, _ error) {
	for offset < min(endOffset, t.size) {
		entry, entryEnd, err := t.Read(offset)
		if err != nil {
			return nil, 0, err
		}
		buffer, offset = append(appendEntryPrefix(buffer, entry), entry.Message.Data...), entryEnd
	}
	return buffer, offset, nil
}

// pooledCopy holds entries that end at endOffset.
type pooledCopy struct {
	buffer    *[]byte
	endOffset int64
}

var copyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// copyEncoded reuses the memory of spilled entries, so that an upload's replica causes no garbage collection.
func (t *Transcript) copyEncoded(encoded []byte) []byte {
	t.copies = slices.DeleteFunc(t.copies, func(copied pooledCopy) bool {
		if copied.endOffset <= t.spilledSize {
			copyBuffers.Put(copied.buffer)
		}
		return copied.endOffset <= t.spilledSize
	})
	if len(encoded) < minPooledSize || len(encoded) > maxPooledSize {
		return bytes.Clone(encoded)
	}
	buffer := copyBuffers.Get().(*[]byte)
	*buffer = append((*buffer)[:0], encoded...)
	t.copies = append(t.copies, pooledCopy{buffer, t.size + int64(len(encoded))})
	return *buffer
}

// AppendEncoded appends a copy of a result of EncodeEntries. It invalidates the results of Read.
func (t *Transcript) AppendEncoded(encoded []byte) error {
	for encoded = t.copyEncoded(encoded); len(encoded) > 0; {
		if len(encoded) < headerSize || len(encoded)-headerSize < int(binary.LittleEndian.Uint32(encoded)) {
			return fmt.Errorf("the last %d bytes are no whole transcript entry", len(encoded))
		}
		end := headerSize + int(binary.LittleEndian.Uint32(encoded))
		entry, err := decodeEntry([headerSize]byte(encoded), encoded[headerSize:end])
		if err == nil {
			err = t.Append(entry)
		}
		if err != nil {
			return err
		}
		encoded = encoded[end:]
	}
	return nil
}
