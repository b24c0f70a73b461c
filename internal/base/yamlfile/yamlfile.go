// Package yamlfile decodes YAML files strictly and reports every mistake as
// "file:line: cause".
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v4"
)

// Decode decodes the single document in data into out. Unknown and duplicate
// keys and custom tags are errors, and fields that data omits keep their values.
// A byte order mark and CRLF line ends are ignored. name appears in error messages.
func Decode(name string, data []byte, out any) error {
	text := NormalizeText(data)
	if len(bytes.TrimSpace(text)) == 0 {
		return fmt.Errorf("%s:1: the file is empty", name)
	}
	var document yaml.Node
	err := yaml.Load(text, &document)
	if err == nil {
		if err := errors.Join(findAmbiguities(name, &document), findMisreadIntegers(name, &document, out)); err != nil {
			return err
		}
		err = document.Load(out, yaml.WithKnownFields())
	}
	if err == nil {
		return nil
	}
	if list, ok := errors.AsType[*yaml.LoadErrors](err); ok {
		var formatted []error
		for _, item := range list.Errors {
			formatted = append(formatted, formatLoadError(name, item))
		}
		return errors.Join(formatted...)
	}
	if single, ok := errors.AsType[*yaml.LoadError](err); ok {
		return fmt.Errorf("%w%s", formatLoadError(name, single), describeLineStart(text, single.Mark.Line))
	}
	return fmt.Errorf("%s:1: %w", name, err)
}

// NormalizeText removes a byte-order mark and replaces CRLF by LF.
func NormalizeText(data []byte) []byte {
	return bytes.ReplaceAll(bytes.TrimPrefix(data, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))
}

// These match the library's messages that name a Go type.
var (
	unknownField  = regexp.MustCompile(`(?s)^field (.*?) not found in type .*$`)
	textForNumber = regexp.MustCompile("(?s)^cannot construct !!str `(.*)` into (?:u?int|float)[0-9]*$")
	notDuration   = regexp.MustCompile("(?s)^cannot construct !!\\w+ `(.*)` into time.Duration$")
)

func formatLoadError(name string, err *yaml.LoadError) error {
	cause := err.Message
	if match := unknownField.FindStringSubmatch(cause); match != nil {
		cause = fmt.Sprintf("unknown key %q", match[1])
	} else if match := textForNumber.FindStringSubmatch(cause); match != nil {
		cause = fmt.Sprintf("%q is a string, expected a number without quotes", match[1])
	} else if match := notDuration.FindStringSubmatch(cause); match != nil {
		cause = fmt.Sprintf("%q is no duration, expected a number with the unit ms, s, m or h, such as 600s or 2160h", match[1])
	}
	return fmt.Errorf("%s:%d: %s", name, max(err.Mark.Line, 1), cause)
}

// misleadingStart matches a line up to a tab or a backquote that precedes its value.
var misleadingStart = regexp.MustCompile("^[- ]*(?:\\w+:)?[\t`]")

// describeLineStart quotes such a start of the line with that number. It omits the value, which may be a password.
func describeLineStart(text []byte, lineNumber int) string {
	lines := bytes.Split(text, []byte("\n"))
	if start := misleadingStart.Find(lines[min(max(lineNumber, 1), len(lines))-1]); start != nil {
		return fmt.Sprintf("; the line starts with %+q", start)
	}
	return ""
}

// Position refers to a value in a file, for errors found after decoding.
type Position struct {
	name string
	line int
	node *yaml.Node // nil if the file omits the value
}

// Locate returns the position of the document in data.
func Locate(name string, data []byte) Position {
	root := Position{name: name, line: 1}
	var document yaml.Node
	if yaml.Load(NormalizeText(data), &document) == nil && len(document.Content) > 0 {
		root.node = document.Content[0]
	}
	return root
}

// At descends along path, whose elements are mapping keys and sequence
// indexes. An omitted value has the line of its nearest ancestor.
func (p Position) At(path ...any) Position {
	for _, element := range path {
		p = p.findChild(element)
	}
	return p
}

func (p Position) findChild(element any) Position {
	parent := p.node
	p.node = nil
	if parent == nil {
		return p
	}
	if parent.Kind == yaml.AliasNode {
		parent = parent.Alias
	}
	switch parent.Kind {
	case yaml.SequenceNode:
		if index, ok := element.(int); ok && index >= 0 && index < len(parent.Content) {
			p.node, p.line = parent.Content[index], parent.Content[index].Line
		}
	case yaml.MappingNode:
		key := fmt.Sprint(element)
		for index := 0; index+1 < len(parent.Content); index += 2 {
			if parent.Content[index].Value == key {
				p.node, p.line = parent.Content[index+1], parent.Content[index].Line
			}
		}
	}
	return p
}

// RepeatItems makes At treat item i of the sequence at p as counts[i] items. It changes all positions
// of the document. It does nothing unless the sequence has len(counts) items, and so can be called again.
func (p Position) RepeatItems(counts []int) {
	sequence := p.node
	if sequence != nil && sequence.Kind == yaml.AliasNode {
		sequence = sequence.Alias
	}
	if sequence == nil || sequence.Kind != yaml.SequenceNode || len(sequence.Content) != len(counts) {
		return
	}
	var items []*yaml.Node
	for index, item := range sequence.Content {
		items = append(items, slices.Repeat([]*yaml.Node{item}, counts[index])...)
	}
	sequence.Content = items
}

// IsUnquoted reports whether the file has the value, and without quotes.
func (p Position) IsUnquoted() bool {
	return p.node != nil && p.node.Kind == yaml.ScalarNode && p.node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) == 0
}

// Errorf returns an error that starts with the file name and line of p.
func (p Position) Errorf(format string, arguments ...any) error {
	return fmt.Errorf("%s:%d: %w", p.name, p.line, fmt.Errorf(format, arguments...))
}
