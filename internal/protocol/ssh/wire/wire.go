// Package wire reads and writes the SSH data types of RFC 4251, section 5.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// ErrMalformed reports a packet whose fields do not match its type.
var ErrMalformed = errors.New("malformed packet fields")

// Buffer builds a message. Like append, each method returns the extended buffer.
type Buffer []byte

// AppendBool appends a boolean.
func (b Buffer) AppendBool(value bool) Buffer {
	if value {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendUint32 appends a uint32.
func (b Buffer) AppendUint32(value uint32) Buffer { return binary.BigEndian.AppendUint32(b, value) }

// AppendBytes appends a binary string.
func (b Buffer) AppendBytes(value []byte) Buffer {
	return append(b.AppendUint32(uint32(len(value))), value...)
}

// AppendText appends a text string.
func (b Buffer) AppendText(value string) Buffer {
	return append(b.AppendUint32(uint32(len(value))), value...)
}

// AppendMPInt appends the non-negative integer with the big-endian magnitude.
func (b Buffer) AppendMPInt(magnitude []byte) Buffer {
	magnitude = bytes.TrimLeft(magnitude, "\x00")
	if len(magnitude) == 0 || magnitude[0] < 0x80 {
		return b.AppendBytes(magnitude)
	}
	return append(append(b.AppendUint32(uint32(len(magnitude)+1)), 0), magnitude...)
}

// Reader parses a message. After the first malformed field, all reads return
// zero values and Err returns ErrMalformed. Returned slices alias the message.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a reader of message.
func NewReader(message []byte) Reader { return Reader{rest: message} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Err returns ErrMalformed if a read has failed.
func (r *Reader) Err() error { return r.err }

// CheckEnd returns ErrMalformed if a read has failed or bytes remain.
func (r *Reader) CheckEnd() error {
	if len(r.rest) > 0 {
		return ErrMalformed
	}
	return r.err
}

// ReadFixed reads size bytes.
func (r *Reader) ReadFixed(size int) []byte {
	if size > len(r.rest) {
		r.rest, r.err = nil, ErrMalformed
		return nil
	}
	value := r.rest[:size:size]
	r.rest = r.rest[size:]
	return value
}

// ReadBool reads a boolean.
func (r *Reader) ReadBool() bool {
	value := r.ReadFixed(1)
	return value != nil && value[0] != 0
}

// ReadUint32 reads a uint32.
func (r *Reader) ReadUint32() uint32 {
	if value := r.ReadFixed(4); value != nil {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}

// ReadBytes reads a binary string.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(int(r.ReadUint32())) }

// ReadText reads a text string. Like OpenSSH, it drops one final NUL and
// rejects any other.
func (r *Reader) ReadText() string {
	text, suffix, _ := bytes.Cut(r.ReadBytes(), []byte{0})
	if len(suffix) > 0 {
		r.rest, r.err = nil, ErrMalformed
		return ""
	}
	return string(text)
}
