package snapshot

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

// Kind is the encoding of a Field. Its values are part of every Schema.
type Kind uint8

// The kinds up to kindBytes are plain: memory without pointers, in little-endian order.
const (
	kindBool Kind = iota + 1
	kindInt
	kindUint
	kindFloat
	kindBytes
	kindString
	// kindText is a type such as time.Time, whose fields are specific to a process.
	kindText
	kindSlice
	kindPointer
	kindMap
	kindInterface
	// kindOpaque is a function or channel, which must be nil.
	kindOpaque
	// The last two are flattened, and so are in no Field.
	kindStruct
	kindArray
)

// Field is a part of a type that is no struct or array.
type Field struct {
	// Path names the nested fields that lead to it. It is empty if the type is no struct.
	Path string `json:"path,omitempty"`
	Kind Kind   `json:"kind"`
	// Size is set for a plain field.
	Size uintptr `json:"size,omitempty"`
}

func (f Field) isPlain() bool { return f.Kind <= kindBytes }

func (f Field) isInteger() bool { return f.Kind == kindInt || f.Kind == kindUint }

// Schema has the fields of each type of one build, by the fingerprint that precedes its values.
type Schema map[uint32][]Field

// DeriveSchema describes the registered types, and those that the pointers roots can reach.
func DeriveSchema(roots ...any) Schema {
	schema := Schema{}
	for _, l := range listLayouts(roots) {
		fields := make([]Field, len(l.leaves))
		for index, leaf := range l.leaves {
			fields[index] = leaf.Field
		}
		schema[l.fingerprint] = fields
	}
	return schema
}

func listLayouts(roots []any) (listed []*layout) {
	isListed := map[*layout]bool{nil: true}
	addLayout := func(l *layout) {
		if !isListed[l] {
			isListed[l], listed = true, append(listed, l)
		}
	}
	for _, root := range roots {
		addLayout(getLayout(reflect.TypeOf(root).Elem()))
	}
	for _, registered := range registeredTypes {
		addLayout(getLayout(registered))
	}
	for index := 0; index < len(listed); index++ {
		for _, leaf := range listed[index].leaves {
			addLayout(leaf.key)
			addLayout(leaf.element)
		}
	}
	return listed
}

// convertValues decodes count values of the writer's type with fingerprint. If l is nil, it skips them.
func (d *decoder) convertValues(first unsafe.Pointer, l *layout, count int, fingerprint uint32) {
	fields, found := d.WriterSchema[fingerprint]
	if !found && l != nil {
		failf("the snapshot is from a build in which type %s has other fields", l.valueType)
	} else if !found {
		failf("the writer's schema has no type with the fingerprint %#x", fingerprint)
	}
	targets := make([]*part, len(fields))
	if l != nil {
		var err error
		targets, err = l.matchFields(fields)
		requireNoError(err)
	}
	for valueIndex := range uintptr(count) {
		for index, field := range fields {
			if target := targets[index]; target == nil {
				d.skipField(field)
			} else {
				d.convertField(unsafe.Add(first, valueIndex*l.size+target.offset), target, field)
			}
		}
	}
}

// matchFields finds the leaf for each of written. A type that has both lost and gained fields may have
// had one renamed or moved, whose value must not be dropped.
func (l *layout) matchFields(written []Field) ([]*part, error) {
	targets, matchCount, unknownIndex := make([]*part, len(written)), 0, -1
	for index, field := range written {
		isRemoved := func(path string) bool { return field.Path == path || strings.HasPrefix(field.Path, path+".") }
		if leafIndex := slices.IndexFunc(l.leaves, func(leaf part) bool { return leaf.Path == field.Path }); leafIndex >= 0 {
			targets[index], matchCount = &l.leaves[leafIndex], matchCount+1
		} else if !slices.ContainsFunc(l.removedPaths, isRemoved) {
			unknownIndex = index
		}
	}
	if unknownIndex >= 0 && matchCount < len(l.leaves) {
		return nil, fmt.Errorf("type %s has new fields, and lacks the field %q of the snapshot", l.valueType, written[unknownIndex].Path)
	}
	return targets, nil
}

func newKindError(written Field, target *part) error {
	return fmt.Errorf("field %s has kind %d and size %d in the snapshot, expected type %s", target.Path, written.Kind, written.Size, target.valueType)
}

func (d *decoder) convertField(address unsafe.Pointer, target *part, written Field) {
	switch {
	case written == target.Field:
		d.decodePart(address, target)
	case written.isInteger() && target.isInteger() && written.Size <= 8:
		var padded [8]byte
		shift := 64 - 8*copy(padded[:], d.readBytes(uint64(written.Size)))
		number, value := binary.LittleEndian.Uint64(padded[:]), reflect.NewAt(target.valueType, address).Elem()
		if written.Kind == kindInt {
			number = uint64(int64(number<<shift) >> shift)
		}
		switch changesSign := written.Kind != target.Kind && int64(number) < 0; {
		case target.Kind == kindInt && !changesSign && !value.OverflowInt(int64(number)):
			value.SetInt(int64(number))
		case target.Kind == kindUint && !changesSign && !value.OverflowUint(number):
			value.SetUint(number)
		default:
			failf("the value %#x of field %s does not fit in type %s", number, target.Path, target.valueType)
		}
	default:
		requireNoError(newKindError(written, target))
	}
}

func (d *decoder) skipField(field Field) {
	switch {
	case field.isPlain():
		d.readBytes(uint64(field.Size))
	case field.Kind == kindString, field.Kind == kindText:
		d.readBytes(d.readUint())
	case field.Kind != kindSlice:
		d.skipReference(field.Kind)
	default:
		if header := d.readUint(); header == tagAttachment {
			d.readUint()
		} else if header > sliceHeaderOffset {
			d.decodeValues(nil, nil, d.checkCount(header-sliceHeaderOffset))
		}
	}
}

func (d *decoder) skipReference(kind Kind) {
	switch tag := d.readUint(); {
	case tag == tagNil:
	case tag == tagExternal, tag == tagError:
		d.readString()
	case tag == tagRepeated:
		d.readUint()
	case kind == kindPointer:
		d.pointers = append(d.pointers, reflect.Value{})
		d.decodeValues(nil, nil, 1)
	case kind == kindMap:
		for range 2 * d.checkCount(d.readUint()) {
			d.decodeValues(nil, nil, 1)
		}
	default:
		d.readString()
		d.decodeValues(nil, nil, 1)
	}
}
