package prefilter

import (
	"regexp"
	"slices"
	"testing"
)

func FuzzResultsEqualRegexp(f *testing.F) {
	for _, pattern := range []string{
		`(?i)\b(honeypot|kippo|conpot|cowrie)\b`, `(?i)ks`, `\bchmod\s+(-\w+\s+)*\+x`, `(wget|)x?`, `(abc){0,2}d`, `(abc){2}`,
		`abc|\d`, `(?i)a\[é`, `\x{fffd}a`, `(?m)^[Aa]bc$`, `(`,
	} {
		for _, text := range []string{"", "a \u212aIPPO", "\u212a\u017f", "HoneyPot", "chmod -R +x", "d", "abcabc", "7", "A[É", "a{é", "\xffa", "x\nAbc"} {
			f.Add(pattern, text)
		}
	}
	f.Fuzz(func(t *testing.T, pattern, text string) {
		reference, expectedErr := regexp.Compile(pattern)
		filtered, err := Compile(pattern)
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("pattern %q has error %v, expected %v", pattern, err, expectedErr)
		}
		if err != nil {
			return
		}
		expected := reference.FindAllString(text, -1)
		if actual := filtered.FindAllString(text, -1); !slices.Equal(actual, expected) ||
			filtered.MatchString(text) != (expected != nil) || len(filtered.FindAll([]byte(text), -1)) != len(expected) {
			t.Errorf("pattern %q matches %q in %q, expected %q", pattern, actual, text, expected)
		}
	})
}

func TestTextWithoutLiteralIsSkipped(t *testing.T) {
	filtered, err := Compile(`(?i)\b(honeypot|cowrie)\b|^\s*wget\s`)
	if text := "Linux web01 6.1.0"; err != nil || filtered.mayMatch(text) {
		t.Errorf("%q passed the filter, error %v", text, err)
	}
}
