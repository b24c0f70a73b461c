package protocol

import (
	"slices"
	"strings"
	"time"
)

// bash saves its history after a disconnect too, when no output can follow. The shell
// emulator therefore reports each change with the end of a reply, in empty Fields.

const historyTextPrefix, historyResetType = "history=", "history_reset"

// SavedHistorySizeLimit bounds the total History of an EarlierLogins.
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

// GetHistory joins the histories of user's logins.
func (l *EarlierLogins) GetHistory(user string) (history SavedHistory) {
	for _, login := range l.List() {
		if login.User == user && login.History != "" {
			history = SavedHistory{TrimHistory(history.Content+login.History, SavedHistorySizeLimit), time.UnixMilli(login.EndTime)}
		}
	}
	return history
}

// moveHistory merges the History of entries[index] into an adjacent login of its user.
func moveHistory(entries []EarlierLogin, index int) {
	source := entries[index]
	for later := index + 1; later < len(entries); later++ {
		if entries[later].User == source.User && entries[later].History != "" {
			entries[later].History = source.History + entries[later].History
			return
		}
	}
	for earlier := index - 1; earlier >= 0; earlier-- {
		if entries[earlier].User == source.User {
			entries[earlier].History += source.History
			return
		}
	}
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
