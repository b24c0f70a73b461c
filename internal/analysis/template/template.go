// Package template reduces a command to what all runs of its script have in common.
//
// No test tells every random name from a chosen one, so an operand is kept only if it is in a
// fixed vocabulary. The result depends on the command alone, and is therefore the same in every
// index. A change of this package needs a new version of the index.
package template

import (
	"bytes"
	_ "embed"
	"regexp"
	"slices"
	"strings"
)

// Placeholder stands for one or more names, numbers, addresses or keys.
const Placeholder = "<*>"

const (
	// joiners are the characters between two variable parts that make them one.
	joiners = " /:=,"
	// minEncodedSize is the length from which text may be base64 with slashes, and not a path.
	minEncodedSize = 24
	// maxNameCount bounds the variable names that are remembered within a command.
	maxNameCount = 32
)

//go:embed vocabulary.txt
var vocabularyText string

var (
	vocabulary = indexWords(vocabularyText)
	// A key's comment and a password can hold any character.
	publicKey     = regexp.MustCompile(`\b(?:ssh-(?:rsa|dss|ed25519)|ecdsa-sha2-\w+) +[\w+/=]+[^"'\n\\>|;]*`)
	pipedPassword = regexp.MustCompile(`\b((?:echo|printf)(?: +-[a-zA-Z]+)*) +(?:"[^"]*"|'[^']*'|[^\s|]+) *(\| *(?:sudo +)?(?:ch)?passwd)\b`)
)

func indexWords(text string) map[string]bool {
	words := make(map[string]bool)
	for word := range strings.FieldsSeq(text) {
		words[word] = true
	}
	return words
}

// Normalize returns the template of a command. It needs no protocol, which the index may learn later.
func Normalize(command string) string {
	if isHexadecimal(command) { // An industrial request starts with its function code.
		return command[:2] + Placeholder
	}
	if strings.Contains(command, "passwd") {
		command = pipedPassword.ReplaceAllString(command, "$1 0 $2")
	}
	if strings.Contains(command, "ssh-") || strings.Contains(command, "ecdsa-") {
		command = publicKey.ReplaceAllString(command, "ssh-key 0")
	}
	s := scanner{rest: strings.TrimSpace(command), isProgramNext: true, output: make([]byte, 0, min(len(command), 256))}
	for s.rest != "" {
		s.scanToken()
	}
	return string(s.output)
}

type scanner struct {
	rest   string
	output []byte
	// isProgramNext is true at the start of a simple command.
	isProgramNext bool
	// names holds the words that have been replaced.
	names []string
	// plainSize is the length of rest from which base64 is looked for again, which keeps the scan linear.
	plainSize int
}

func (s *scanner) scanToken() {
	character, encodedSize := s.rest[0], s.measureEncoded()
	switch {
	case encodedSize > 0:
		s.replaceVariable(encodedSize)
	case isWordByte(character):
		s.scanWord()
		s.isProgramNext = false
	case strings.HasPrefix(s.rest, `\x`):
		s.replaceVariable(2 + min(countPrefix(s.rest[2:], isHexByte), 2))
	case character == '\\' && len(s.rest) > 1 && !isDigit(s.rest[1]):
		s.keepText(2)
	case character == '\\':
		s.replaceVariable(1 + countPrefix(s.rest[1:], isDigit))
	case character == ' ' || character == '\t' || character == '\r':
		if s.rest = s.rest[1:]; !bytes.HasSuffix(s.output, []byte(" ")) {
			s.output = append(s.output, ' ')
		}
	case strings.HasPrefix(s.rest, "://"):
		s.keepText(3)
		s.replaceVariable(measureURL(s.rest))
	default:
		isSubshell := character == '(' && (s.isProgramNext || bytes.HasSuffix(s.output, []byte("$")))
		s.isProgramNext = isSubshell || strings.IndexByte(";|&`\n", character) >= 0
		s.keepText(1)
	}
}

// measureEncoded returns the length of the base64 at the start of rest, or 0.
func (s *scanner) measureEncoded() int {
	if s.plainSize > 0 && len(s.rest) >= s.plainSize {
		return 0
	}
	size := countPrefix(s.rest, isBase64Byte)
	if size >= minEncodedSize && isEncoded(s.rest[:size]) {
		return size
	}
	s.plainSize = len(s.rest) - size + 1
	return 0
}

func (s *scanner) scanWord() {
	size := countPrefix(s.rest, isWordByte)
	word, next := s.rest[:size], s.rest[size:]
	switch {
	case isKnown(word):
		s.output, s.rest = append(s.output, strings.ToLower(word)...), next
	case s.isSyntax(word, next):
		s.keepText(size)
	default:
		if len(s.names) < maxNameCount {
			s.names = append(s.names, word)
		}
		s.replaceVariable(size)
	}
}

// isSyntax reports whether word, which is not in the vocabulary, is kept for its position.
func (s *scanner) isSyntax(word, next string) bool {
	var previous byte = ' '
	if len(s.output) > 0 {
		previous = s.output[len(s.output)-1]
	}
	switch {
	case len(word) == 1 && isDigit(word[0]): // A file descriptor or a positional parameter.
		return previous == '&' || previous == '$' || strings.HasPrefix(next, ">/") || strings.HasPrefix(next, ">&")
	case word[0] == '-' || word[0] == '+':
		name := strings.TrimLeft(word, "+-")
		return previous == ' ' && !strings.ContainsAny(name, "0123456789") && (len(name) <= 6 || !isRandom(name))
	case strings.HasPrefix(next, "("): // A function, and not a table.
		return (strings.Contains(word, "_") || bytes.HasSuffix(s.output, []byte("select "))) && !isRandom(word)
	}
	isAlone := next == "" || strings.IndexByte(" \t\r\n;|&)`<>", next[0]) >= 0
	return s.isProgramNext && isAlone && !isRandom(word) && !slices.Contains(s.names, word)
}

func (s *scanner) keepText(size int) {
	s.output, s.rest = append(s.output, s.rest[:size]...), s.rest[size:]
}

// replaceVariable consumes size bytes. Adjacent variable parts give one Placeholder, so that their number does not matter.
func (s *scanner) replaceVariable(size int) {
	s.rest = s.rest[size:]
	const maxJoinerCount = 4
	tail := s.output[max(len(s.output)-maxJoinerCount, 0):]
	if joined := s.output[:len(s.output)-len(tail)+len(bytes.TrimRight(tail, joiners))]; bytes.HasSuffix(joined, []byte(Placeholder)) {
		s.output = joined
		return
	}
	s.output = append(s.output, Placeholder...)
}

// measureURL returns the length of the URL whose scheme precedes text.
func measureURL(text string) int {
	for index := range len(text) {
		isParameter := text[index] == '&' && strings.HasPrefix(text[index+1+countPrefix(text[index+1:], isWordByte):], "=")
		if !isParameter && strings.IndexByte(" \t\r\n;|&()`<>\"'\\", text[index]) >= 0 {
			return index
		}
	}
	return len(text)
}
