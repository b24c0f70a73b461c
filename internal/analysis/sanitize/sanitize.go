// Package sanitize makes attackers' text safe to print in a terminal.
package sanitize

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"decoysplice/internal/base/exactjson"
)

// Escape returns text on one line. Invalid UTF-8 and all characters that are not
// printable, such as control codes and bidirectional overrides, become Go escape
// sequences in angle quotes: ‹\x1b›. The opening quote is escaped too, so the
// result is unambiguous although backslashes stay as they are.
func Escape(text string) string {
	var escaped strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		if character != '‹' && character != utf8.RuneError && strconv.IsPrint(character) {
			escaped.WriteString(text[:size])
		} else {
			quoted := strconv.QuoteToASCII(text[:size])
			escaped.WriteString("‹" + quoted[1:len(quoted)-1] + "›")
		}
		text = text[size:]
	}
	return escaped.String()
}

var quotedEscape = regexp.MustCompile(`‹\\(?:[abfnrtv]|x[0-9a-f]{2}|u[0-9a-f]{4}|U[0-9a-f]{8})›`)

// Unescape is the inverse of Escape.
func Unescape(text string) string {
	return quotedEscape.ReplaceAllStringFunc(text, func(sequence string) string {
		character, _ := strconv.Unquote(`"` + strings.Trim(sequence, "‹›") + `"`) // An invalid code point stays as it is.
		return cmp.Or(character, sequence)
	})
}

// EscapeLines is Escape for each line of text. It keeps tabs, and turns CRLF into LF.
func EscapeLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(text, "\r\n", "\n"), "\n")
	for index, line := range lines {
		lines[index] = strings.ReplaceAll(Escape(line), `‹\t›`, "\t")
	}
	return strings.Join(lines, "\n")
}

// WriteJSON writes value as one line of JSON in which every character that is
// not printable is escaped. encoding/json leaves DEL and the C1 controls as they are.
// Invalid UTF-8 is preserved as in package exactjson.
func WriteJSON(output io.Writer, value any) error { return writeJSON(output, value, exactjson.Marshal) }

// WriteDisplayJSON is WriteJSON for a value whose strings are already escaped.
func WriteDisplayJSON(output io.Writer, value any) error {
	return writeJSON(output, value, json.Marshal)
}

func writeJSON(output io.Writer, value any, marshal func(any) ([]byte, error)) error {
	encoded, err := marshal(value)
	if err != nil {
		return err
	}
	escaped := make([]byte, 0, len(encoded)+1)
	for _, character := range string(encoded) {
		if character != '<' && character != '>' && character != '&' && (character >= ' ' && character <= '~' || strconv.IsPrint(character)) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = hex.AppendEncode(append(escaped, `\u`...), []byte{byte(unit >> 8), byte(unit)})
		}
	}
	_, err = output.Write(append(escaped, '\n'))
	return err
}
