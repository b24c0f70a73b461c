package snapshot

import (
	"encoding/binary"
	"errors"
	"reflect"
	"unsafe"
)

type decoder struct {
	input     []byte
	externals []*Externals
	pointers  []reflect.Value
	restorers []Restorer
}

// Decode stores a result of Encode in the target of the pointer root.
func Decode(encoded []byte, root any, externals ...*Externals) (err error) {
	defer recoverFailure(&err)
	d := decoder{input: encoded, externals: externals}
	d.decodeValues(reflect.ValueOf(root).UnsafePointer(), reflect.TypeOf(root).Elem(), 1)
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

func (d *decoder) decodeValues(first unsafe.Pointer, valueType reflect.Type, count int) {
	layout, size, fingerprint := getLayout(valueType), valueType.Size(), d.readUint()
	if fingerprint != layout.fingerprint {
		failf("the snapshot is from a build in which type %s has other fields", valueType)
	}
	if layout.isPlain(size) {
		d.decodePart(first, &part{size: uintptr(count) * size})
		return
	}
	for index := range uintptr(count) {
		for partIndex := range layout.parts {
			current := &layout.parts[partIndex]
			d.decodePart(unsafe.Add(first, index*size+current.offset), current)
		}
	}
}

func (d *decoder) decodePart(address unsafe.Pointer, current *part) {
	switch current.kind {
	case partPlain:
		copy(unsafe.Slice((*byte)(address), current.size), d.readBytes(uint64(current.size)))
	case partString:
		*(*string)(address) = d.readString()
	case partText:
		requireNoError(reflect.NewAt(current.valueType, address).Interface().(textCodec).UnmarshalText(d.readBytes(d.readUint())))
	case partSlice:
		reflect.NewAt(current.valueType, address).Elem().Set(d.decodeSlice(current.valueType))
	case partReference:
		decoded := d.decodeReference(current.valueType)
		if !decoded.Type().AssignableTo(current.valueType) {
			failf("the snapshot has a value of type %s, expected %s", decoded.Type(), current.valueType)
		}
		reflect.NewAt(current.valueType, address).Elem().Set(decoded)
	}
}

func (d *decoder) decodeNew(valueType reflect.Type) reflect.Value {
	pointer := reflect.New(valueType)
	d.decodeValues(pointer.UnsafePointer(), valueType, 1)
	return pointer.Elem()
}

func (d *decoder) decodeSlice(sliceType reflect.Type) reflect.Value {
	header := d.readUint()
	if header == tagNil {
		return reflect.Zero(sliceType)
	}
	length := d.checkCount(header - 1)
	slice := reflect.MakeSlice(sliceType, length, length)
	if length > 0 {
		d.decodeValues(slice.UnsafePointer(), sliceType.Elem(), length)
	}
	return slice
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
	d.decodeValues(pointer.UnsafePointer(), pointerType.Elem(), 1)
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
