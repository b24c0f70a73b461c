package profile

import (
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
)

var (
	// fieldPattern matches a volatile value and its type, as in {{gauge:2596.098}}.
	fieldPattern  = regexp.MustCompile(`\{\{(\w+):([^{}]+)\}\}`)
	numberPattern = regexp.MustCompile(`\d+(\.\d+)?`)
)

// proposeTemplate returns first, with each number that differs in second marked
// as a gauge. ok is false if the two also differ in another way.
func proposeTemplate(first, second string) (template string, ok bool) {
	if first == second {
		return first, true
	}
	if !slices.EqualFunc(numberPattern.Split(first, -1), numberPattern.Split(second, -1), func(a, b string) bool {
		return strings.Trim(a, " ") == strings.Trim(b, " ")
	}) {
		return first, false
	}
	others := numberPattern.FindAllString(second, -1)
	return numberPattern.ReplaceAllStringFunc(first, func(number string) string {
		other := others[0]
		if others = others[1:]; number == other {
			return number
		}
		return "{{" + text.Gauge + ":" + number + "}}"
	}), true
}

// HasFields reports whether template has a volatile value.
func HasFields(template string) bool { return fieldPattern.MatchString(template) }

// parseTemplate leaves HostnamePlaceholder in the result.
func parseTemplate(template string) text.Text {
	var parsed text.Builder
	end := 0
	for _, match := range fieldPattern.FindAllStringSubmatchIndex(template, -1) {
		parsed.AppendString(template[end:match[0]])
		parsed.Append(text.NewField(template[match[2]:match[3]], template[match[4]:match[5]]))
		end = match[1]
	}
	parsed.AppendString(template[end:])
	return parsed.Build()
}
