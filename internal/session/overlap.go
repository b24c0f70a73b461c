package session

import (
	"path"
	"strings"

	"decoysplice/internal/protocol"
)

// anyPath stands for the files of a write that are not known.
const anyPath = "*"

// writeOrder finds writes whose order a replay cannot know: those of two channels
// that may use the same file, in exchanges that overlap.
type writeOrder map[uint32]*channelWrites

type channelWrites struct {
	openCount int
	isWriting bool
	// Relative paths have no known directory, so files are compared by name. ancestors includes names.
	names, ancestors map[string]bool
	conflicts        map[uint32]bool
}

// trackExchanges is given each entry of the transcript.
func (o writeOrder) trackExchanges(direction protocol.Direction, message protocol.Message) {
	c := o[message.Channel]
	if c == nil {
		c = &channelWrites{names: map[string]bool{}, ancestors: map[string]bool{}, conflicts: map[uint32]bool{}}
		o[message.Channel] = c
	}
	c.openCount = countOpenExchanges(c.openCount, direction, message)
	c.isWriting = c.isWriting && c.openCount > 0
}

// addWrite reports whether a write that uses paths is ordered after all that it may conflict with.
func (o writeOrder) addWrite(number uint32, paths []string) (isOrdered bool) {
	c := o[number]
	c.isWriting = true
	for _, filePath := range paths {
		name := path.Base(filePath)
		if strings.Trim(name, "./~") == "" {
			name = anyPath
		}
		for ancestor := range strings.SplitSeq(filePath, "/") {
			c.names[name], c.ancestors[ancestor] = true, true
			o.recordConflicts(number, name, ancestor)
		}
	}
	for other := range c.conflicts {
		if o[other] == nil {
			delete(c.conflicts, other)
		} else if o[other].isWriting {
			return false
		}
	}
	return true
}

func (o writeOrder) recordConflicts(number uint32, name, ancestor string) {
	for otherNumber, other := range o {
		if otherNumber != number && len(other.names) > 0 && (name == anyPath || other.names[anyPath] || other.ancestors[name] || other.names[ancestor]) {
			o[number].conflicts[otherNumber], other.conflicts[number] = true, true
		}
	}
}
