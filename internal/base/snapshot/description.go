package snapshot

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// Description is a Schema by the names of types. Unlike that, it suffices to check a later build without any encoding.
type Description struct {
	// Entries names the roots and the registered types.
	Entries []string                    `json:"entries"`
	Types   map[string][]DescribedField `json:"types"`
}

// DescribedField also names the types of a field's keys and of its elements or target.
type DescribedField struct {
	Field
	Key     string `json:"key,omitempty"`
	Element string `json:"element,omitempty"`
}

func listEntries(roots []any) map[string]*layout {
	entries := map[string]*layout{}
	for _, root := range roots {
		l := getLayout(reflect.TypeOf(root).Elem())
		entries[l.valueType.String()] = l
	}
	for name, registered := range registeredTypes {
		entries[name] = getLayout(registered)
	}
	return entries
}

// Describe covers the types of DeriveSchema, except for the targets of the pointers externals.
func Describe(roots, externals []any) Description {
	entries := listEntries(roots)
	d := Description{Entries: slices.Sorted(maps.Keys(entries)), Types: map[string][]DescribedField{}}
	names := map[*layout]string{nil: ""}
	for _, external := range externals {
		names[getLayout(reflect.TypeOf(external).Elem())] = ""
	}
	var addType func(*layout) string
	addType = func(l *layout) string {
		if name, isKnown := names[l]; isKnown {
			return name
		}
		name := l.valueType.String()
		for d.Types[name] != nil { // Packages can have the same name.
			name += "'"
		}
		names[l], d.Types[name] = name, make([]DescribedField, len(l.leaves))
		for index, leaf := range l.leaves {
			d.Types[name][index] = DescribedField{Field: leaf.Field, Key: addType(leaf.key), Element: addType(leaf.element)}
		}
		return name
	}
	for _, name := range d.Entries {
		addType(entries[name])
	}
	return d
}

// CheckReadable returns each cause for which this build could refuse an encoding of the described one.
func (d Description) CheckReadable(roots ...any) error {
	checker, entries := descriptionChecker{Description: d, isChecked: map[typePair]bool{}}, listEntries(roots)
	for _, name := range d.Entries {
		if entries[name] == nil {
			checker.errs = append(checker.errs, fmt.Errorf("type %s is no root, and is not registered", name))
		} else {
			checker.checkType(typePair{name, entries[name]})
		}
	}
	return errors.Join(checker.errs...)
}

type typePair struct {
	writtenName string
	target      *layout
}

type descriptionChecker struct {
	Description
	isChecked map[typePair]bool
	errs      []error
}

func (c *descriptionChecker) checkType(pair typePair) {
	if pair.writtenName == "" || c.isChecked[pair] {
		return
	}
	c.isChecked[pair] = true
	described := c.Types[pair.writtenName]
	fields := make([]Field, len(described))
	for index, written := range described {
		fields[index] = written.Field
	}
	targets, err := pair.target.matchFields(fields)
	c.errs = append(c.errs, err)
	for index, target := range targets {
		switch written := described[index]; {
		case target == nil:
		case written.Field == target.Field:
			c.checkType(typePair{written.Key, target.key})
			c.checkType(typePair{written.Element, target.element})
		case !isWidened(written.Field, target.Field):
			c.errs = append(c.errs, fmt.Errorf("type %s: %w", pair.target.valueType, newKindError(written.Field, target)))
		}
	}
}

func isWidened(written, target Field) bool {
	return written.isInteger() && (target.Kind == written.Kind || target.Kind == kindInt) && target.Size > written.Size
}
