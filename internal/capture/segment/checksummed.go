package segment

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"decoysplice/internal/capture/record"
)

// EncodeChecksummed returns a CRC-32C (u32, little-endian) and the JSON encoding
// of value, whose fields must always encode.
func EncodeChecksummed(value any) []byte {
	body, _ := json.Marshal(value)
	return append(binary.LittleEndian.AppendUint32(nil, record.ComputeChecksum(body)), body...)
}

// DecodeChecksummed is the inverse of EncodeChecksummed.
func DecodeChecksummed(encoded []byte, value any) error {
	body, err := verifyChecksum(encoded)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

func verifyChecksum(encoded []byte) (body []byte, err error) {
	if len(encoded) < 4 || binary.LittleEndian.Uint32(encoded) != record.ComputeChecksum(encoded[4:]) {
		return nil, errors.New("invalid checksum")
	}
	return encoded[4:], nil
}
