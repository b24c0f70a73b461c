package sanitize

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"
)

var escapeSequence = regexp.MustCompile(`‹.*?›`)

func FuzzEscape(f *testing.F) {
	for _, seed := range []string{`plain "héllo"`, "\x1b]0;title\a\r\n", "\u009b2J\x9b", "\u202etxt.sh", `\x1b`, `‹\x1b›`, "\xff\ufffd"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		escaped := Escape(text)
		if !utf8.ValidString(escaped) || strings.ContainsFunc(escaped, func(character rune) bool { return !strconv.IsPrint(character) }) {
			t.Fatalf("Escape(%q) = %q, which is not printable", text, escaped)
		}
		restored := escapeSequence.ReplaceAllStringFunc(escaped, func(sequence string) string {
			character, _ := strconv.Unquote(`"` + strings.Trim(sequence, "‹›") + `"`)
			return character
		})
		if restored != text {
			t.Fatalf("Escape(%q) unquotes to %q", text, restored)
		}
	})
}

func TestWriteJSONEscapesControlCharacters(t *testing.T) {
	var output strings.Builder
	if err := WriteJSON(&output, "é\x1b\x7f\u009b\u202e\U000e0001"); err != nil {
		t.Fatal(err)
	}
	if expected := `"é\u001b\u007f\u009b\u202e\udb40\udc01"` + "\n"; output.String() != expected {
		t.Fatalf("output is %q, expected %q", output.String(), expected)
	}
}
