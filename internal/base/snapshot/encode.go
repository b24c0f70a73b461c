package snapshot

import (
	"encoding/binary"
	"math"
	"reflect"
)

type encoder struct {
	output    []byte
	externals []*Externals
	pointers  map[reference]int
	hasLayout map[*layout]bool
}

// Encode serializes the target of the pointer root. Nothing may change it meanwhile.
func Encode(root any, externals ...*Externals) (encoded []byte, err error) {
	defer recoverFailure(&err)
	e := encoder{externals: externals, pointers: map[reference]int{}, hasLayout: map[*layout]bool{}}
	e.encodeValue(reflect.ValueOf(root).Elem())
	return e.output, nil
}

func (e *encoder) appendUint(number uint64) { e.output = binary.AppendUvarint(e.output, number) }

func (e *encoder) appendString(text string) {
	e.appendUint(uint64(len(text)))
	e.output = append(e.output, text...)
}

// encodeValue requires an addressable value.
func (e *encoder) encodeValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case value.CanInt():
		e.appendUint(uint64(value.Int()))
	case value.CanUint():
		e.appendUint(value.Uint())
	case value.CanFloat():
		e.appendUint(math.Float64bits(value.Float()))
	case kind == reflect.String:
		e.appendString(value.String())
	case kind == reflect.Struct:
		e.encodeStruct(value)
	case kind == reflect.Array:
		e.encodeElements(value)
	case value.IsZero():
		e.appendUint(tagNil)
	case kind == reflect.Bool:
		e.appendUint(tagValue)
	case kind == reflect.Slice:
		e.appendUint(uint64(value.Len()) + 1)
		e.encodeElements(value)
	default:
		e.encodeReference(value)
	}
}

func (e *encoder) encodeCopy(value reflect.Value) {
	addressable := reflect.New(value.Type()).Elem()
	addressable.Set(value)
	e.encodeValue(addressable)
}

func (e *encoder) encodeElements(value reflect.Value) {
	if value.Type().Elem().Kind() == reflect.Uint8 {
		e.output = append(e.output, value.Bytes()...)
		return
	}
	for index := range value.Len() {
		e.encodeValue(value.Index(index))
	}
}

func (e *encoder) encodeStruct(value reflect.Value) {
	layout := getLayout(value.Type())
	if layout.isText {
		text, err := value.Addr().Interface().(textCodec).MarshalText()
		requireNoError(err)
		e.appendString(string(text))
		return
	}
	if !e.hasLayout[layout] {
		e.hasLayout[layout] = true
		e.appendUint(layout.fingerprint)
	}
	for index := range layout.fields {
		e.encodeValue(accessField(value, &layout.fields[index]))
	}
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
		requireNoError(preparer.PrepareSnapshot(func() { e.encodeValue(pointer.Elem()) }))
	} else {
		e.encodeValue(pointer.Elem())
	}
}
