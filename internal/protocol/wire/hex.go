package wire

import (
	"encoding/hex"
	"unicode"
	"unicode/utf8"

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

// IsMostlyBinary reports whether more than a quarter of data is invalid UTF-8 or control characters other than white space.
func IsMostlyBinary(data []byte) bool {
	var binaryCount int
	for _, character := range string(data) {
		if character == utf8.RuneError || unicode.IsControl(character) && !unicode.IsSpace(character) {
			binaryCount++
		}
	}
	return binaryCount > len(data)/4
}
