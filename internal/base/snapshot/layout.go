package snapshot

import (
	"bytes"
	"cmp"
	"encoding"
	"fmt"
	"hash/fnv"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"
)

// layout is a type as a flat list of parts, so that most of a value is encoded
// without reflection.
type layout struct {
	typedPointer
	valueType reflect.Type
	sliceType reflect.Type
	size      uintptr
	// leaves has one part for each field. In parts, adjacent plain ones are merged.
	leaves, parts []part
	removedPaths  []string
	fingerprint   uint32
	// isPlain is set if consecutive values can be copied at once.
	isPlain, isPreparer bool
	// registeredName is set by Register.
	registeredName string
	mayBeExternal  atomic.Bool
}

type part struct {
	Field
	offset      uintptr
	valueType   reflect.Type
	isImmutable bool
	typedPointer
	// element is the layout of a pointer's target, or of the elements of a slice or map.
	element, key *layout
	// lastDynamic is that of the value that an interface had last, which is usually that of the next.
	lastDynamic *atomic.Pointer[layout]
}

// typedPointer is a nil pointer. It replaces reflect.NewAt, which searches for the pointer's type in each call.
type typedPointer struct{ pointer any }

func newTypedPointer(targetType reflect.Type) typedPointer {
	return typedPointer{reflect.Zero(reflect.PointerTo(targetType)).Interface()}
}

func (p typedPointer) pointAt(address unsafe.Pointer) any {
	(*[2]unsafe.Pointer)(unsafe.Pointer(&p.pointer))[1] = address
	return p.pointer
}

func (p typedPointer) getValue(address unsafe.Pointer) reflect.Value {
	return reflect.ValueOf(p.pointAt(address)).Elem()
}

type textCodec interface {
	encoding.TextAppender
	encoding.TextUnmarshaler
}

var (
	layouts     sync.Map
	layoutMutex sync.Mutex
)

func getLayout(valueType reflect.Type) *layout {
	if cached, ok := layouts.Load(valueType); ok {
		return cached.(*layout)
	}
	layoutMutex.Lock()
	defer layoutMutex.Unlock()
	builder := layoutBuilder{}
	derived := builder.deriveLayout(valueType)
	for builtType, built := range builder {
		layouts.Store(builtType, built)
	}
	return derived
}

// layoutBuilder holds the layouts that are unfinished, or refer to unfinished ones.
type layoutBuilder map[reflect.Type]*layout

func (b layoutBuilder) deriveLayout(valueType reflect.Type) *layout {
	if cached, ok := layouts.Load(valueType); ok {
		return cached.(*layout)
	}
	if b[valueType] != nil {
		return b[valueType]
	}
	pointerType := reflect.PointerTo(valueType)
	l := &layout{
		typedPointer: newTypedPointer(valueType), valueType: valueType, sliceType: reflect.SliceOf(valueType), size: valueType.Size(),
		isPreparer: pointerType.Implements(reflect.TypeFor[Preparer]()),
	}
	b[valueType] = l
	b.addLeaves(l, part{valueType: valueType})
	hash := fnv.New32a()
	for _, leaf := range l.leaves {
		fmt.Fprintln(hash, leaf.Path, leaf.Kind, leaf.Size)
		if last := len(l.parts) - 1; leaf.isPlain() && last >= 0 && l.parts[last].isPlain() && l.parts[last].offset+l.parts[last].Size == leaf.offset {
			l.parts[last].Size += leaf.Size
		} else {
			l.parts = append(l.parts, leaf)
		}
	}
	l.fingerprint, l.isPlain = hash.Sum32(), len(l.parts) == 1 && l.parts[0].isPlain() && l.parts[0].Size == l.size
	return l
}

func (b layoutBuilder) addLeaves(l *layout, added part) {
	valueType := added.valueType
	switch added.Kind = getKind(valueType); added.Kind {
	case kindStruct:
		b.addFields(l, added)
		return
	case kindArray:
		for index := range valueType.Len() {
			element := part{offset: added.offset + uintptr(index)*valueType.Elem().Size(), valueType: valueType.Elem()}
			element.Path = fmt.Sprintf("%s[%d]", added.Path, index)
			b.addLeaves(l, element)
		}
		return
	case kindMap:
		added.key, added.element = b.deriveLayout(valueType.Key()), b.deriveLayout(valueType.Elem())
	case kindInterface:
		added.lastDynamic = &atomic.Pointer[layout]{}
	case kindSlice, kindPointer:
		added.element = b.deriveLayout(valueType.Elem())
	}
	if added.isPlain() {
		added.Size = valueType.Size()
	}
	added.typedPointer = newTypedPointer(valueType)
	l.leaves = append(l.leaves, added)
}

func (b layoutBuilder) addFields(l *layout, outer part) {
	for field := range outer.valueType.Fields() {
		name, option, _ := strings.Cut(field.Tag.Get("snapshot"), ",")
		if name == "-" || field.Type.PkgPath() == "sync" {
			continue
		}
		added := part{offset: outer.offset + field.Offset, valueType: field.Type, isImmutable: option == "immutable"}
		added.Path = strings.TrimPrefix(outer.Path+"."+cmp.Or(name, field.Name), ".")
		if option == "removed" {
			l.removedPaths = append(l.removedPaths, added.Path)
		} else {
			b.addLeaves(l, added)
		}
	}
}

func getKind(valueType reflect.Type) Kind {
	switch kind := valueType.Kind(); {
	case kind >= reflect.Int && kind <= reflect.Int64:
		return kindInt
	case kind >= reflect.Uint && kind <= reflect.Uintptr:
		return kindUint
	case kind == reflect.Bool:
		return kindBool
	case kind <= reflect.Complex128:
		return kindFloat
	case kind == reflect.Array && valueType.Elem().Kind() == reflect.Uint8:
		return kindBytes
	case kind == reflect.Struct && reflect.PointerTo(valueType).Implements(reflect.TypeFor[textCodec]()):
		return kindText
	default:
		return cmp.Or(map[reflect.Kind]Kind{
			reflect.String: kindString, reflect.Slice: kindSlice, reflect.Pointer: kindPointer, reflect.Map: kindMap,
			reflect.Interface: kindInterface, reflect.Struct: kindStruct, reflect.Array: kindArray,
		}[kind], kindOpaque)
	}
}

// compareValues orders map keys by their numbers and strings.
func (l *layout) compareValues(a, b unsafe.Pointer) (order int) {
	for index := 0; order == 0 && index < len(l.parts); index++ {
		current := &l.parts[index]
		left, right := unsafe.Add(a, current.offset), unsafe.Add(b, current.offset)
		if current.Kind == kindString {
			order = strings.Compare(*(*string)(left), *(*string)(right))
		} else if current.isPlain() {
			order = bytes.Compare(unsafe.Slice((*byte)(left), current.Size), unsafe.Slice((*byte)(right), current.Size))
		}
	}
	return order
}
