package session

import "testing"

func TestKnownIssueOfAGiveawayThatSpansTwoOutputs(t *testing.T) {
	whole := newHarness(t, Options{})
	whole.submitCommand("id")
	whole.expectEffects("send 0 id")
	whole.sendReply(0, "honeypot")
	whole.expectEffects("open 1 full")

	split := newHarness(t, Options{})
	split.submitCommand("id")
	split.expectEffects("send 0 id")
	split.sendOutput(0, "honey", 0)
	split.sendReply(0, "pot")
	split.expectEffects("deliver honey", "deliver pot") // A fix gives the effects of whole.
}
