// Package inert makes attackers' text safe to print in a terminal.
package inert

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// Escape returns text on one line, with Go escape sequences in place of
// backslashes, invalid UTF-8 and all characters that are not printable, such
// as control codes and bidirectional overrides.
func Escape(text string) string {
	var escaped strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		if character != '\\' && character != utf8.RuneError && strconv.IsPrint(character) {
			escaped.WriteString(text[:size])
		} else {
			quoted := strconv.Quote(text[:size])
			escaped.WriteString(quoted[1 : len(quoted)-1])
		}
		text = text[size:]
	}
	return escaped.String()
}

// WriteJSON writes value as one line of JSON in which every character that is
// not printable is escaped. encoding/json leaves DEL and the C1 controls as they are.
func WriteJSON(output io.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	escaped := make([]byte, 0, len(encoded)+1)
	for _, character := range string(encoded) {
		if strconv.IsPrint(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	_, err = output.Write(append(escaped, '\n'))
	return err
}
