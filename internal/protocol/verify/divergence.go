package verify

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/aymanbagabas/go-udiff"
)

// Divergence explains why two replies do not match. Its strings are printable
// ASCII of bounded length.
type Divergence struct {
	Reason string
	// Diff is a unified diff that starts near the first refused difference.
	Diff string
}

func newDivergence(expected, actual []byte, format string, arguments ...any) *Divergence {
	const contextSize = 200
	start := max(measureCommonPrefix(expected, actual)-contextSize, 0)
	return &Divergence{
		Reason: fmt.Sprintf(format, arguments...),
		Diff:   udiff.Unified("expected", "actual", escapeExcerpt(expected[start:]), escapeExcerpt(actual[start:])),
	}
}

func measureCommonPrefix(first, second []byte) int {
	length := 0
	for length < min(len(first), len(second)) && first[length] == second[length] {
		length++
	}
	return length
}

// escapeExcerpt renders the start of data with Go escape sequences, so that it
// is inert in a terminal and line endings are visible.
func escapeExcerpt(data []byte) string {
	const excerptSize = 2048
	var text strings.Builder
	for line := range bytes.Lines(data[:min(len(data), excerptSize)]) {
		quoted := strconv.QuoteToASCII(string(line))
		text.WriteString(quoted[1 : len(quoted)-1])
		text.WriteByte('\n')
	}
	return text.String()
}
