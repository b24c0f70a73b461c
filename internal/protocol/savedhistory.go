package protocol

import "strings"

const savedHistoryPrefix, guessedCommandPrefix = "history=", "guessed_command="

// SavedHistorySizeLimit bounds the argument of SetSavedHistory.
const SavedHistorySizeLimit = 4 << 10

// TrimHistory returns the last lines of history that fit in SavedHistorySizeLimit.
func TrimHistory(history string) string {
	for len(history) > SavedHistorySizeLimit {
		_, history, _ = strings.Cut(history, "\n")
	}
	return strings.Clone(history)
}

// SetSavedHistory adds to the first prompt of an emulator's terminal the lines that it can recall from .bash_history.
func SetSavedHistory(prompt *Message, history string) {
	appendFieldText(prompt, savedHistoryPrefix, history)
}

// GetSavedHistory returns the argument of SetSavedHistory, or an empty string.
func GetSavedHistory(prompt Message) string {
	return joinFieldText(savedHistoryPrefix, SavedHistorySizeLimit, prompt)
}

// MarkGuessedCommand reports that the shell may run another line than the Command
// of input, and that an event.Command will have the line that it has run.
func MarkGuessedCommand(input *Message) { appendFieldText(input, guessedCommandPrefix, "1") }

// HasGuessedCommand reports whether input was passed to MarkGuessedCommand.
func HasGuessedCommand(input Message) bool {
	return joinFieldText(guessedCommandPrefix, MaxDataSize, input) != ""
}
