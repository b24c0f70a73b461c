package session

import (
	"slices"
	"testing"

	"decoysplice/internal/protocol"
)

func TestSplitLinesIsIndependentOfMessageBoundaries(t *testing.T) {
	const text = "one\ntwo\nthree"
	for pieceSize := 1; pieceSize <= len(text); pieceSize++ {
		var queue replyQueue
		for range 2 {
			for piece := range slices.Chunk([]byte(text), pieceSize) {
				queue.pushMessage(protocol.Message{Kind: protocol.FirstKind, Flags: protocol.Stream, Data: piece})
			}
			queue.pushMessage(protocol.EndMarker(0))
		}
		lines, rest, complete := queue.splitLines(lineCounts{protocol.FirstKind: 2})
		if !complete || string(joinData(lines)) != "one\ntwo\n" || string(joinData(rest.messages)) != "three"+text || rest.endCount != 2 {
			t.Errorf("pieces of %d bytes give %q and %q, complete %t", pieceSize, joinData(lines), joinData(rest.messages), complete)
		}
		if _, _, complete := queue.splitLines(lineCounts{protocol.FirstKind: 3}); complete {
			t.Errorf("pieces of %d bytes give a line that spans two exchanges", pieceSize)
		}
	}
}

func TestReplayedCommandWaitsForDeliveredLinesOfOpenExchange(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("create")
	h.sendOutput(0, "name\n", 0)
	h.expectEffects("send 0 create", "deliver name\n")
	h.submitCommand("use name")
	h.submitCommand("trigger")
	h.expectEffects("send 0 use name", "open 1 full")
	h.openLeg(1)
	h.expectEffects("send 1 create")
	h.sendOutput(1, "name\n", 0)
	h.expectEffects("send 1 use name", "commit decoy1 handoff", "send 1 trigger")
}

func TestReplayedCloseWaitsForDeliveredEOF(t *testing.T) {
	h := newHarness(t, Options{})
	eof := protocol.Message{Kind: protocol.FirstKind + 1}
	h.submitCommand("id")
	h.machine.HandleOutput(h.now, 0, eof)
	h.expectEffects("send 0 id", "deliver ")
	h.sendInput("", protocol.Continue)
	h.expectEffects("send 0 ")
	h.sendReply(0, "status")
	h.expectEffects("deliver status")
	h.submitCommand("trigger")
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.expectEffects("send 1 id")
	h.machine.HandleOutput(h.now, 1, eof)
	h.expectEffects("send 1 ")
	h.sendReply(1, "status")
	h.expectEffects("commit decoy1 handoff", "send 1 trigger")
}
