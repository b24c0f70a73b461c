package verify

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
)

// maxValueSize is the limit on the length of a field's value.
const maxValueSize = 256

// The checks that a type can have.
const (
	// checkShape accepts any two values of the type.
	checkShape = "shape"
	// checkClock accepts two times whose distance the replay lag explains.
	checkClock = "clock"
	// checkIdentifier maps values one to one. They are translated only at
	// declared positions, because an unrelated number can equal one.
	checkIdentifier = "identifier"
	// checkToken maps values one to one. They are too long to occur by chance,
	// so they are translated wherever they occur.
	checkToken = "token"
)

// typeDeclaration is an entry of a field file's types. docs/verification.md
// describes the keys.
type typeDeclaration struct {
	Check      string   `yaml:"check"`
	Pattern    string   `yaml:"pattern"`
	SameLength bool     `yaml:"same_length"`
	Range      []int64  `yaml:"range"`
	Layouts    []string `yaml:"layouts"`
	Stored     bool     `yaml:"stored"`
	Carrier    string   `yaml:"carrier"`
}

// fieldType is a compiled typeDeclaration.
type fieldType struct {
	typeDeclaration
	name string
	// prefix and search are nil for a type of arbitrary bytes.
	prefix, search *regexp.Regexp
	carrier        *regexp.Regexp
	// anywhere finds references to the type in the output of a carrier.
	anywhere *pattern
	// isStoredClock is set for a target of stores. A slot's restored files have the attacker's values.
	isStoredClock bool
}

func compileType(name string, declaration typeDeclaration) (*fieldType, error) {
	compiled := &fieldType{typeDeclaration: declaration, name: name}
	switch declaration.Check {
	case checkShape, checkIdentifier, checkToken:
	case checkClock:
		if len(declaration.Layouts) == 0 {
			return nil, errors.New("check clock needs layouts")
		}
	default:
		return nil, fmt.Errorf("check %q is not shape, clock, identifier or token", declaration.Check)
	}
	if count := len(declaration.Range); count != 0 && count != 2 {
		return nil, fmt.Errorf("range has %d elements, expected a minimum and a maximum", count)
	}
	var err error
	if declaration.Pattern != "" {
		if compiled.search, err = regexp.Compile(declaration.Pattern); err != nil {
			return nil, fmt.Errorf("pattern: %w", err)
		}
		if compiled.prefix, err = regexp.Compile(`^(?:` + declaration.Pattern + `)`); err != nil {
			return nil, fmt.Errorf("pattern: %w", err)
		}
		compiled.prefix.Longest()
		compiled.search.Longest()
	}
	if declaration.Carrier != "" {
		if compiled.carrier, err = regexp.Compile(declaration.Carrier); err != nil {
			return nil, fmt.Errorf("carrier: %w", err)
		}
		if compiled.carrier.NumSubexp() != 1 {
			return nil, fmt.Errorf("carrier %q does not have exactly one group", declaration.Carrier)
		}
		compiled.anywhere, err = compilePattern("{"+name+"}", roleReference, map[string]*fieldType{name: compiled})
	}
	return compiled, err
}

func (t *fieldType) isIdentifier() bool {
	return t.Check == checkIdentifier || t.Check == checkToken
}

// measurePrefix returns the length of the longest value at the start of text.
func (t *fieldType) measurePrefix(text []byte) int {
	text = text[:min(len(text), maxValueSize)]
	if t.prefix == nil {
		return len(text)
	}
	return len(t.prefix.Find(text))
}

func (t *fieldType) acceptsValue(value []byte) bool {
	if len(value) == 0 || t.measurePrefix(value) != len(value) || t.Check == checkToken && len(value) < minTokenSize {
		return false
	}
	if len(t.Range) == 0 {
		return true
	}
	number, err := strconv.ParseInt(string(value), 10, 64)
	canonical := err == nil && strconv.FormatInt(number, 10) == string(value)
	return canonical && number >= t.Range[0] && number <= t.Range[1]
}

// locateValue returns the range of the value in a field that an emulator
// reported. A token may be reported with fixed text around it, as in a path.
func (t *fieldType) locateValue(field []byte) (start, end int, ok bool) {
	end = len(field)
	if t.Check == checkToken && t.search != nil && end <= maxLineSize {
		if matches := t.search.FindAllIndex(field, -1); matches != nil {
			start, end = matches[len(matches)-1][0], matches[len(matches)-1][1]
		}
	}
	return start, end, t.acceptsValue(field[start:end])
}

// cutValue returns the prefix of actual that corresponds to expected[:length].
func (t *fieldType) cutValue(actual, expected []byte, length int) []byte {
	if t.SameLength {
		return actual[:min(length, len(actual))]
	}
	// The pattern can extend into fixed text after the field, such as a unit.
	fixedSuffix := expected[length:max(length, t.measurePrefix(expected))]
	return bytes.TrimSuffix(actual[:t.measurePrefix(actual)], fixedSuffix)
}
