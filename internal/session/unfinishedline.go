package session

import (
	"bytes"
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

// The outputs of a third-party decoy end wherever its socket was read. A giveaway could therefore
// span two of them, and a handoff is only possible while the attacker has none of it.

const (
	// lineTimeout is how long output waits for the rest of its last line, and lineLookahead how much of that is inspected with it.
	lineTimeout   = 30 * time.Millisecond
	lineLookahead = 256
)

// completeLine returns the next output of c, extended by the rest of its last line as far as that has arrived.
// The output is delivered no earlier than releaseTime.
func (dl *deliverer) completeLine(x *exchange, c *channel) (extended protocol.Message, releaseTime time.Duration) {
	extended = c.actual.messages[0]
	if !extended.Has(protocol.Stream) || x.isEcho(extended) || x.interactive && !x.submitted || dl.pinCause != "" || !dl.pool.IsExternal(dl.primary.decoy) {
		return extended, 0
	}
	sizeLimit, last := len(extended.Data)+lineLookahead, extended
	for _, next := range c.actual.messages[1:] {
		if endsLine(last) || len(extended.Data) >= sizeLimit || next.Kind != extended.Kind {
			return extended, 0
		}
		extended.Data, last = append(slices.Clip(extended.Data), next.Data[:min(len(next.Data), sizeLimit-len(extended.Data))]...), next
		if bytes.IndexByte(next.Data, '\n') >= 0 {
			return extended, 0
		}
	}
	if endsLine(last) || len(extended.Data) >= sizeLimit {
		return extended, 0
	}
	if x.lineDeadline == 0 {
		x.lineDeadline = dl.now + lineTimeout
	}
	return extended, x.lineDeadline
}

// endsLine is also true of most binary data, such as the acknowledgements of scp.
func endsLine(output protocol.Message) bool {
	return output.Has(protocol.End) || len(output.Data) == 0 || output.Data[len(output.Data)-1] < ' ' && !bytes.HasSuffix(output.Data, []byte("\t"))
}
