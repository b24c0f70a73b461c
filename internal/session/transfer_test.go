package session

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

// writeBlock has primary 0 answer a file write of half a batch, with reply letter.
func (h *harness) writeBlock(letter string, followerLetters ...string) {
	h.t.Helper()
	input := protocol.Message{Kind: protocol.FirstKind, Flags: protocol.Opaque, Data: []byte(strings.Repeat(letter, 128<<10))}
	h.machine.HandleInput(input)
	expected := []string{"send 0 " + strings.Repeat(letter, 20)}
	for _, sent := range followerLetters {
		expected = append(expected, "send 1 "+strings.Repeat(sent, 20))
	}
	h.expectEffects(expected...)
	h.machine.HandleSent(0, input.Size())
	h.machine.HandleSent(1, len(followerLetters)*input.Size())
	h.sendReply(0, letter)
	h.expectEffects("deliver " + letter)
}

// beginTestUpload returns a session whose follower 1 was sent the writes a and b
// at once and has answered neither. The write c is held back.
func beginTestUpload(t *testing.T) *harness {
	t.Helper()
	h := newReservingHarness(t)
	h.machine.options.FollowerDebt = time.Nanosecond
	h.writeBlock("a")
	h.writeBlock("b", "a", "b")
	h.writeBlock("c")
	return h
}

func TestHandoffVerifiesEveryPipelinedWrite(t *testing.T) {
	h := beginTestUpload(t)
	h.submitCommand("trigger")
	h.expectEffects("claim 1", "send 1 "+strings.Repeat("c", 20))
	h.acknowledgeClaim(1)
	for _, letter := range []string{"a", "b", "c"} {
		h.expectEffects()
		h.sendReply(1, letter)
	}
	h.expectEffects("commit decoy1 handoff", "send 1 trigger")
}

func TestDivergenceOfPipelinedWriteDropsFollower(t *testing.T) {
	h := beginTestUpload(t)
	h.sendReply(1, "a")
	h.sendReply(1, "disk full")
	h.expectEffects("close 1", "open 2 full")
}

func TestCommandWaitsForPipelinedWrites(t *testing.T) {
	h := beginTestUpload(t)
	h.submitCommand("sum")
	h.expectEffects("send 0 sum", "send 1 "+strings.Repeat("c", 20))
	h.sendReply(0, "3")
	h.expectEffects("deliver 3")
	for _, letter := range []string{"a", "b", "c"} {
		h.expectEffects()
		h.sendReply(1, letter)
	}
	h.expectEffects("send 1 sum")
}
