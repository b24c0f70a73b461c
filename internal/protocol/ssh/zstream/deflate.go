// Package zstream implements SSH's zlib compression: one endless stream in each
// direction, flushed after each packet. The exported fields of both types are
// their complete state, so that a connection can be serialized.
//
// compress/flate cannot decode such a stream: it withholds the output of a
// partial flush, and it cannot resume after it has exhausted its input.
package zstream

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/flate"
)

// dictionarySize is small because the dictionary is indexed again for each packet.
const dictionarySize = 2 << 10

// Deflater compresses packets. The zero value starts a stream.
type Deflater struct {
	HasHeader  bool
	Dictionary []byte
}

// AppendDeflated appends the compressed payload to output. They must not overlap.
func (d *Deflater) AppendDeflated(output, payload []byte) []byte {
	if !d.HasHeader {
		output, d.HasHeader = append(output, 0x78, 0x9c), true
	}
	buffer := bytes.NewBuffer(output)
	if err := flate.StatelessDeflate(buffer, payload, false, d.Dictionary); err != nil {
		panic(fmt.Sprintf("write to a bytes.Buffer: %v", err))
	}
	d.Dictionary = appendHistory(d.Dictionary, payload, dictionarySize)
	return buffer.Bytes()
}

// appendHistory appends data to history and keeps its last size bytes.
func appendHistory(history, data []byte, size int) []byte {
	data = data[max(len(data)-size, 0):]
	if excess := len(history) + len(data) - size; excess > 0 {
		history = history[:copy(history, history[excess:])]
	}
	return append(history, data...)
}
