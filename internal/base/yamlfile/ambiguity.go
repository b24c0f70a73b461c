package yamlfile

import (
	"errors"
	"reflect"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v4"
)

const nullTag = "!!null"

var (
	standardTags = []string{nullTag, "!!bool", "!!int", "!!float", "!!str", "!!binary", "!!timestamp", "!!seq", "!!map", "!!merge"}
	paddedNumber = regexp.MustCompile(`^0[0-9]+$`)
	// misleadingNumber is read as octal, or has a point that may separate thousands.
	misleadingNumber = regexp.MustCompile(`^[-+]?(0[0-9_]+|[0-9]+\.000)$`)
	textForInteger   = regexp.MustCompile(" into u?int[0-9]*$")
)

// findAmbiguities reports unquoted text that YAML would silently read as something else.
func findAmbiguities(name string, node *yaml.Node) error {
	position := Position{name: name, line: node.Line}
	switch {
	case node.Style&yaml.TaggedStyle != 0 && !slices.Contains(standardTags, node.ShortTag()):
		return position.Errorf("%q is read as a YAML tag: put the value in quotes", node.ShortTag())
	case node.Anchor != "" && node.ShortTag() == nullTag:
		return position.Errorf("%q is read as a YAML anchor without a value: put it in quotes", "&"+node.Anchor)
	}
	var mistakes []error
	for index, child := range node.Content {
		if isKey := node.Kind == yaml.MappingNode && index%2 == 0; isKey && child.ShortTag() == "!!int" && paddedNumber.MatchString(child.Value) {
			mistakes = append(mistakes, Position{name: name, line: child.Line}.Errorf("the key %s is read as an octal number: remove its leading zeros", child.Value))
		} else if err := findAmbiguities(name, child); err != nil {
			mistakes = append(mistakes, err)
		}
	}
	return errors.Join(mistakes...)
}

// findMisreadIntegers reports each misleadingNumber whose field of out is an integer. A password or
// a float may have that form, so it lets the library find those fields, by decoding the numbers as strings.
func findMisreadIntegers(name string, document *yaml.Node, out any) error {
	numbers := listMisleadingNumbers(document)
	if len(numbers) == 0 {
		return nil
	}
	for _, number := range numbers {
		defer func(tag string) { number.Tag = tag }(number.Tag)
		number.Tag = "!!str"
	}
	failures, hasFailed := errors.AsType[*yaml.LoadErrors](document.Load(reflect.New(reflect.TypeOf(out).Elem()).Interface()))
	if !hasFailed {
		return nil
	}
	var mistakes []error
	for _, failure := range failures.Errors {
		index := slices.IndexFunc(numbers, func(number *yaml.Node) bool {
			return number.Line == failure.Mark.Line && number.Column == failure.Mark.Column
		})
		if index >= 0 && textForInteger.MatchString(failure.Message) {
			mistakes = append(mistakes, Position{name: name, line: failure.Mark.Line}.Errorf("%s is ambiguous, expected an integer without leading zeros or a point", numbers[index].Value))
		}
	}
	return errors.Join(mistakes...)
}

// listMisleadingNumbers omits the keys of mappings.
func listMisleadingNumbers(node *yaml.Node) (numbers []*yaml.Node) {
	if node.Kind == yaml.ScalarNode && node.Style == 0 && misleadingNumber.MatchString(node.Value) {
		return []*yaml.Node{node}
	}
	for index, child := range node.Content {
		if node.Kind != yaml.MappingNode || index%2 == 1 {
			numbers = append(numbers, listMisleadingNumbers(child)...)
		}
	}
	return numbers
}
