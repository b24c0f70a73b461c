// Package memorydelta is the delta format of devices whose state is a set of named memory
// areas, and its handling by their emulators and servers.
//
// The operations of a delta are one Range: the length of the area's name in one byte, that
// name, the offset as a 32-bit big-endian number, and the bytes.
package memorydelta

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

const offsetSize = 4

// Range holds the new bytes at an offset of an area.
type Range struct {
	Area   string
	Offset int
	Data   []byte
}

func (r Range) encode() []byte {
	header := append([]byte{byte(len(r.Area))}, r.Area...)
	return append(binary.BigEndian.AppendUint32(header, uint32(r.Offset)), r.Data...)
}

func decodeRange(operations []byte) (Range, error) {
	if len(operations) == 0 || len(operations) < 1+int(operations[0])+offsetSize {
		return Range{}, fmt.Errorf("%d bytes are too few for a memory range", len(operations))
	}
	name, rest := operations[1:][:operations[0]], operations[1:][operations[0]:]
	return Range{Area: string(name), Offset: int(binary.BigEndian.Uint32(rest)), Data: rest[offsetSize:]}, nil
}

// Areas holds the contents of each area by its name.
type Areas = map[string][]byte

// overlay is a copy-on-write view of initial.
type overlay struct{ initial, written Areas }

func (o *overlay) getArea(name string) []byte {
	if contents, isWritten := o.written[name]; isWritten {
		return contents
	}
	return o.initial[name]
}

func (o *overlay) writeRange(change Range) error {
	if size := len(o.initial[change.Area]); size == 0 || change.Offset+len(change.Data) > size {
		return fmt.Errorf("%d bytes at offset %d exceed the area %q of %d bytes", len(change.Data), change.Offset, change.Area, size)
	}
	if o.written == nil {
		o.written = Areas{}
	}
	if o.written[change.Area] == nil {
		o.written[change.Area] = slices.Clone(o.initial[change.Area])
	}
	copy(o.written[change.Area][change.Offset:], change.Data)
	return nil
}

// describeDifference names the first byte in which actual, which has the areas of o, differs from o.
func (o *overlay) describeDifference(actual Areas) string {
	for _, name := range slices.Sorted(maps.Keys(o.initial)) {
		for offset, expected := range o.getArea(name) {
			if value := actual[name][offset]; value != expected {
				return fmt.Sprintf("%s: byte %d is 0x%02x, expected 0x%02x", name, offset, value, expected)
			}
		}
	}
	return ""
}
