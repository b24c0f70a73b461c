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
