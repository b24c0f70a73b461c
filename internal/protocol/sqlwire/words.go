package sqlwire

import (
	"bytes"
	"slices"
	"strings"
)

// These functions take a statement in lower case. A regular expression without a
// literal prefix would take about a second for each MB of an import.

var (
	// volatileWords includes the types that turn a parameter or a default into a clock value.
	volatileWords = strings.Fields("now today tomorrow yesterday date rand random connection_id tablesample versioning")
	// volatilePrefixes count only if the word is longer.
	volatilePrefixes = strings.Fields("current_ utc_ inet_ pg_")
	volatileSuffixes = strings.Fields("time timetz timestamp timestamptz")
)

func isWordCharacter(character rune) bool {
	return character == '_' || character >= '0' && character <= '9' || character >= 'a' && character <= 'z'
}

func isWordBoundary(character rune) bool { return !isWordCharacter(character) }

// hasVolatileValue reports whether statement may name a value that differs in a replay.
func hasVolatileValue(statement string) bool {
	for word := range strings.FieldsFuncSeq(statement, isWordBoundary) {
		if slices.Contains(volatileWords, word) || strings.HasPrefix(word, "localtime") || strings.Contains(word, "uuid") || strings.HasSuffix(word[1:], "_schema") ||
			slices.ContainsFunc(volatilePrefixes, func(prefix string) bool { return strings.HasPrefix(word[:len(word)-1], prefix) }) ||
			slices.ContainsFunc(volatileSuffixes, func(suffix string) bool { return strings.HasSuffix(word, suffix) }) {
			return true
		}
	}
	return strings.Contains(statement, "@@")
}

// hasUnknownCall looks for a name before a parenthesis that is neither in pureCalls nor a table's.
func hasUnknownCall(statement string) bool {
	for before := range strings.SplitSeq(statement[:max(strings.LastIndexByte(statement, '('), 0)], "(") {
		if before = strings.TrimRight(before, " "); strings.HasSuffix(before, `"`) || strings.HasSuffix(before, "`") {
			before = before[:len(before)-1]
		}
		rest := strings.TrimRightFunc(before, func(character rune) bool { return isWordCharacter(character) || character == '.' })
		name := strings.TrimLeft(before[len(rest):], ".")
		if name == "" || slices.Contains(pureCalls, strings.TrimPrefix(name, "pg_catalog.")) {
			continue
		}
		rest, hasSpace := strings.CutSuffix(rest, " ")
		if keyword := rest[len(strings.TrimRightFunc(rest, isWordCharacter)):]; !hasSpace || !slices.Contains([]string{"into", "table", "exists"}, keyword) {
			return true
		}
	}
	return false
}

// blankQuotedPunctuation keeps the words of quoted text, since 'now' is a clock value.
func blankQuotedPunctuation(command string) string {
	text := []byte(command)
	for index := 0; index < len(text); index++ {
		if quote := text[index]; quote != '\'' && quote != '"' && quote != '`' {
			continue
		}
		for end := index + 1 + bytes.IndexByte(text[index+1:], text[index]); index < end; index++ {
			if text[index] == ';' || text[index] == '(' {
				text[index] = ' '
			}
		}
	}
	return string(text)
}
