package protocol

import (
	"slices"
	"strings"
	"time"
)

// bash saves its history after a disconnect too, when no output can follow. The shell
// emulator therefore reports each change with the end of a reply, in empty Fields.

const historyTextPrefix, historyResetType = "history=", "history_reset"

// SavedHistorySizeLimit bounds the history that a reply reports.
const SavedHistorySizeLimit = 4 << 10

// SavedHistory is the .bash_history with which a new machine starts. It has no file for an empty Content.
type SavedHistory struct {
	Content string
	ModTime time.Time
}

// HistoryHost is a Host that knows what a terminal can recall before its first line.
type HistoryHost interface {
	GetSavedHistory() string
	// IsOnFullMachine reports whether bash, which reads the current file, recalls the lines. It takes no lock.
	IsOnFullMachine() bool
}

// TrimHistory returns the last lines of history that fit in sizeLimit and in bash's HISTFILESIZE.
func TrimHistory(history string, sizeLimit int) string {
	const lineCountLimit = 500
	for lineCount := strings.Count(history, "\n"); len(history) > sizeLimit || lineCount > lineCountLimit; lineCount-- {
		_, history, _ = strings.Cut(history, "\n")
	}
	return strings.Clone(history)
}

// HistoryChange updates the lines that a terminal's shell saves when it ends.
type HistoryChange struct {
	// IsReset removes the earlier lines before Text is appended.
	IsReset bool
	Text    string
}

// AddHistoryChange requires that output ends a reply.
func AddHistoryChange(output *Message, change HistoryChange) {
	if change.IsReset {
		output.Fields = append(output.Fields, Field{Offset: len(output.Data), Type: historyResetType})
	}
	for piece := range slices.Chunk([]byte(change.Text), 255-len(historyTextPrefix)) {
		output.Fields = append(output.Fields, Field{Offset: len(output.Data), Type: historyTextPrefix + string(piece)})
	}
	output.Fields = output.Fields[:min(len(output.Fields), MaxFieldCount)]
}

// GetHistoryChange returns the argument of AddHistoryChange, or the zero value.
func GetHistoryChange(output Message) (change HistoryChange) {
	for _, field := range output.Fields {
		if piece, found := strings.CutPrefix(field.Type, historyTextPrefix); found && len(change.Text) < SavedHistorySizeLimit {
			change.Text += piece
		}
		change.IsReset = change.IsReset || field.Type == historyResetType
	}
	return change
}
