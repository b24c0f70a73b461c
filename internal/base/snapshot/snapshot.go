// Package snapshot serializes a graph of Go values, unexported fields and shared
// pointers included, so that another process can continue with it. A new field
// is part of the snapshot unless it has the tag `snapshot:"-"`, so state cannot
// be left behind by oversight.
//
//   - An interface must hold an External, an error or a registered type.
//   - Functions and channels must be nil. The types of package sync are omitted.
//   - Slices and maps are copied, so two fields must not share one for writing.
//   - A pointer must not lead into another value of the graph.
//
// The encoding has no field names. A build whose structs differ needs the writer's
// Schema, and matches the fields by name: it ignores unknown ones, leaves missing ones
// zero, and converts between integer types. It refuses a type that has both kinds, so a renamed
// field needs the tag `snapshot:"formerName"`, and one that is gone `_ struct{} snapshot:"formerName,removed"`.
//
// Equal graphs have equal encodings, so that a difference between two is short.
package snapshot

import (
	"errors"
	"fmt"
	"reflect"
	"unsafe"
)

// ErrBusy reports a value that is in a transient state which cannot be serialized.
var ErrBusy = errors.New("the state is in transition")

// Preparer is a pointer that acts before its target is encoded.
type Preparer interface {
	// PrepareSnapshot calls encode while the target is consistent, or returns an error.
	PrepareSnapshot(encode func()) error
}

// Restorer is a pointer that rebuilds the omitted fields of its target.
type Restorer interface {
	// RestoreSnapshot runs when the whole graph is decoded, inner values first.
	RestoreSnapshot() error
}

// Attachments carries large byte slices outside the encoding. It applies to the
// fields with the tag `snapshot:",immutable"`.
type Attachments interface {
	Attach(data []byte) (id uint64)
	// FindAttachment returns nil for an unknown id.
	FindAttachment(id uint64) []byte
}

// MinAttachmentSize is the length from which an immutable slice is an attachment.
const MinAttachmentSize = 1 << 10

// Codec holds what a graph refers to. The zero value refers to nothing.
type Codec struct {
	Externals []*Externals
	// Attachments may be nil.
	Attachments Attachments
	// WriterSchema, if not nil, lets Decode read the encodings of another build.
	WriterSchema Schema
}

// Encode is Codec.Append for a graph without attachments.
func Encode(root any, externals ...*Externals) ([]byte, error) {
	return Codec{Externals: externals}.Append(nil, root)
}

// Decode stores a result of Encode in the target of the pointer root.
func Decode(encoded []byte, root any, externals ...*Externals) error {
	return Codec{Externals: externals}.Decode(encoded, root)
}

var registeredTypes = map[string]reflect.Type{}

// Register permits the dynamic types of values in interfaces. Call it from init.
func Register(values ...any) {
	for _, value := range values {
		l := getLayout(reflect.TypeOf(value))
		l.registeredName = l.valueType.String()
		registeredTypes[l.registeredName] = l.valueType
	}
}

// Externals names the pointers at which a graph ends. The decoder
// replaces each with its own of that name. The zero value is empty.
type Externals struct {
	names  map[reference]string
	values map[string]reflect.Value
}

// reference has a type, since a struct and its first field share an address.
type reference struct {
	address unsafe.Pointer
	target  *layout
}

// Add adds a pointer. It ignores other values, which have no identity.
func (e *Externals) Add(name string, external any) {
	if e.names == nil {
		e.names, e.values = map[reference]string{}, map[string]reflect.Value{}
	}
	if value := reflect.ValueOf(external); value.Kind() == reflect.Pointer {
		target := getLayout(value.Type().Elem())
		target.mayBeExternal.Store(true)
		e.names[reference{value.UnsafePointer(), target}], e.values[name] = name, value
	}
}

// The first byte of a pointer, map or interface.
const (
	tagNil = iota
	tagValue
	tagExternal
	tagRepeated
	tagError
)

// The header of a slice is tagNil, tagAttachment, or its length plus sliceHeaderOffset.
const tagAttachment, sliceHeaderOffset = 1, 2

// failure carries an error up the recursion, as in encoding/gob.
type failure struct{ error }

func requireNoError(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func failf(format string, arguments ...any) { panic(failure{fmt.Errorf(format, arguments...)}) }

func recoverFailure(err *error) {
	switch cause := recover().(type) {
	case nil:
	case failure:
		*err = cause.error
	default:
		panic(cause)
	}
}
