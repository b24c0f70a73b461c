package config

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"reflect"
	"sync"
)

// getSchema is the version of the compiled format. gob ignores unknown and
// missing fields, which would silently lose settings and their defaults.
var getSchema = sync.OnceValue(func() string { return describeType(reflect.TypeFor[Deployment]()) })

func describeType(described reflect.Type) string {
	description := described.String()
	switch described.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return description + describeType(described.Elem())
	case reflect.Struct:
		for field := range described.Fields() {
			if field.IsExported() {
				description += fmt.Sprintf("{%s %s}", field.Name, describeType(field.Type))
			}
		}
	default:
	}
	return description
}

// WriteCompiled writes source, which Parse must have accepted, in a binary format
// that is much cheaper to read than YAML. Relative paths stay relative. name
// appears in error messages.
func WriteCompiled(output io.Writer, name string, source []byte) error {
	deployment, err := decodeSource(name, source)
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(output)
	return errors.Join(encoder.Encode(getSchema()), encoder.Encode(deployment))
}

// ReadCompiled is Parse for the output of WriteCompiled, but leaves Source empty.
// It fails if the writer's version had other configuration keys.
func ReadCompiled(path string, input io.Reader) (*Deployment, error) {
	var schema string
	decoder, deployment := gob.NewDecoder(input), &Deployment{}
	if err := errors.Join(decoder.Decode(&schema), decoder.Decode(deployment)); err != nil {
		return nil, fmt.Errorf("decode the compiled deployment: %w", err)
	}
	if schema != getSchema() {
		return nil, errors.New("the deployment was compiled by a version with other configuration keys")
	}
	return resolveDeployment(deployment, path, validator{skipsDecoys: true})
}
