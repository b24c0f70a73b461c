package bash

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

const (
	// defaultHistoryCount is the initial HISTSIZE and HISTFILESIZE.
	defaultHistoryCount = 500
	// historySizeLimit bounds the entries of one shell. It drops the oldest beyond that.
	historySizeLimit = 256 << 10
)

// history is the list that an interactive shell saves when it ends. No refusal reverts it.
type history struct {
	entries []string
	size    int
	// newCount is the number of entries that the shell has added, including those that it has dropped.
	newCount int
}

func (h *history) addEntry(entry string) {
	h.entries, h.size = append(h.entries, entry), h.size+len(entry)
}

// limitEntries keeps the newest countLimit entries, unless that is negative.
func (h *history) limitEntries(countLimit int) {
	for countLimit >= 0 && len(h.entries) > countLimit || h.size > historySizeLimit {
		h.size -= len(h.entries[0])
		h.entries[0], h.entries = "", h.entries[1:]
	}
}

// getHistorySetting returns a variable of which an interactive shell starts with initialValue.
func (s *interpreter) getHistorySetting(name, initialValue string) string {
	if stored, exists := s.variables[name]; exists && !stored.isUnset {
		return stored.value.Data
	} else if slices.Contains(s.unsetHistoryVariables, name) {
		return ""
	}
	return initialValue
}

func (s *interpreter) getHistoryFilePath() string {
	return s.getHistorySetting("HISTFILE", s.Account.Home+"/.bash_history")
}

// getHistoryLimit returns HISTSIZE or HISTFILESIZE, or a negative number for no limit.
func (s *interpreter) getHistoryLimit(name string) int {
	limit, err := strconv.Atoi(strings.TrimSpace(s.getHistorySetting(name, strconv.Itoa(defaultHistoryCount))))
	if err != nil {
		return -1
	}
	return limit
}

// readHistoryFile must be called inside RunSilently. A missing file is empty.
func (s *interpreter) readHistoryFile() string {
	file, err := s.Open(text.New(s.getHistoryFilePath()), os.O_RDONLY, 0)
	if err != nil {
		return ""
	}
	s.RequireSupport(file.Node.Size <= kernel.ValueSizeLimit)
	content, _ := file.ReadAt(0, kernel.ValueSizeLimit) // A directory has no lines.
	s.RequireSupport(content.Len() >= int(file.Node.Size) || file.Node.IsDirectory())
	return content.Data
}

// writeHistoryFile must be called inside RunSilently. bash ignores errors.
func (s *interpreter) writeHistoryFile(content string, flags int) {
	if file, err := s.Open(text.New(s.getHistoryFilePath()), flags, 0o600); err == nil && file.Node.HasType(vfs.TypeRegular) && file.File.Write(text.New(content)) == nil {
		file.MarkInexact() // An operator's machine may have settings that no persona records.
	}
}

// truncateHistoryFile applies HISTFILESIZE, and returns the remaining content.
func (s *interpreter) truncateHistoryFile() string {
	content, limit := s.readHistoryFile(), s.getHistoryLimit("HISTFILESIZE")
	if excessCount := strings.Count(content, "\n") - limit; limit >= 0 && excessCount > 0 {
		for range excessCount {
			_, content, _ = strings.Cut(content, "\n")
		}
		s.writeHistoryFile(content, truncateFlags)
	}
	return content
}

// loadHistory returns the content of the history file, and whether the emulator knows it.
func (s *interpreter) loadHistory() (content string, isKnown bool) {
	s.history = &history{}
	isKnown = s.RunSilently(func() { content = s.truncateHistoryFile() })
	for line := range strings.SplitSeq(content, "\n") {
		if line != "" {
			s.history.addEntry(line)
		}
	}
	s.history.limitEntries(defaultHistoryCount)
	return content, isKnown
}

// addHistory adds an entry for each command of source, which the shell has read from its terminal.
func (s *interpreter) addHistory(source string) {
	// parseSizeLimit bounds the text that is parsed again. The lines beyond it stay as they are, in one entry.
	parseSizeLimit := 256 << 10
	var entry []byte
	part := &pendingCommand{}
	for offset := 0; offset < len(source); {
		line, _, _ := strings.Cut(source[offset:], "\n")
		isInHereDocument := part.delimiter != ""
		switch {
		case part.outline == "":
			entry = append(entry, line...)
		case isInHereDocument || parseSizeLimit < 0:
			entry = append(append(entry, '\n'), line...)
		default:
			entry = []byte(joinHistoryLines(string(entry), line, part.parseError))
		}
		if !isInHereDocument {
			parseSizeLimit -= len(entry) + len(part.outline) + kernel.StepCost/64
		}
		if offset += len(line) + 1; offset >= len(source) || parseSizeLimit >= 0 && s.addLine(part, line+"\n") {
			if isInHereDocument {
				entry = append(entry, '\n')
			}
			s.addHistoryEntry(string(entry))
			entry, part = nil, &pendingCommand{}
		} else if part.outline == "" {
			part.outline = line + "\n"
		}
	}
}

// joinHistoryLines appends line to entry, the start of a command on which the parser has failed with err.
func joinHistoryLines(entry, line string, err error) string {
	words, reason := strings.Fields(entry), fmt.Sprint(err)
	isInWord := strings.Contains(reason, "closing quote") || strings.Contains(reason, "without matching `$")
	isComment := func(word string) bool { return strings.HasPrefix(word, "#") }
	switch {
	case (len(entry)-len(strings.TrimRight(entry, `\`)))%2 == 1 && !strings.Contains(reason, "'"):
		return entry[:len(entry)-1] + line
	case isInWord || len(words) == 0:
		return entry + "\n" + line
	case isComment(strings.TrimSpace(line)):
		return strings.TrimSuffix(entry, "\n") + "\n"
	case strings.HasSuffix(entry, "\n"):
		return entry + line
	case slices.ContainsFunc(strings.Fields(entry[strings.LastIndexByte(entry, '\n')+1:]), isComment):
		return entry + "\n" + line
	}
	lastWord := words[len(words)-1]
	isPattern := slices.Contains(words, "case") && strings.HasSuffix(lastWord, ")") && !strings.Contains(lastWord, "$(")
	if isPattern || slices.Contains(strings.Fields("if then elif else while until do in { !"), lastWord) || strings.ContainsAny(lastWord[len(lastWord)-1:], ";&|(") {
		return entry + " " + line
	}
	return entry + "; " + line
}

func (s *interpreter) addHistoryEntry(entry string) {
	h, controls := s.history, strings.Split(s.getHistorySetting("HISTCONTROL", ""), ":")
	hasControl := func(name string) bool {
		return slices.Contains(controls, name) || slices.Contains(controls, "ignoreboth")
	}
	isRepeated := len(h.entries) > 0 && h.entries[len(h.entries)-1] == entry
	if entry == "" || entry[0] == ' ' && hasControl("ignorespace") || isRepeated && hasControl("ignoredups") || s.isIgnoredByHistory(entry, isRepeated) {
		return
	}
	if slices.Contains(controls, "erasedups") {
		count := len(h.entries)
		h.entries = slices.DeleteFunc(h.entries, func(other string) bool { return other == entry })
		h.size -= (count - len(h.entries)) * len(entry)
	}
	h.addEntry(entry)
	h.newCount++
	h.limitEntries(s.getHistoryLimit("HISTSIZE"))
}

// isIgnoredByHistory applies HISTIGNORE. A pattern that the emulator does not support matches nothing.
func (s *interpreter) isIgnoredByHistory(entry string, isRepeated bool) (isIgnored bool) {
	const patternCountLimit = 64
	patterns := s.getHistorySetting("HISTIGNORE", "")
	return patterns != "" && s.RunSilently(func() {
		isIgnored = slices.ContainsFunc(strings.SplitN(patterns, ":", patternCountLimit), func(pattern string) bool {
			return pattern == "&" && isRepeated || s.matchHistoryPattern(pattern, entry)
		})
	}) && isIgnored
}

func (s *interpreter) matchHistoryPattern(pattern, entry string) bool {
	const entrySizeLimit = 4096 // It keeps the match within the budget.
	return pattern != "" && len(entry) <= entrySizeLimit && s.compileGlob(pattern)(entry)
}

// applyHistorySize follows each command. As in bash, a change of HISTSIZE also limits the count of new entries.
func (s *interpreter) applyHistorySize(previousLimit int) {
	if h, limit := s.history, s.getHistoryLimit("HISTSIZE"); limit != previousLimit && limit >= 0 {
		h.limitEntries(limit)
		h.newCount = min(h.newCount, len(h.entries))
	}
}

// saveHistory does what bash does at its exit or a hang-up.
func (s *interpreter) saveHistory() {
	h := s.history
	if h.newCount == 0 || s.Signal == "KILL" || s.getHistoryFilePath() == "" {
		return
	}
	entries, flags := h.entries, truncateFlags
	if h.newCount <= len(entries) {
		entries, flags = entries[len(entries)-h.newCount:], appendFlags
	}
	var content strings.Builder
	for _, entry := range entries {
		content.WriteString(entry + "\n")
	}
	isSaved := s.RunSilently(func() {
		s.writeHistoryFile(content.String(), flags)
		s.truncateHistoryFile()
	})
	if !isSaved {
		s.ReportUnsavedHistory()
	}
}
