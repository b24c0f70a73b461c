package snapshot

import (
	"encoding/binary"
	"errors"
	"reflect"
	"unsafe"
)

type decoder struct {
	Codec
	input []byte
	// pointers has an invalid value for each target that was skipped.
	pointers  []reflect.Value
	restorers []Restorer
}

// Decode stores a result of Append in the target of the pointer root.
func (c Codec) Decode(encoded []byte, root any) (err error) {
	defer recoverFailure(&err)
	d := decoder{Codec: c, input: encoded}
	d.decodeValues(reflect.ValueOf(root).UnsafePointer(), getLayout(reflect.TypeOf(root).Elem()), 1)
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

// decodeValues skips the values if l is nil.
func (d *decoder) decodeValues(first unsafe.Pointer, l *layout, count int) {
	switch fingerprint := binary.LittleEndian.Uint32(d.readBytes(4)); {
	case l == nil || fingerprint != l.fingerprint:
		d.convertValues(first, l, count, fingerprint)
	case l.isPlain:
		size := uintptr(count) * l.size
		copy(unsafe.Slice((*byte)(first), size), d.readBytes(uint64(size)))
	default:
		for index := range uintptr(count) {
			for partIndex := range l.parts {
				current := &l.parts[partIndex]
				d.decodePart(unsafe.Add(first, index*l.size+current.offset), current)
			}
		}
	}
}

func (d *decoder) decodePart(address unsafe.Pointer, current *part) {
	switch {
	case current.isPlain():
		copy(unsafe.Slice((*byte)(address), current.Size), d.readBytes(uint64(current.Size)))
	case current.Kind == kindString:
		*(*string)(address) = d.readString()
	case current.Kind == kindText:
		requireNoError(current.pointAt(address).(textCodec).UnmarshalText(d.readBytes(d.readUint())))
	default:
		decoded := d.decodeReference(current)
		if !decoded.Type().AssignableTo(current.valueType) {
			failf("the snapshot has a value of type %s, expected %s", decoded.Type(), current.valueType)
		}
		reflect.NewAt(current.valueType, address).Elem().Set(decoded)
	}
}

func (d *decoder) decodeNew(l *layout) reflect.Value {
	pointer := reflect.New(l.valueType)
	d.decodeValues(pointer.UnsafePointer(), l, 1)
	return pointer.Elem()
}

func (d *decoder) decodeReference(current *part) reflect.Value {
	switch tag := d.readUint(); {
	case tag == tagNil:
		return reflect.Zero(current.valueType)
	case current.Kind == kindSlice:
		return d.decodeSlice(current, tag)
	case tag == tagExternal:
		return d.findExternal(d.readString())
	case tag == tagError:
		return reflect.ValueOf(errors.New(d.readString()))
	case tag == tagRepeated:
		index := d.readUint()
		if index >= uint64(len(d.pointers)) || !d.pointers[index].IsValid() {
			failf("field %s refers to pointer %d of %d, which is in no known field", current.Path, index, len(d.pointers))
		}
		return d.pointers[index]
	case current.Kind == kindPointer:
		return d.decodePointer(current.element)
	case current.Kind == kindMap:
		decoded := reflect.MakeMap(current.valueType)
		for range d.checkCount(d.readUint()) {
			decoded.SetMapIndex(d.decodeNew(current.key), d.decodeNew(current.element))
		}
		return decoded
	}
	name := d.readString()
	if registeredTypes[name] == nil {
		failf("the snapshot has the unknown type %q", name)
	}
	return d.decodeNew(getLayout(registeredTypes[name]))
}

func (d *decoder) decodeSlice(current *part, header uint64) reflect.Value {
	if header == tagAttachment {
		id := d.readUint()
		if d.Attachments == nil || d.Attachments.FindAttachment(id) == nil {
			failf("field %s refers to the unknown attachment %d", current.Path, id)
		}
		return reflect.ValueOf(d.Attachments.FindAttachment(id))
	}
	length := d.checkCount(header - sliceHeaderOffset)
	slice := reflect.MakeSlice(current.valueType, length, length)
	if length > 0 {
		d.decodeValues(slice.UnsafePointer(), current.element, length)
	}
	return slice
}

func (d *decoder) decodePointer(target *layout) reflect.Value {
	pointer := reflect.New(target.valueType)
	d.pointers = append(d.pointers, pointer)
	d.decodeValues(pointer.UnsafePointer(), target, 1)
	if restorer, ok := pointer.Interface().(Restorer); ok {
		d.restorers = append(d.restorers, restorer)
	}
	return pointer
}

func (d *decoder) findExternal(name string) (found reflect.Value) {
	for _, externals := range d.Externals {
		if !found.IsValid() {
			found = externals.values[name]
		}
	}
	if !found.IsValid() {
		failf("the snapshot refers to %q, which this process does not have", name)
	}
	return found
}
