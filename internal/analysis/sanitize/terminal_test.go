package sanitize

import (
	"regexp"
	"testing"
	"unicode/utf8"
)

var filterCases = map[string]string{
	"\x1b[1;32mé\x1b[0m\x1b[2J\x1b[H\b\r\n":        "\x1b[1;32mé\x1b[0m\x1b[2J\x1b[H\b\r\n",
	"a\x1b]0;title\ab\x1b]52;c;ZXZpbA==\x1b\\c":    "abc",
	"a\x1b[6n\x1b[c\x1b[21t\x1bZ\x1bP$q\"p\x1b\\b": "ab",
	"a\x1b[?1000h\x1b[>4;2m\x1b(0\x1b[99999Lb":     "ab",
	"a\x05\x9b6n\u009b6n\u202e":                    `a‹\x05›‹\x9b›6n‹\u009b›6n‹\u202e›`,
	"\x1b]unterminated\nvisible":                   "‹\\x1b›]unterminated\nvisible",
	"\x1b\x1b[6n[6n":                               `‹\x1b›[6n`,
}

func TestTerminalFilterKeepsOnlyDrawing(t *testing.T) {
	for input, expected := range filterCases {
		if actual := new(TerminalFilter).FilterOutput(input); actual != expected {
			t.Errorf("%q became %q, expected %q", input, actual, expected)
		}
	}
}

func FuzzTerminalFilter(f *testing.F) {
	permitted := regexp.MustCompile(`\x1b\[[\d;:]*[@A-HJ-MPSTXdfmr]|\x1b\[\?\d+[hl]|\x1b[78DEM]|[\x08\t\r\n]`)
	control := regexp.MustCompile(`\p{C}`)
	for input := range filterCases {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		whole := new(TerminalFilter).FilterOutput(input)
		if !utf8.ValidString(whole) || control.MatchString(permitted.ReplaceAllString(whole, "")) {
			t.Fatalf("%q became %q, which has a control character", input, whole)
		}
		var filter TerminalFilter
		var pieces string
		for index := range len(input) {
			pieces += filter.FilterOutput(input[index : index+1])
		}
		if pieces != whole {
			t.Fatalf("%q became %q byte by byte, expected %q", input, pieces, whole)
		}
	})
}
