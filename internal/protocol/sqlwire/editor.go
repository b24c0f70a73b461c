package sqlwire

import (
	"bytes"
	"strconv"

	"decoysplice/internal/protocol"
)

// Editor is a Cursor that presents the values of a payload to the callback of
// protocol.Codec.Rewrite and collects the replacements.
type Editor struct {
	Cursor
	replace func(protocol.Value) []byte
	// result is the edited form of Data[:copiedSize].
	result     []byte
	copiedSize int
	changed    bool
}

// Edit runs visit on payload and returns the edited copy. The result changed is
// false if no value changed, or if payload is malformed, in which case replace
// is not called.
func Edit(payload []byte, order ByteOrder, replace func(protocol.Value) []byte, visit func(*Editor)) (edited []byte, changed bool) {
	start := Cursor{Data: payload, Order: order}
	editor := &Editor{Cursor: start, replace: func(value protocol.Value) []byte { return value.Data }}
	if visit(editor); editor.Failed {
		return nil, false
	}
	*editor = Editor{Cursor: start, replace: replace}
	if visit(editor); !editor.changed {
		return nil, false
	}
	return append(editor.result, payload[editor.copiedSize:]...), true
}

// Present passes data through the callback once for each of names.
func (e *Editor) Present(data []byte, names ...string) []byte {
	for _, name := range names {
		data = e.replace(protocol.Value{Name: name, Data: data})
	}
	return data
}

// PresentUint presents the binary integer data as decimal text, and returns the
// replacement in the same encoding.
func (e *Editor) PresentUint(data []byte, names ...string) []byte {
	text := e.Present(strconv.AppendUint(nil, e.Order.DecodeUint(data), 10), names...)
	value, err := strconv.ParseUint(string(text), 10, 8*len(data))
	if err != nil {
		value = 0
	}
	return e.Order.AppendUint(nil, value, len(data))
}

// Substitute replaces the bytes that were read since offset start.
func (e *Editor) Substitute(start int, replacement []byte) {
	if !bytes.Equal(e.Data[start:e.Offset], replacement) {
		e.result = append(append(e.result, e.Data[e.copiedSize:start]...), replacement...)
		e.copiedSize, e.changed = e.Offset, true
	}
}

// EditBytes presents the next size bytes.
func (e *Editor) EditBytes(size int, name string) {
	start := e.Offset
	e.Substitute(start, e.Present(e.ReadBytes(size), name))
}

// EditRest presents the unread bytes.
func (e *Editor) EditRest(name string) { e.EditBytes(len(e.PeekRest()), name) }

// EditString presents the next NUL-terminated string.
func (e *Editor) EditString(name string) {
	e.EditBytes(bytes.IndexByte(e.PeekRest(), 0), name)
	e.ReadBytes(1)
}

// EditUint presents the next integer of size bytes.
func (e *Editor) EditUint(size int, names ...string) {
	start := e.Offset
	e.Substitute(start, e.PresentUint(e.ReadBytes(size), names...))
}
