package protocol

import "strings"

const refusalSeparator = "\x00"

// DescribeRefusal returns the Command of a refusal. The refused command's text is
// completed followed by rest, and has had the effects of completed alone.
func DescribeRefusal(completed, rest string) string { return completed + refusalSeparator + rest }

// SplitRefusal reverses DescribeRefusal.
func SplitRefusal(description string) (completed, rest string) {
	completed, rest, _ = strings.Cut(description, refusalSeparator)
	return completed, rest
}

const failureTextPrefix = "failure="

// SetFailureText marks the refusal of a shell command that prints the line text to stderr and
// has the status 1, instead of failing to fork. It ignores a long text.
func SetFailureText(refusal *Message, text string) {
	if len(failureTextPrefix+text) <= 255 {
		refusal.Fields = append(refusal.Fields, Field{Offset: len(refusal.Data), Type: failureTextPrefix + text})
	}
}

// GetFailureText returns the argument of SetFailureText, or an empty string.
func GetFailureText(refusal Message) string {
	for _, field := range refusal.Fields {
		if text, found := strings.CutPrefix(field.Type, failureTextPrefix); found {
			return text
		}
	}
	return ""
}
