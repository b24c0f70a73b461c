package upload

import (
	"mime"
	"strings"
)

// findField returns the unfolded value of the first field of header with that name. Unlike
// net/textproto it skips malformed lines, as mail clients do.
func findField(header, name string) string {
	var value strings.Builder
	isFound := false
	for line := range strings.Lines(header) {
		if line = strings.TrimRight(line, "\r\n"); isFound && strings.TrimLeft(line, " \t") == line {
			break
		}
		if key, rest, _ := strings.Cut(line, ":"); !isFound && strings.EqualFold(strings.TrimRight(key, " \t"), name) {
			isFound, line = true, rest
		}
		if isFound {
			value.WriteString(line)
		}
	}
	return value.String()
}

// parseField is mime.ParseMediaType for a field of header. It ignores comments, and
// parameters that are malformed or repeated, and it accepts special characters without quotes.
func parseField(header, name string) (token string, parameters map[string]string) {
	elements := splitElements(findField(header, name))
	normalized, isSeen := []string{"token"}, make(map[string]bool)
	for _, element := range elements[1:] {
		key, value, _ := strings.Cut(element, "=")
		if key, value = strings.ToLower(strings.TrimSpace(key)), strings.TrimSpace(value); !strings.HasPrefix(value, `"`) {
			value = `"` + value + `"`
		}
		if _, _, err := mime.ParseMediaType("token;" + key + "=" + value); err == nil && !isSeen[key] {
			normalized, isSeen[key] = append(normalized, key+"="+value), true
		}
	}
	_, parameters, _ = mime.ParseMediaType(strings.Join(normalized, ";")) // Each parameter is valid.
	return strings.ToLower(strings.Join(strings.Fields(elements[0]), "")), parameters
}

// splitElements removes the comments of value (RFC 5322, section 3.2.2), and splits it at
// the semicolons outside quotes.
func splitElements(value string) (elements []string) {
	var element []byte
	commentDepth, isQuoted, isEscaped, isName := 0, false, false, false
	for _, character := range []byte(value) {
		switch {
		case isEscaped || character == '\\':
			isEscaped = !isEscaped
		case character == '"' && commentDepth == 0:
			isQuoted = !isQuoted
		case isQuoted:
		case character == '=' && commentDepth == 0:
			isName = isName || strings.EqualFold(string(element[max(len(element)-len("name"), 0):]), "name")
		case character == '(' && isName && !strings.ContainsRune(" \t\"", rune(element[len(element)-1])): // as in a(1).pdf
		case character == '(':
			commentDepth++
		case character == ')' && commentDepth > 0:
			commentDepth--
			continue
		case character == ';' && commentDepth == 0:
			elements, element, isName = append(elements, string(element)), element[:0], false
			continue
		}
		if commentDepth == 0 {
			element = append(element, character)
		}
	}
	return append(elements, string(element))
}
