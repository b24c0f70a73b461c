package snapshot

import (
	"encoding"
	"fmt"
	"hash/fnv"
	"io"
	"reflect"
	"runtime"
	"sync"
)

// layout is a type as a flat list of parts, so that most of a value is encoded
// without reflection.
type layout struct {
	parts       []part
	fingerprint uint64
}

type partKind int

const (
	// partPlain is memory without pointers, which is copied as it is.
	partPlain partKind = iota
	partString
	// partText is a type such as time.Time, whose fields are specific to a process.
	partText
	partSlice
	// partReference is a pointer, map, interface, function or channel.
	partReference
)

type part struct {
	kind         partKind
	offset, size uintptr
	valueType    reflect.Type
}

type textCodec interface {
	encoding.TextAppender
	encoding.TextUnmarshaler
}

var layouts sync.Map

func getLayout(valueType reflect.Type) *layout {
	if cached, ok := layouts.Load(valueType); ok {
		return cached.(*layout)
	}
	derived, hash := &layout{}, fnv.New32a()
	fmt.Fprintln(hash, runtime.GOARCH)
	derived.addParts(valueType, 0, hash)
	derived.fingerprint = uint64(hash.Sum32())
	layouts.Store(valueType, derived)
	return derived
}

func (l *layout) addParts(valueType reflect.Type, offset uintptr, description io.Writer) {
	added := part{kind: partReference, offset: offset, size: valueType.Size(), valueType: valueType}
	fmt.Fprintln(description, valueType.Kind(), offset)
	switch kind := valueType.Kind(); {
	case kind <= reflect.Complex128:
		added.kind = partPlain
	case kind == reflect.String:
		added.kind = partString
	case kind == reflect.Slice:
		added.kind = partSlice
	case kind == reflect.Array:
		for index := range valueType.Len() {
			l.addParts(valueType.Elem(), offset+uintptr(index)*valueType.Elem().Size(), description)
		}
		return
	case kind == reflect.Struct && reflect.PointerTo(valueType).Implements(reflect.TypeFor[textCodec]()):
		added.kind = partText
	case kind == reflect.Struct:
		l.addFields(valueType, offset, description)
		return
	}
	last := len(l.parts) - 1
	if added.kind == partPlain && last >= 0 && l.parts[last].kind == partPlain && l.parts[last].offset+l.parts[last].size == offset {
		l.parts[last].size += added.size
	} else {
		l.parts = append(l.parts, added)
	}
}

func (l *layout) addFields(structType reflect.Type, offset uintptr, description io.Writer) {
	for field := range structType.Fields() {
		if field.Tag.Get("snapshot") != "-" && field.Type.PkgPath() != "sync" {
			fmt.Fprintln(description, field.Name, field.Type)
			l.addParts(field.Type, offset+field.Offset, description)
		}
	}
}

// isPlain reports whether consecutive values of size can be copied at once.
func (l *layout) isPlain(size uintptr) bool {
	return len(l.parts) == 1 && l.parts[0].kind == partPlain && l.parts[0].size == size
}
