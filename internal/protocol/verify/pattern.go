package verify

import (
	"bytes"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

// maxLineSize is the length above which a line has no declared fields. It
// bounds the work that one line of attacker-chosen text causes.
const maxLineSize = 64 << 10

// patternRole says where a pattern applies and what a match proves.
type patternRole uint8

const (
	// roleField finds values that may differ between replies.
	roleField patternRole = 1 << iota
	// roleReference finds known identifiers in output.
	roleReference
	// roleInput finds known identifiers in input, and in output that quotes it.
	roleInput
)

// placeholder matches {type}, and {type...} for a list of values.
var placeholder = regexp.MustCompile(`\{([a-z][a-z0-9_]+)(\.\.\.)?\}`)

// listSuffix ends the name of a group that holds a list of values.
const listSuffix = "__list"

// pattern is a regular expression whose named groups are typed values.
type pattern struct {
	expression *regexp.Regexp
	// literal occurs in every match. Searching for it rejects most lines cheaply.
	literal []byte
	role    patternRole
	groups  []patternGroup
}

type patternGroup struct {
	index     int
	valueType *fieldType
	isList    bool
}

func compilePattern(source string, role patternRole, types map[string]*fieldType) (*pattern, error) {
	var err error
	expanded := placeholder.ReplaceAllStringFunc(source, func(text string) string {
		match := placeholder.FindStringSubmatch(text)
		valueType := types[match[1]]
		switch {
		case valueType == nil || valueType.search == nil:
			err = fmt.Errorf("%s is neither a definition nor a type with a pattern", text)
		case role != roleField && valueType.Check != checkIdentifier:
			err = fmt.Errorf("type %s does not have the check identifier", match[1])
		case match[2] == "":
			return fmt.Sprintf(`(?P<%s>%s)`, match[1], valueType.Pattern)
		default:
			return fmt.Sprintf(`(?P<%s>(?:%s)(?:[ \t,]+(?:%[2]s))*)`, match[1]+listSuffix, valueType.Pattern)
		}
		return text
	})
	if err != nil {
		return nil, err
	}
	compiled := &pattern{role: role}
	if compiled.expression, err = regexp.Compile(expanded); err != nil {
		return nil, err
	}
	compiled.literal = findRequiredLiteral(expanded)
	for index, groupName := range compiled.expression.SubexpNames() {
		if name, isList := strings.CutSuffix(groupName, listSuffix); types[name] != nil && types[name].search != nil {
			compiled.groups = append(compiled.groups, patternGroup{index: index, valueType: types[name], isList: isList})
		}
	}
	if len(compiled.groups) == 0 {
		return nil, fmt.Errorf("pattern %q has no {type} placeholder", source)
	}
	return compiled, nil
}

// findRequiredLiteral returns the longest literal at the top level of source.
func findRequiredLiteral(source string) (literal []byte) {
	if parsed, err := syntax.Parse(source, syntax.Perl); err == nil && parsed.Op == syntax.OpConcat {
		for _, element := range parsed.Sub {
			if element.Op == syntax.OpLiteral && element.Flags&syntax.FoldCase == 0 && len(element.Rune) > len(literal) {
				literal = []byte(string(element.Rune))
			}
		}
	}
	return literal
}

func (p *pattern) hasAnyType(types []*fieldType) bool {
	return slices.ContainsFunc(p.groups, func(group patternGroup) bool { return slices.Contains(types, group.valueType) })
}

// findSpans returns the valid values that the pattern finds in line[start:end].
func (p *pattern) findSpans(line []byte, start, end int) []span {
	if !bytes.Contains(line, p.literal) {
		return nil
	}
	var spans []span
	addValue := func(valueType *fieldType, start, end int) {
		if valueType.acceptsValue(line[start:end]) {
			spans = append(spans, span{start: start, end: end, valueType: valueType, reference: p.role != roleField})
		}
	}
	for _, match := range p.expression.FindAllSubmatchIndex(line[start:end], -1) {
		for _, group := range p.groups {
			groupStart, groupEnd := start+match[2*group.index], start+match[2*group.index+1]
			switch {
			case groupStart < start: // The group is optional and absent.
			case group.isList:
				for _, element := range group.valueType.search.FindAllIndex(line[groupStart:groupEnd], -1) {
					addValue(group.valueType, groupStart+element[0], groupStart+element[1])
				}
			default:
				addValue(group.valueType, groupStart, groupEnd)
			}
		}
	}
	return spans
}
