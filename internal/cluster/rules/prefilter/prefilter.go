// Package prefilter speeds up regular expressions that rarely match. Package
// regexp uses a literal only if it starts the pattern, and otherwise spends tens
// of nanoseconds on each byte.
package prefilter

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unsafe"
)

// Regexp runs its expression only on text that contains a literal which every
// match needs. Its methods have the results of those of regexp.Regexp.
type Regexp struct {
	expression *regexp.Regexp
	// Each match contains one of literals, unless there is none.
	literals []literal
}

// literal is ASCII text that is not empty.
type literal struct {
	text        string
	ignoresCase bool
}

// Compile parses pattern as regexp.Compile does.
func Compile(pattern string) (*Regexp, error) {
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	expression, err := regexp.Compile(pattern)
	return &Regexp{expression: expression, literals: listLiterals(parsed)}, err
}

// MatchString reports whether text contains a match.
func (r *Regexp) MatchString(text string) bool {
	return r.mayMatch(text) && r.expression.MatchString(text)
}

// FindAllString returns at most limit matches, or all if limit is negative.
func (r *Regexp) FindAllString(text string, limit int) []string {
	if !r.mayMatch(text) {
		return nil
	}
	return r.expression.FindAllString(text, limit)
}

// FindAll is FindAllString for bytes.
func (r *Regexp) FindAll(text []byte, limit int) [][]byte {
	if !r.mayMatch(unsafe.String(unsafe.SliceData(text), len(text))) {
		return nil
	}
	return r.expression.FindAll(text, limit)
}

func (r *Regexp) mayMatch(text string) bool {
	return r.literals == nil || slices.ContainsFunc(r.literals, func(l literal) bool { return l.occursIn(text) })
}

func (l literal) occursIn(text string) bool {
	if !l.ignoresCase {
		return strings.Contains(text, l.text)
	}
	const caseBit = 'a' - 'A'
	lastIndex := len(l.text) - 1
	first, last := l.text[0]|caseBit, l.text[lastIndex]|caseBit
	for index := range len(text) - lastIndex {
		if text[index]|caseBit == first && text[index+lastIndex]|caseBit == last && strings.EqualFold(text[index:index+len(l.text)], l.text) {
			return true
		}
	}
	return false
}

// listLiterals returns literals of which each match of node contains one, or nil.
func listLiterals(node *syntax.Regexp) (literals []literal) {
	switch {
	case node.Op == syntax.OpLiteral:
		return extractLiteral(string(node.Rune), node.Flags&syntax.FoldCase != 0)
	case node.Op == syntax.OpAlternate:
		for _, alternative := range node.Sub {
			required := listLiterals(alternative)
			if required == nil {
				return nil
			}
			literals = append(literals, required...)
		}
	case node.Op == syntax.OpConcat, node.Op == syntax.OpCapture, node.Op == syntax.OpPlus, node.Op == syntax.OpRepeat && node.Min > 0:
		for _, part := range node.Sub {
			if required := listLiterals(part); getShortestLength(required) > getShortestLength(literals) {
				literals = required
			}
		}
	}
	return literals
}

// extractLiteral returns the longest part of text that only ASCII bytes match, or
// nil. The letters k and s also fold to the Kelvin sign and the long s.
func extractLiteral(text string, ignoresCase bool) []literal {
	var longest string
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r > unicode.MaxASCII || ignoresCase && strings.ContainsRune("KSks", r) }) {
		if len(part) > len(longest) {
			longest = part
		}
	}
	if longest == "" {
		return nil
	}
	return []literal{{longest, ignoresCase}}
}

func getShortestLength(literals []literal) int {
	if literals == nil {
		return 0
	}
	return len(slices.MinFunc(literals, func(a, b literal) int { return len(a.text) - len(b.text) }).text)
}
