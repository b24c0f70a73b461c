package snapshot

import (
	"encoding/binary"
	"reflect"
	"slices"
	"sync"
	"unsafe"
)

type encoder struct {
	Codec
	output   []byte
	pointers map[reference]int
	text     []byte
}

var encoders = sync.Pool{New: func() any { return &encoder{pointers: map[reference]int{}} }}

// Append appends the target of the pointer root to buffer. Nothing may change it meanwhile.
func (c Codec) Append(buffer []byte, root any) (extended []byte, err error) {
	defer recoverFailure(&err)
	e := encoders.Get().(*encoder)
	defer e.release()
	e.Codec, e.output = c, buffer
	pointer := reflect.ValueOf(root)
	e.encodeValues(pointer.UnsafePointer(), getLayout(pointer.Type().Elem()), 1)
	return e.output, nil
}

func (e *encoder) release() {
	clear(e.pointers)
	e.Codec, e.output = Codec{}, nil
	encoders.Put(e)
}

func (e *encoder) appendUint(number uint64) { e.output = binary.AppendUvarint(e.output, number) }

func (e *encoder) appendString(text string) {
	e.appendUint(uint64(len(text)))
	e.output = append(e.output, text...)
}

// encodeValues encodes count consecutive values.
func (e *encoder) encodeValues(first unsafe.Pointer, l *layout, count int) {
	e.output = binary.LittleEndian.AppendUint32(e.output, l.fingerprint)
	if l.isPlain {
		e.output = append(e.output, unsafe.Slice((*byte)(first), count*int(l.size))...)
		return
	}
	for index := range uintptr(count) {
		for partIndex := range l.parts {
			current := &l.parts[partIndex]
			switch address := unsafe.Add(first, index*l.size+current.offset); {
			case current.isPlain():
				e.output = append(e.output, unsafe.Slice((*byte)(address), current.Size)...)
			case current.Kind == kindString:
				e.appendString(*(*string)(address))
			case current.Kind == kindText:
				e.encodeText(current.pointAt(address).(textCodec))
			case *(*unsafe.Pointer)(address) == nil: // The first word of each remaining kind shows that.
				e.output = append(e.output, tagNil)
			default:
				e.encodeReference(address, current)
			}
		}
	}
}

func (e *encoder) encodeText(value textCodec) {
	var err error
	e.text, err = value.AppendText(e.text[:0])
	requireNoError(err)
	e.appendUint(uint64(len(e.text)))
	e.output = append(e.output, e.text...)
}

func (e *encoder) encodeReference(address unsafe.Pointer, current *part) {
	switch current.Kind {
	case kindSlice:
		e.encodeSlice(address, current)
	case kindPointer:
		if target := (reference{*(*unsafe.Pointer)(address), current.element}); !e.encodeExternal(target) {
			e.encodePointer(target)
		}
	case kindMap:
		e.encodeMap(current.getValue(address), current)
	case kindInterface:
		e.encodeInterface(current.getValue(address), current)
	default:
		failf("a snapshot cannot hold a value of type %s", current.valueType)
	}
}

func (e *encoder) encodeSlice(address unsafe.Pointer, current *part) {
	length := len(*(*[]struct{})(address))
	if current.isImmutable && length >= MinAttachmentSize && e.Attachments != nil {
		e.appendUint(tagAttachment)
		e.appendUint(e.Attachments.Attach(*(*[]byte)(address)))
		return
	}
	if e.appendUint(uint64(length) + sliceHeaderOffset); length > 0 {
		e.encodeValues(*(*unsafe.Pointer)(address), current.element, length)
	}
}

func (e *encoder) encodeMap(value reflect.Value, current *part) {
	length := value.Len()
	e.appendUint(tagValue)
	if e.appendUint(uint64(length)); length == 0 {
		return
	}
	keys, elements := reflect.MakeSlice(current.key.sliceType, length, length), reflect.MakeSlice(current.element.sliceType, length, length)
	order := make([]uintptr, 0, length)
	for entries := value.MapRange(); entries.Next(); order = append(order, uintptr(len(order))) {
		keys.Index(len(order)).SetIterKey(entries)
		elements.Index(len(order)).SetIterValue(entries)
	}
	firstKey, keySize := keys.UnsafePointer(), current.key.size
	slices.SortFunc(order, func(a, b uintptr) int {
		return current.key.compareValues(unsafe.Add(firstKey, a*keySize), unsafe.Add(firstKey, b*keySize))
	})
	for _, index := range order {
		e.encodeValues(unsafe.Add(firstKey, index*keySize), current.key, 1)
		e.encodeValues(unsafe.Add(elements.UnsafePointer(), index*current.element.size), current.element, 1)
	}
}

func (e *encoder) encodeInterface(value reflect.Value, current *part) {
	dynamic, l := value.Elem(), current.lastDynamic.Load()
	if l == nil || l.valueType != dynamic.Type() {
		l = getLayout(dynamic.Type())
		current.lastDynamic.Store(l)
	}
	switch {
	case dynamic.Kind() == reflect.Pointer && e.encodeExternal(reference{dynamic.UnsafePointer(), l.parts[0].element}):
	case current.valueType == reflect.TypeFor[error]():
		e.appendUint(tagError)
		e.appendString(value.Interface().(error).Error())
	case l.registeredName == "":
		failf("type %s is not registered for snapshots", l.valueType)
	default:
		e.appendUint(tagValue)
		e.appendString(l.registeredName)
		e.encodeDynamic(dynamic, l)
	}
}

func (e *encoder) encodeDynamic(dynamic reflect.Value, l *layout) {
	if dynamic.Kind() == reflect.Pointer && !dynamic.IsNil() {
		e.output = binary.LittleEndian.AppendUint32(e.output, l.fingerprint)
		e.encodePointer(reference{dynamic.UnsafePointer(), l.parts[0].element})
		return
	}
	copied := reflect.New(l.valueType)
	copied.Elem().Set(dynamic)
	e.encodeValues(copied.UnsafePointer(), l, 1)
}

func (e *encoder) encodeExternal(target reference) (isExternal bool) {
	if !target.target.mayBeExternal.Load() {
		return false
	}
	for _, externals := range e.Externals {
		if name, found := externals.names[target]; found {
			e.appendUint(tagExternal)
			e.appendString(name)
			return true
		}
	}
	return false
}

func (e *encoder) encodePointer(pointer reference) {
	if index, isRepeated := e.pointers[pointer]; isRepeated {
		e.appendUint(tagRepeated)
		e.appendUint(uint64(index))
		return
	}
	e.pointers[pointer] = len(e.pointers)
	e.appendUint(tagValue)
	if l := pointer.target; l.isPreparer {
		requireNoError(l.pointAt(pointer.address).(Preparer).PrepareSnapshot(func() { e.encodeValues(pointer.address, l, 1) }))
	} else {
		e.encodeValues(pointer.address, l, 1)
	}
}
