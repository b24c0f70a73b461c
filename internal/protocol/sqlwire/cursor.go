package sqlwire

import "bytes"

// ByteOrder is the encoding of a protocol's integers.
type ByteOrder bool

// The byte orders.
const (
	BigEndian    ByteOrder = true
	LittleEndian ByteOrder = false
)

func (o ByteOrder) getShift(index, size int) int {
	if o == BigEndian {
		return 8 * (size - 1 - index)
	}
	return 8 * index
}

// AppendUint appends the low size bytes of value to data.
func (o ByteOrder) AppendUint(data []byte, value uint64, size int) []byte {
	for index := range size {
		data = append(data, byte(value>>o.getShift(index, size)))
	}
	return data
}

// DecodeUint returns the integer that all of data encodes.
func (o ByteOrder) DecodeUint(data []byte) (value uint64) {
	for index, element := range data {
		value |= uint64(element) << o.getShift(index, len(data))
	}
	return value
}

// Cursor parses a payload. A read past its end returns a zero value, consumes
// the rest and sets Failed, so a parser checks once, after its last read.
type Cursor struct {
	Data   []byte
	Order  ByteOrder
	Offset int
	Failed bool
}

// PeekRest returns the unread bytes.
func (c *Cursor) PeekRest() []byte { return c.Data[c.Offset:] }

// HasMore reports whether any byte is unread.
func (c *Cursor) HasMore() bool { return c.Offset < len(c.Data) }

// IsComplete reports whether the reads consumed exactly the payload.
func (c *Cursor) IsComplete() bool { return !c.Failed && !c.HasMore() }

// ReadBytes returns the next size bytes as a subslice of Data.
func (c *Cursor) ReadBytes(size int) []byte {
	rest := c.PeekRest()
	if size < 0 || size > len(rest) {
		c.Offset, c.Failed = len(c.Data), true
		return nil
	}
	c.Offset += size
	return rest[:size:size]
}

// ReadRest consumes and returns the unread bytes.
func (c *Cursor) ReadRest() []byte { return c.ReadBytes(len(c.PeekRest())) }

// ReadUint returns the next integer of size bytes.
func (c *Cursor) ReadUint(size int) uint64 { return c.Order.DecodeUint(c.ReadBytes(size)) }

// ReadString returns the next NUL-terminated string.
func (c *Cursor) ReadString() string {
	text := c.ReadBytes(bytes.IndexByte(c.PeekRest(), 0))
	c.ReadBytes(1)
	return string(text)
}

// ReadFinalString is ReadString, but the end of the payload also terminates.
func (c *Cursor) ReadFinalString() string {
	if bytes.IndexByte(c.PeekRest(), 0) < 0 {
		return string(c.ReadRest())
	}
	return c.ReadString()
}
