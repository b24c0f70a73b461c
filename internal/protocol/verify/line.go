package verify

import (
	"bytes"
	"errors"
	"fmt"

	"decoysplice/internal/protocol"
)

var (
	errText        = errors.New("text differs outside any field")
	errPadding     = errors.New("padding differs by more than the widths of the fields")
	errUnpairedRow = errors.New("a row of the unordered table has no counterpart")
)

// layoutChange records how the columns of one value differ between two replies.
type layoutChange struct {
	// widthChanged is true if the two values of some field differ in length.
	widthChanged bool
	// columnsMoved is true if some padding differs by more than the fields of
	// its own line explain.
	columnsMoved bool
}

// sizeChange sums growth and shrinkage separately.
type sizeChange struct{ growth, shrinkage int }

func (s *sizeChange) addDifference(expectedSize, actualSize int) {
	s.growth += max(actualSize-expectedSize, 0)
	s.shrinkage += max(expectedSize-actualSize, 0)
}

// lineCursor consumes an actual line.
type lineCursor struct {
	rest    []byte
	padding sizeChange
	// autoWidth lets every run of spaces change its length.
	autoWidth bool
}

// consumePadding skips the leading spaces of both the line and expected, and
// returns the rest of expected.
func (l *lineCursor) consumePadding(expected []byte) []byte {
	expectedRest, actualRest := bytes.TrimLeft(expected, " "), bytes.TrimLeft(l.rest, " ")
	l.padding.addDifference(len(expected)-len(expectedRest), len(l.rest)-len(actualRest))
	l.rest = actualRest
	return expectedRest
}

// consumeLiteral consumes the text between two fields. Spaces that touch a
// field are padding.
func (l *lineCursor) consumeLiteral(literal []byte, followsField, precedesField bool) bool {
	if followsField {
		literal = l.consumePadding(literal)
	}
	var trailing []byte
	if precedesField {
		length := len(bytes.TrimRight(literal, " "))
		literal, trailing = literal[:length], literal[length:]
	}
	for len(literal) > 0 {
		if len(l.rest) == 0 || l.rest[0] != literal[0] {
			return false
		}
		if l.autoWidth && literal[0] == ' ' {
			literal = l.consumePadding(literal)
		} else {
			literal, l.rest = literal[1:], l.rest[1:]
		}
	}
	if precedesField {
		l.consumePadding(trailing)
	}
	return true
}

// compareLine uses expected as a template: actual must repeat its text, with an
// acceptable value at each of spans. Padding may shrink only by as much as
// fields grew, and the reverse.
func (c *comparison) compareLine(expected []byte, spans []span, actual []byte) error {
	cursor := lineCursor{rest: actual, autoWidth: c.selected.hasAutoWidth()}
	var width sizeChange
	position := 0
	for _, field := range spans {
		if !cursor.consumeLiteral(expected[position:field.start], position > 0, true) {
			return errText
		}
		expectedValue := expected[field.start:field.end]
		actualValue := field.valueType.cutValue(cursor.rest, expected[field.start:], len(expectedValue))
		check := c.checkField
		if field.reference {
			check = c.checkReference
		}
		if err := check(field.valueType, expectedValue, actualValue); err != nil {
			return err
		}
		width.addDifference(len(expectedValue), len(actualValue))
		cursor.rest, position = cursor.rest[len(actualValue):], field.end
	}
	if !cursor.consumeLiteral(expected[position:], position > 0, false) || len(cursor.rest) > 0 {
		return errText
	}
	if cursor.padding.shrinkage > width.growth || cursor.padding.growth > width.shrinkage {
		if !cursor.autoWidth {
			return errPadding
		}
		c.layout.columnsMoved = true
	}
	c.layout.widthChanged = c.layout.widthChanged || width != sizeChange{}
	return nil
}

// checkField applies the check of valueType to the two values of a field.
func (c *comparison) checkField(valueType *fieldType, expected, actual []byte) error {
	equal := bytes.Equal(expected, actual)
	if equal && (!valueType.isIdentifier() || !valueType.acceptsValue(expected)) {
		return nil
	}
	if !valueType.acceptsValue(expected) || !valueType.acceptsValue(actual) || valueType.SameLength && len(expected) != len(actual) {
		return fmt.Errorf("%+.64q and %+.64q are not two values of type %s", expected, actual, valueType.name)
	}
	switch {
	case valueType.Check == checkClock:
		c.hasDifferentTime = true
		c.mapStoredTime(valueType, expected, actual)
		return valueType.checkClocks(string(expected), string(actual), c.lags)
	case valueType.isIdentifier() && !c.selected.isTransient(valueType):
		return c.identifiers.addPair(identifierPair{valueType, string(expected), string(actual)})
	}
	return nil
}

// mapStoredTime keeps a time that the attacker has stored, as in a variable or a
// file name, from changing at a handoff.
func (c *comparison) mapStoredTime(clockType *fieldType, expected, actual []byte) {
	for _, selected := range c.selected {
		if storedType := selected.storedTypes[clockType]; storedType != nil {
			// A fast replay can read one time for several commands. Only the first is mapped.
			_ = c.identifiers.addPair(identifierPair{storedType, string(expected), string(actual)})
		}
	}
}

// checkReference accepts the expected value or its translation.
func (c *comparison) checkReference(valueType *fieldType, expected, actual []byte) error {
	translated, _ := c.identifiers.translate(protocol.Input, valueType, expected)
	if !bytes.Equal(expected, actual) && translated != string(actual) {
		return fmt.Errorf("%s %+.64q maps to %+.64q, not %+.64q", valueType.name, expected, translated, actual)
	}
	return nil
}
