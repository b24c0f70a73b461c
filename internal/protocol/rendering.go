package protocol

import (
	"encoding/binary"
	"errors"
)

// renderingMarker starts the Operations that have a Rendering. No protocol's own format starts with it.
const renderingMarker = 0xff

// ErrMalformedRendering reports Operations that end within their Rendering.
var ErrMalformedRendering = errors.New("the rendering of the delta is truncated")

// Rendering is the change of a Delta as ordinary input. An external machine has no program
// that reads operations, and its agent is trusted and so must not interpret them. An emulator
// whose binding has HasExternalMachines therefore starts Operations with a Rendering, which the
// agent forwards as it forwards an attacker's bytes.
type Rendering struct {
	// Setup holds what a new connection needs before Request: the packets of a handshake, or the user of a shell.
	Setup [][]byte
	// Request is one packet, or input for a POSIX shell, which the Payload of the delta continues.
	Request []byte
	// Reply is the answer to a packet that has succeeded.
	Reply []byte
	// Check holds lines for a POSIX shell that print how its files differ from the change.
	Check []byte
}

// Prepend returns operations with r before them.
func (r Rendering) Prepend(operations []byte) []byte {
	encoded := []byte{renderingMarker, byte(len(r.Setup))}
	for _, part := range append([][]byte{r.Request, r.Reply, r.Check}, r.Setup...) {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(part))), part...)
	}
	return append(encoded, operations...)
}

// CutRendering reverses Rendering.Prepend. rendering is nil if operations has none. The results
// share the memory of operations.
func CutRendering(operations []byte) (rendering *Rendering, rest []byte, err error) {
	const headerSize, fixedPartCount = 2, 3
	if len(operations) == 0 || operations[0] != renderingMarker {
		return nil, operations, nil
	}
	if len(operations) < headerSize {
		return nil, nil, ErrMalformedRendering
	}
	parts, rest := make([][]byte, fixedPartCount+int(operations[1])), operations[headerSize:]
	for index := range parts {
		length, prefixSize := binary.Uvarint(rest)
		if prefixSize <= 0 || length > uint64(len(rest)-prefixSize) {
			return nil, nil, ErrMalformedRendering
		}
		parts[index], rest = rest[prefixSize:][:length:length], rest[prefixSize:][length:]
	}
	return &Rendering{Request: parts[0], Reply: parts[1], Check: parts[2], Setup: parts[fixedPartCount:]}, rest, nil
}

// DecodeOperations is DecodeDelta for a bundled decoy, which needs no Rendering.
func DecodeOperations(data []byte) (Delta, error) {
	delta, err := DecodeDelta(data)
	if err == nil {
		_, delta.Operations, err = CutRendering(delta.Operations)
	}
	return delta, err
}
