package protocol

import (
	"strings"
	"time"
)

// originalTimePrefix starts the Type of an empty Field. Inputs have no other fields,
// so a decoy that does not know this one ignores it.
const originalTimePrefix = "original_time="

// SetOriginalTime marks a replayed input with when it first ran, from Binding.StartTime.
func SetOriginalTime(input *Message, originalTime time.Duration) {
	input.Fields = []Field{{Type: originalTimePrefix + originalTime.String()}}
}

// GetOriginalTime returns the argument of SetOriginalTime.
func GetOriginalTime(input Message) (originalTime time.Duration, found bool) {
	if len(input.Fields) != 1 {
		return 0, false
	}
	text, found := strings.CutPrefix(input.Fields[0].Type, originalTimePrefix)
	originalTime, err := time.ParseDuration(text)
	return originalTime, found && err == nil
}
