package wire

import "bytes"

// UnmatchedBuffer holds the bytes of a stream that no message has accounted for.
type UnmatchedBuffer struct{ data bytes.Buffer }

// AppendData adds a copy of the next bytes of the stream.
func (b *UnmatchedBuffer) AppendData(data []byte) { b.data.Write(data) }

// Len returns the number of buffered bytes.
func (b *UnmatchedBuffer) Len() int { return b.data.Len() }

// HasPrefix reports whether the buffered bytes start with data.
func (b *UnmatchedBuffer) HasPrefix(data []byte) bool { return bytes.HasPrefix(b.data.Bytes(), data) }

// MatchMessage removes the data of a message, and returns the bytes before it. If
// the adapter has changed the message, it removes and returns all bytes, which
// keeps the total search time linear.
func (b *UnmatchedBuffer) MatchMessage(data []byte) (skipped []byte, found bool) {
	if !b.HasPrefix(data) {
		index := bytes.Index(b.data.Bytes(), data)
		if index < 0 {
			return b.TakeRest(), false
		}
		skipped = bytes.Clone(b.data.Next(index))
	}
	b.data.Next(len(data))
	return skipped, true
}

// TakeRest removes and returns all bytes.
func (b *UnmatchedBuffer) TakeRest() []byte {
	rest := b.data.Bytes()
	b.data = bytes.Buffer{}
	return rest
}
