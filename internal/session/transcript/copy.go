package transcript

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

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

// AppendEncoded appends a copy of a result of EncodeEntries.
func (t *Transcript) AppendEncoded(encoded []byte) error {
	for encoded = bytes.Clone(encoded); len(encoded) > 0; {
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
