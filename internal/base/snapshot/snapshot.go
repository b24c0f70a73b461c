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
// The encoding holds a fingerprint of each struct's fields. A build whose
// structs or architecture differ refuses it.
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

var registeredTypes = map[string]reflect.Type{}

// Register permits the dynamic types of values in interfaces. Call it from init.
func Register(values ...any) {
	for _, value := range values {
		registeredTypes[reflect.TypeOf(value).String()] = reflect.TypeOf(value)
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
	address   unsafe.Pointer
	valueType reflect.Type
}

func getReference(value reflect.Value) reference {
	return reference{value.UnsafePointer(), value.Type()}
}

// Add adds a pointer. It ignores other values, which have no identity.
func (e *Externals) Add(name string, external any) {
	if e.names == nil {
		e.names, e.values = map[reference]string{}, map[string]reflect.Value{}
	}
	if value := reflect.ValueOf(external); value.Kind() == reflect.Pointer {
		e.names[getReference(value)], e.values[name] = name, value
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
