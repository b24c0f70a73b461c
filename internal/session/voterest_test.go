package session

import (
	"slices"
	"testing"

	"decoysplice/internal/protocol"
)

func TestLoginMessageDoesNotEndARiskyCommand(t *testing.T) {
	h := startTestScript(t, "risky", "fi")
	h.overloaded = true // so that the voters get no competitors
	h.sendOutput(0, "motd\n", 0)
	h.sendBoundary(0)
	h.expectEffects("deliver motd\n", "deliver ", "send 0 fi\n")
	h.sendOutput(0, "giveaway\n", 0)
	h.sendBoundary(0)
	h.expectEffects()
}

func TestRiskyCommandThatEOFCompletesIsVotedOn(t *testing.T) {
	h := startTestScript(t, "risky")
	h.overloaded = true
	h.sendBoundary(0)
	h.sendInput("", protocol.Continue|protocol.Script)
	h.expectEffects("deliver ", "send 0 ")
	h.sendReply(0, "giveaway\n")
	h.expectEffects()
}

func TestFlushedPrefixIsNotDelayedAndTheRestIsVotedOn(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.sendInput("flush", protocol.Continue|protocol.Flush)
	h.expectEffects("send 0 flush", "send 1 flush", "send 2 flush")
	for id := range LegID(3) {
		h.sendOutput(id, "prefix", 0)
	}
	h.expectEffects("deliver prefix")
	h.sendInput("execute", protocol.Continue)
	h.expectEffects("send 0 execute", "send 1 execute", "send 2 execute")
	h.sendReply(0, "giveaway")
	h.expectEffects()
	h.sendReply(2, "clean")
	h.expectEffects("commit decoy2 vote", "deliver clean")
	h.machine.HandleCommitDurable(1)
	h.expectEffects("close 0", "open 3 cheap")
}

func TestLinesOfARiskyHereDocumentAreBatched(t *testing.T) {
	h := startTestScript(t, append([]string{"risky"}, slices.Repeat([]string{"data"}, batchThreshold+1)...)...)
	h.overloaded = true
	h.sendBoundary(0)
	h.expectEffects(append([]string{"deliver "}, slices.Repeat([]string{"send 0 data\n"}, batchThreshold+1)...)...)
	h.sendOutput(0, "giveaway\n", 0)
	h.sendBoundary(0)
	h.expectEffects()
}

func TestContentsOfARiskyDownloadAreVotedOn(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.overloaded = true
	h.sendReply(0, "handle")
	h.expectEffects("deliver handle")
	h.sendInput("read", protocol.Opaque)
	h.expectEffects("send 0 read")
	h.sendOutput(0, "giveaway", protocol.Opaque|protocol.End)
	h.expectEffects()
}
