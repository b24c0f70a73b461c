// Package sql is the part of the PostgreSQL and MySQL emulators that does not
// depend on the wire protocol: a parser, temporary tables and transactions.
//
// It implements a small subset exactly and rejects everything else, because a
// rejected statement escalates whereas a wrong reply blocks the handoff.
package sql

import (
	"regexp"
	"strings"
	"unicode/utf8"
)

// maxTokenCount bounds the tokens of one query.
const maxTokenCount = 4096

// TokenType is the lexical class of a token.
type TokenType uint8

// The token types. The zero Token is NULL.
const (
	Null TokenType = iota
	Integer
	Decimal
	String
	Word
	Symbol
	// invalid stands for the rest of a query that the lexer does not support.
	invalid
)

// Token is one lexical element. Literals are also the values of table cells.
type Token struct {
	Type TokenType
	// Text is the source text, or the unquoted value of a String.
	Text string
	// Start and End are byte offsets into the query.
	Start, End int
}

// GetCell returns the text form of a literal, which is nil for NULL.
func (t Token) GetCell() *string {
	if t.Type == Null {
		return nil
	}
	return &t.Text
}

var (
	// Only canonical numbers match, so that a number's text is also its output.
	integerPattern = regexp.MustCompile(`^(?:0|-?[1-9]\d{0,17})$`)
	decimalPattern = regexp.MustCompile(`^(?:0|[1-9]\d{0,17})\.\d{1,18}$`)
)

func isWordByte(character byte) bool {
	return character|0x20 >= 'a' && character|0x20 <= 'z' || character >= '0' && character <= '9' || strings.IndexByte("_@.", character) >= 0
}

// tokenize ends the result with an invalid token at unsupported text.
func (d *Dialect) tokenize(query string) []Token {
	if !utf8.ValidString(query) || strings.Contains(query, "\x00") {
		return []Token{{Type: invalid}}
	}
	var tokens []Token
	for rest := skipBlanks(query); rest != ""; {
		token, size := d.readToken(rest)
		if token.Type == invalid || len(tokens) == maxTokenCount {
			return append(tokens, Token{Type: invalid})
		}
		token.Start = len(query) - len(rest)
		token.End = token.Start + size
		tokens, rest = append(tokens, token), skipBlanks(rest[size:])
	}
	return tokens
}

// skipBlanks skips white space and the comments on which both dialects agree.
func skipBlanks(text string) string {
	for {
		text = strings.TrimLeft(text, " \t\r\n")
		var comment, rest string
		var isComment bool
		switch {
		case strings.HasPrefix(text, "-- "):
			comment, rest, _ = strings.Cut(text, "\n")
			isComment = !strings.Contains(strings.TrimSuffix(comment, "\r"), "\r")
		case strings.HasPrefix(text, "/*"):
			comment, rest, isComment = strings.Cut(text[2:], "*/")
			isComment = isComment && !strings.ContainsAny(comment, "!/")
		}
		if !isComment {
			return text
		}
		text = rest
	}
}

func (d *Dialect) readToken(text string) (token Token, size int) {
	switch first := text[0]; {
	case first == '\'' || first == '"' && d.HasMySQLStrings:
		return d.readString(text)
	case strings.IndexByte("(),;=*", first) >= 0:
		return Token{Type: Symbol, Text: text[:1]}, 1
	case first != '-' && !isWordByte(first):
		return Token{Type: invalid}, 0
	}
	size = 1
	for size < len(text) && isWordByte(text[size]) {
		size++
	}
	switch token = (Token{Type: Word, Text: text[:size]}); {
	case strings.EqualFold(token.Text, "null"):
		token.Type = Null
	case text[0] > '9':
	case integerPattern.MatchString(token.Text):
		token.Type = Integer
	case decimalPattern.MatchString(token.Text):
		token.Type = Decimal
	default:
		token.Type = invalid
	}
	return token, size
}

func (d *Dialect) readString(text string) (Token, int) {
	const escapes, escapedValues = `\'"nrt`, "\\'\"\n\r\t"
	var value []byte
	for index, quote := 1, text[0]; index < len(text); index++ {
		character, isLast := text[index], index == len(text)-1
		switch {
		case character == quote && (isLast || text[index+1] != quote):
			return Token{Type: String, Text: string(value)}, index + 1
		case character == quote:
			index++
		case character == '\\' && d.HasMySQLStrings && !isLast:
			index++
			escapeIndex := strings.IndexByte(escapes, text[index])
			if escapeIndex < 0 {
				return Token{Type: invalid}, 0
			}
			character = escapedValues[escapeIndex]
		}
		value = append(value, character)
	}
	return Token{Type: invalid}, 0
}
