package session

import (
	"slices"

	"decoysplice/internal/protocol"
)

// A third-party cheap decoy may keep a write after the end of its connection. A second replay there would repeat
// the write, and verification cannot show that if its reply is constant. So only one leg ever writes on each.

// writtenDecoys has the third-party cheap decoys that the session has sent a write.
type writtenDecoys struct {
	names []string
	// isIncomplete is set if a former proxy may have replayed a write after its last checkpoint.
	isIncomplete bool
}

// observeSentInput is given each input that l is sent.
func (w *writtenDecoys) observeSentInput(l *leg, input protocol.Message) {
	if l.tier == protocol.Cheap && !l.hasSentWrite && !input.IsStateMessage() && l.pool.IsExternal(l.decoy) && !l.semantics.IsReadOnly(input) {
		l.hasSentWrite, w.names = true, append(w.names, l.decoy)
	}
}

// hasOtherWriter reports whether another leg has written on the decoy of l, which was opened before that.
func (w *writtenDecoys) hasOtherWriter(l *leg) bool {
	return !l.hasSentWrite && slices.Contains(w.names, l.decoy)
}
