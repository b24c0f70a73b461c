package snapshot

import (
	"encoding/binary"
	"errors"
	"math"
	"reflect"
)

type decoder struct {
	input     []byte
	externals []*Externals
	pointers  []reflect.Value
	hasLayout map[*layout]bool
	restorers []Restorer
}

// Decode stores a result of Encode in the target of the pointer root.
func Decode(encoded []byte, root any, externals ...*Externals) (err error) {
	defer recoverFailure(&err)
	d := decoder{input: encoded, externals: externals, hasLayout: map[*layout]bool{}}
	d.decodeValue(reflect.ValueOf(root).Elem())
	if len(d.input) > 0 {
		failf("the snapshot has %d extra bytes", len(d.input))
	}
	for _, restorer := range d.restorers {
		requireNoError(restorer.RestoreSnapshot())
	}
	return nil
}

func (d *decoder) readUint() uint64 {
	number, size := binary.Uvarint(d.input)
	if size <= 0 {
		failf("the snapshot is truncated")
	}
	d.input = d.input[size:]
	return number
}

// checkCount bounds allocations, given that an element takes at least one byte.
func (d *decoder) checkCount(count uint64) int {
	if count > uint64(len(d.input)) {
		failf("the snapshot has %d bytes left, expected %d elements", len(d.input), count)
	}
	return int(count)
}

func (d *decoder) readBytes(size uint64) []byte {
	data := d.input[:d.checkCount(size)]
	d.input = d.input[size:]
	return data
}

func (d *decoder) readString() string { return string(d.readBytes(d.readUint())) }

func (d *decoder) decodeValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case value.CanInt():
		value.SetInt(int64(d.readUint()))
	case value.CanUint():
		value.SetUint(d.readUint())
	case value.CanFloat():
		value.SetFloat(math.Float64frombits(d.readUint()))
	case kind == reflect.String:
		value.SetString(d.readString())
	case kind == reflect.Struct:
		d.decodeStruct(value)
	case kind == reflect.Array:
		d.decodeElements(value)
	case kind == reflect.Bool:
		value.SetBool(d.readUint() == tagValue)
	case kind == reflect.Slice:
		d.decodeSlice(value)
	default:
		decoded := d.decodeReference(value.Type())
		if !decoded.Type().AssignableTo(value.Type()) {
			failf("the snapshot has a value of type %s, expected %s", decoded.Type(), value.Type())
		}
		value.Set(decoded)
	}
}

func (d *decoder) decodeNew(valueType reflect.Type) reflect.Value {
	value := reflect.New(valueType).Elem()
	d.decodeValue(value)
	return value
}

func (d *decoder) decodeSlice(value reflect.Value) {
	header := d.readUint()
	if header == tagNil {
		value.SetZero()
		return
	}
	length := d.checkCount(header - 1)
	value.Set(reflect.MakeSlice(value.Type(), length, length))
	d.decodeElements(value)
}

func (d *decoder) decodeElements(value reflect.Value) {
	if value.Type().Elem().Kind() == reflect.Uint8 {
		copy(value.Bytes(), d.readBytes(uint64(value.Len())))
		return
	}
	for index := range value.Len() {
		d.decodeValue(value.Index(index))
	}
}

func (d *decoder) decodeStruct(value reflect.Value) {
	layout := getLayout(value.Type())
	if layout.isText {
		requireNoError(value.Addr().Interface().(textCodec).UnmarshalText(d.readBytes(d.readUint())))
		return
	}
	if !d.hasLayout[layout] {
		d.hasLayout[layout] = true
		fingerprint := d.readUint()
		if fingerprint != layout.fingerprint {
			failf("the snapshot is from a build in which type %s has other fields", value.Type())
		}
	}
	for index := range layout.fields {
		d.decodeValue(accessField(value, &layout.fields[index]))
	}
}

func (d *decoder) decodeReference(valueType reflect.Type) reflect.Value {
	tag := d.readUint()
	switch {
	case tag == tagNil:
		return reflect.Zero(valueType)
	case tag == tagExternal:
		return d.findExternal(d.readString())
	case tag == tagError:
		return reflect.ValueOf(errors.New(d.readString()))
	case tag == tagRepeated:
		index := d.readUint()
		if index >= uint64(len(d.pointers)) {
			failf("the snapshot refers to pointer %d of %d", index, len(d.pointers))
		}
		return d.pointers[index]
	case valueType.Kind() == reflect.Pointer:
		return d.decodePointer(valueType)
	case valueType.Kind() == reflect.Map:
		decoded := reflect.MakeMap(valueType)
		for range d.checkCount(d.readUint()) {
			decoded.SetMapIndex(d.decodeNew(valueType.Key()), d.decodeNew(valueType.Elem()))
		}
		return decoded
	}
	name := d.readString()
	if registeredTypes[name] == nil {
		failf("the snapshot has the unknown type %q", name)
	}
	return d.decodeNew(registeredTypes[name])
}

func (d *decoder) decodePointer(pointerType reflect.Type) reflect.Value {
	pointer := reflect.New(pointerType.Elem())
	d.pointers = append(d.pointers, pointer)
	d.decodeValue(pointer.Elem())
	if restorer, ok := pointer.Interface().(Restorer); ok {
		d.restorers = append(d.restorers, restorer)
	}
	return pointer
}

func (d *decoder) findExternal(name string) (found reflect.Value) {
	for _, externals := range d.externals {
		if !found.IsValid() {
			found = externals.values[name]
		}
	}
	if !found.IsValid() {
		failf("the snapshot refers to %q, which this process does not have", name)
	}
	return found
}
