package wire

import (
	"encoding/hex"

	"decoysplice/internal/protocol"
)

// ReplaceHex presents binary data to replace as a text value in lowercase
// hexadecimal. A replacement that is not hexadecimal is returned as it is.
func ReplaceHex(data []byte, replace func(protocol.Value) []byte) []byte {
	text := replace(protocol.Value{Name: protocol.ValueText, Data: hex.AppendEncode(nil, data)})
	if decoded, err := hex.AppendDecode(nil, text); err == nil {
		return decoded
	}
	return text
}
