package exactjson

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func TestAnyBytesSurviveRoundTrip(t *testing.T) {
	type sample struct {
		Text       string
		Properties map[string]string
		Children   []*sample
		Value      any
	}
	parts := rapid.SliceOf(rapid.SampledFrom([]string{"a", "é", "\xe9", "\xe2\x80", "\xb9", "\ufffd", `\ufffd`, "‹", `\xe9`, "›", `‹\xe9›`, "\x00"}))
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(parts.Draw(t, "parts"), "")
		expected := sample{Text: text, Properties: map[string]string{text: text}, Children: []*sample{{Text: text}}, Value: text}
		encoded, err := Marshal(expected)
		if err != nil || !utf8.Valid(encoded) {
			t.Fatalf("encoded %q with error %v", encoded, err)
		}
		var actual sample
		if err := Unmarshal(encoded, &actual); err != nil || !cmp.Equal(actual, expected) || expected.Children[0].Text != text {
			t.Fatalf("%s decodes to %+v with error %v, expected %+v", encoded, actual, err, expected)
		}
	})
}
