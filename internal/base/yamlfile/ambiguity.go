package yamlfile

import (
	"errors"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v4"
)

const nullTag = "!!null"

var (
	standardTags = []string{nullTag, "!!bool", "!!int", "!!float", "!!str", "!!binary", "!!timestamp", "!!seq", "!!map", "!!merge"}
	paddedNumber = regexp.MustCompile(`^0[0-9]+$`)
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
