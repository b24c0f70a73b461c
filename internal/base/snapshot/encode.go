package snapshot

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"sync"
	"unsafe"
)

type encoder struct {
	output    []byte
	externals []*Externals
	pointers  map[reference]int
	text      []byte
}

var encoders = sync.Pool{New: func() any { return &encoder{pointers: map[reference]int{}} }}

// Encode serializes the target of the pointer root. Nothing may change it meanwhile.
func Encode(root any, externals ...*Externals) (encoded []byte, err error) {
	defer recoverFailure(&err)
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	defer clear(e.pointers)
	e.output, e.externals = e.output[:0], externals
	e.encodeTarget(reflect.ValueOf(root))
	return bytes.Clone(e.output), nil
}

func (e *encoder) appendUint(number uint64) { e.output = binary.AppendUvarint(e.output, number) }

func (e *encoder) appendString(text string) {
	e.appendUint(uint64(len(text)))
	e.output = append(e.output, text...)
}

// encodeValues encodes count consecutive values.
func (e *encoder) encodeValues(first unsafe.Pointer, valueType reflect.Type, count int) {
	layout, size := getLayout(valueType), valueType.Size()
	e.appendUint(layout.fingerprint)
	if layout.isPlain(size) {
		e.output = append(e.output, unsafe.Slice((*byte)(first), count*int(size))...)
		return
	}
	for index := range uintptr(count) {
		for partIndex := range layout.parts {
			current := &layout.parts[partIndex]
			e.encodePart(unsafe.Add(first, index*size+current.offset), current)
		}
	}
}

func (e *encoder) encodePart(address unsafe.Pointer, current *part) {
	switch {
	case current.kind == partPlain:
		e.output = append(e.output, unsafe.Slice((*byte)(address), current.size)...)
	case current.kind == partString:
		e.appendString(*(*string)(address))
	case current.kind == partText:
		var err error
		e.text, err = reflect.NewAt(current.valueType, address).Interface().(textCodec).AppendText(e.text[:0])
		requireNoError(err)
		e.appendUint(uint64(len(e.text)))
		e.output = append(e.output, e.text...)
	case *(*unsafe.Pointer)(address) == nil: // The first word of each remaining kind shows that.
		e.appendUint(tagNil)
	case current.kind == partSlice:
		header := *(*[]struct{})(address)
		e.appendUint(uint64(len(header)) + 1)
		if len(header) > 0 {
			e.encodeValues(*(*unsafe.Pointer)(address), current.valueType.Elem(), len(header))
		}
	default:
		e.encodeReference(reflect.NewAt(current.valueType, address).Elem())
	}
}

func (e *encoder) encodeTarget(pointer reflect.Value) {
	e.encodeValues(pointer.UnsafePointer(), pointer.Type().Elem(), 1)
}

func (e *encoder) encodeCopy(value reflect.Value) {
	pointer := reflect.New(value.Type())
	pointer.Elem().Set(value)
	e.encodeTarget(pointer)
}

func (e *encoder) findExternal(value reflect.Value) (name string) {
	if value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	for _, externals := range e.externals {
		if name == "" && value.Kind() == reflect.Pointer {
			name = externals.names[getReference(value)]
		}
	}
	return name
}

func (e *encoder) encodeReference(value reflect.Value) {
	switch name := e.findExternal(value); {
	case name != "":
		e.appendUint(tagExternal)
		e.appendString(name)
	case value.Kind() == reflect.Pointer:
		e.encodePointer(value)
	case value.Kind() == reflect.Map:
		e.appendUint(tagValue)
		e.appendUint(uint64(value.Len()))
		for key, element := range value.Seq2() {
			e.encodeCopy(key)
			e.encodeCopy(element)
		}
	case value.Type() == reflect.TypeFor[error]():
		e.appendUint(tagError)
		e.appendString(value.Interface().(error).Error())
	case value.Kind() != reflect.Interface:
		failf("a snapshot cannot hold a value of type %s", value.Type())
	case registeredTypes[value.Elem().Type().String()] != value.Elem().Type():
		failf("type %s is not registered for snapshots", value.Elem().Type())
	default:
		e.appendUint(tagValue)
		e.appendString(value.Elem().Type().String())
		e.encodeCopy(value.Elem())
	}
}

func (e *encoder) encodePointer(pointer reflect.Value) {
	if index, isRepeated := e.pointers[getReference(pointer)]; isRepeated {
		e.appendUint(tagRepeated)
		e.appendUint(uint64(index))
		return
	}
	e.pointers[getReference(pointer)] = len(e.pointers)
	e.appendUint(tagValue)
	if preparer, ok := pointer.Interface().(Preparer); ok {
		requireNoError(preparer.PrepareSnapshot(func() { e.encodeTarget(pointer) }))
	} else {
		e.encodeTarget(pointer)
	}
}
