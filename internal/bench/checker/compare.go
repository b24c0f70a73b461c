package checker

import (
	"regexp"
	"slices"
	"strings"
	"sync"
)

// volatileSource is a kind of command whose output differs between two correct
// machines. The checker recognizes it from the command line alone, unlike the
// product's verifier, and takes no hint from a decoy.
type volatileSource struct {
	command *regexp.Regexp
	// value matches the parts of the output that may differ.
	value string
	// isIdentifier reports that later inputs and replies may repeat the value.
	isIdentifier bool
}

const (
	programStart = `(?:^|[;&|(]\s*)`
	gaugeValue   = `\d+(?:[.:]\d+)*[KMGTsm%]?`
	dateWord     = `\b(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun|Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec|AM|PM)\b`
)

// volatileSources covers the commands that a workload may send before its
// escalate step. More specific values come first.
var volatileSources = []volatileSource{
	{command: regexp.MustCompile(`(?i)uuid`), value: `[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}`, isIdentifier: true},
	{command: regexp.MustCompile(`\bmktemp\b`), value: `tmp\.[A-Za-z0-9]{10}`, isIdentifier: true},
	{command: regexp.MustCompile(programStart + `date \+%s`), value: `\b\d{10}\b`, isIdentifier: true},
	{command: regexp.MustCompile(`^\.$`), value: `queued as \w+`},
	{command: regexp.MustCompile(`/proc/cpuinfo|\blscpu\b`), value: `MHz\s*:\s+[\d.]+`},
	{command: regexp.MustCompile(programStart + `ls\b[^;&|]* -\w*l`), value: dateWord + ` +\d+ \d\d:\d\d`},
	{command: regexp.MustCompile(programStart + `(?:uptime|w)\b`), value: `up .*?, +\d+ user|\?|` + gaugeValue},
	{command: regexp.MustCompile(programStart + `ifconfig\b`), value: `packets \d+ +bytes \d+ \([\d.]+ \w+\)`},
	{command: regexp.MustCompile(programStart + `ps\b`), value: `\b[RSD][s+]*|` + gaugeValue, isIdentifier: true},
	{command: regexp.MustCompile(programStart + `(?:free|df)\b|/proc/(?:uptime|meminfo)`), value: gaugeValue},
	{command: regexp.MustCompile(programStart + `date\b|(?i:\bnow\(\))`), value: dateWord + `|\d+(?:\.\d+)?`},
	{command: regexp.MustCompile(`\$[$!]|\$RANDOM|(?i:pg_backend_pid|connection_id)`), value: `\d+`, isIdentifier: true},
}

var (
	// storageName captures the variables and the base names of the files that a
	// command writes. They pass its volatile values to later commands.
	storageName = regexp.MustCompile(programStart + `(?:export )?(\w+)=|(?:>|\b(?:cp|mv) \S+ )\s*(?:\S*/)?([\w.-]+)`)
	namePattern = regexp.MustCompile(`\$\w+|[\w.-]+`)
	spaceRun    = regexp.MustCompile(` +`)
	// valuePatterns caches getValuePattern.
	valuePatterns sync.Map
)

// sourceSet has bit i set for volatileSources[i].
type sourceSet uint

func (s sourceSet) listSources() (sources []volatileSource) {
	for index, source := range volatileSources {
		if s&(1<<index) != 0 {
			sources = append(sources, source)
		}
	}
	return sources
}

// getValuePattern returns a pattern that matches the values of all sources in s.
func (s sourceSet) getValuePattern() *regexp.Regexp {
	if pattern, ok := valuePatterns.Load(s); ok {
		return pattern.(*regexp.Regexp)
	}
	var values []string
	for _, source := range s.listSources() {
		values = append(values, source.value)
	}
	pattern := regexp.MustCompile(strings.Join(values, "|"))
	valuePatterns.Store(s, pattern)
	return pattern
}

// comparison compares what a client saw with the journal of one leg.
type comparison struct {
	// matchedCount is the number of leading commands that are known to match.
	matchedCount int
	// stored holds the sources that the first scannedCount commands saved, by
	// file name or "$" and variable name.
	stored       map[string]sourceSet
	scannedCount int
	aliases      []alias
}

// alias is an identifier that the client knows by another value than the decoy.
type alias struct{ client, decoy string }

// findSources returns the sources that command reads, directly or from storage.
func (c *comparison) findSources(command string) (set sourceSet) {
	for index, source := range volatileSources {
		if source.command.MatchString(command) {
			set |= 1 << index
		}
	}
	for _, name := range namePattern.FindAllString(command, -1) {
		set |= c.stored[name]
	}
	return set
}

func (c *comparison) trackStorage(command string) {
	set := c.findSources(command)
	if set == 0 {
		return
	}
	if c.stored == nil {
		c.stored = map[string]sourceSet{}
	}
	for _, groups := range storageName.FindAllStringSubmatch(command, -1) {
		if variable, file := groups[1], groups[2]; variable != "" {
			c.stored["$"+variable] |= set
		} else if file != "null" {
			c.stored[file] |= set
		}
	}
}

// matchReplay reports whether replayed is a correct machine's reply to the last
// of commands, given that the client saw another correct machine's. It learns
// the identifiers that differ.
func (c *comparison) matchReplay(commands []*command, replayed string) bool {
	last := commands[len(commands)-1]
	if c.isTranslation(last.Output, replayed) {
		return true
	}
	for ; c.scannedCount < len(commands)-1; c.scannedCount++ {
		c.trackStorage(commands[c.scannedCount].Command)
	}
	set := c.findSources(last.Command)
	if replayed = c.restoreNames(replayed); set == 0 || !slices.Equal(listConstants(last.Output), listConstants(replayed)) {
		return false
	}
	pattern := set.getValuePattern()
	// Columns are padded to the width of their values.
	removePadding := func(text string) string { return strings.Trim(spaceRun.ReplaceAllString(text, " "), " ") }
	if !slices.EqualFunc(pattern.Split(last.Output, -1), pattern.Split(replayed, -1), func(seen, replayed string) bool {
		return c.isTranslation(removePadding(seen), removePadding(replayed))
	}) {
		return false
	}
	if slices.ContainsFunc(set.listSources(), func(source volatileSource) bool { return source.isIdentifier }) {
		replayedValues := pattern.FindAllString(replayed, -1)
		for index, value := range pattern.FindAllString(last.Output, len(replayedValues)) {
			if pair := (alias{client: value, decoy: replayedValues[index]}); pair.client != pair.decoy && !slices.Contains(c.aliases, pair) {
				c.aliases = append(c.aliases, pair)
			}
		}
	}
	return true
}

// restoreNames replaces the decoy's learned temporary names and UUIDs by the
// client's, so that a pattern for numbers splits both texts at the same digits.
func (c *comparison) restoreNames(replayed string) string {
	for _, known := range c.aliases {
		if len(known.decoy) >= len("tmp.XXXXXXXXXX") {
			replayed = strings.ReplaceAll(replayed, known.decoy, known.client)
		}
	}
	return replayed
}

// isTranslation reports whether the two texts differ only in learned aliases.
func (c *comparison) isTranslation(client, decoy string) bool {
	for client != decoy {
		difference := countCommonPrefix(client, decoy)
		var start int
		index := slices.IndexFunc(c.aliases, func(a alias) bool {
			start = difference - countCommonPrefix(a.client, a.decoy)
			return start >= 0 && hasValueAt(client, start, a.client) && hasValueAt(decoy, start, a.decoy)
		})
		if index < 0 {
			return false
		}
		client, decoy = client[start+len(c.aliases[index].client):], decoy[start+len(c.aliases[index].decoy):]
	}
	return true
}

// hasValueAt reports whether text has value at offset, other than as part of a
// longer number.
func hasValueAt(text string, offset int, value string) bool {
	isDigit := func(index int) bool {
		return index >= 0 && index < len(text) && '0' <= text[index] && text[index] <= '9'
	}
	splitsNumber := func(index int) bool { return isDigit(index-1) && isDigit(index) }
	return strings.HasPrefix(text[offset:], value) && !splitsNumber(offset) && !splitsNumber(offset+len(value))
}

func countCommonPrefix(a, b string) int {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}
