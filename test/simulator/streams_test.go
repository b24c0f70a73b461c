package simulator

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// endByte stands for the End flag in streams.
const endByte = 0

var streamKinds = [2]protocol.Kind{shell.KindData, shell.KindStderr}

// streams holds output by channel, in a form that is independent of how it was
// split. Stdout and stderr each have a copy of all other messages and of each
// End, which fixes their order relative to those.
type streams map[uint32][2][]byte

func (s streams) appendMessage(message protocol.Message) {
	channel := s[message.Channel]
	for index, kind := range streamKinds {
		switch {
		case message.Kind == protocol.KindNone:
		case !message.Has(protocol.Stream):
			channel[index] = append(append(channel[index], byte(message.Kind)), message.Data...)
		case message.Kind == kind:
			channel[index] = append(channel[index], message.Data...)
		}
		if message.Has(protocol.End) {
			channel[index] = append(channel[index], endByte)
		}
	}
	s[message.Channel] = channel
}

// isEquivalent reports whether a and b differ only in the random parts of file names.
func isEquivalent(a, b []byte) bool {
	isRandom := func(character byte) bool { return 'A' <= character && character <= 'Z' }
	return bytes.Equal(a, b) || slices.EqualFunc(a, b, func(x, y byte) bool { return x == y || isRandom(x) && isRandom(y) })
}

func hasEquivalentPrefix(text, prefix []byte) bool {
	return len(text) >= len(prefix) && isEquivalent(text[:len(prefix)], prefix)
}

func isEquivalentInput(a, b protocol.Message) bool {
	return a.Channel == b.Channel && a.Kind == b.Kind && isEquivalent(a.Data, b.Data) && isEquivalent([]byte(a.Command), []byte(b.Command))
}
