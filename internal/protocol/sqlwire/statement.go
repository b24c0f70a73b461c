package sqlwire

import (
	"regexp"
	"strings"
)

const (
	// maxCacheEntryCount bounds what a connection remembers about statements.
	maxCacheEntryCount = 512
	// maxStatementTextSize bounds the text that each execution of a prepared
	// statement repeats as its Command.
	maxStatementTextSize = 1024
)

// Cache is a bounded map of per-statement data. A lost entry does not affect
// relaying: it only exempts the statement from rules and translation.
type Cache[Key comparable, Value any] map[Key]Value

// Store sets the value of key, and evicts an arbitrary entry from a full cache.
func (c Cache[Key, Value]) Store(key Key, value Value) {
	if _, exists := c[key]; !exists && len(c) >= maxCacheEntryCount {
		for evicted := range c {
			delete(c, evicted)
			break
		}
	}
	c[key] = value
}

// TruncateText returns a copy of as much of text as a Cache may hold.
func TruncateText(text string) string {
	return strings.Clone(text[:min(len(text), maxStatementTextSize)])
}

var aliasPattern = regexp.MustCompile("^\\s*\\(\\s*\\)(?:::\\w+)?\\s*(?:as\\b\\s*)?[\"`']?(\\w+)")

// FindAlias returns the first lowercase word that follows a call of function
// in statement, which is the name of its result column if the call has an alias.
func FindAlias(statement, function string) string {
	for _, rest := range strings.Split(strings.ToLower(statement[:min(len(statement), maxStatementTextSize)]), function)[1:] {
		if match := aliasPattern.FindStringSubmatch(rest); match != nil {
			return strings.Clone(match[1])
		}
	}
	return ""
}
