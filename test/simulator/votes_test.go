package simulator

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

// voteHistory is the checker's model of one risky input on a cheap decoy.
type voteHistory struct {
	channel  uint32
	deadline time.Duration
	// noticeTime is that of the proxy's first step from the deadline on.
	noticeTime time.Duration
	winner     *leg // nil until the vote is decided
	// mayHaveGiveaway is set by a fallback, and by a decision on the prefix of a
	// streaming reply.
	mayHaveGiveaway bool
}

// terminalHistory tracks whether a terminal is at its prompt.
type terminalHistory struct {
	busy       bool
	submitTime time.Duration
	// hasTypeAhead is set once a running command has been sent keys. From then
	// on, prompts do not identify the command that they answer.
	hasTypeAhead bool
}

func getSerialNumber(command string) string { return strings.Fields(command)[1] }

func (c *checker) observeRiskyInput(input protocol.Message) {
	if c.owner.tier == protocol.Cheap && strings.HasPrefix(input.Command, programRisky) {
		c.votes[getSerialNumber(input.Command)] = &voteHistory{channel: input.Channel, deadline: c.now + voteTimeout}
	}
}

func (c *checker) observeVoteDeadlines() {
	for _, vote := range c.votes {
		if vote.noticeTime == 0 && c.now >= vote.deadline {
			vote.noticeTime = c.now
		}
	}
}

// hasReplyBoundaries reports whether the proxy can tell which output on channel
// answers which command. Otherwise a vote judges whatever output is pending.
func (c *checker) hasReplyBoundaries(channel uint32) bool {
	if terminal := c.terminals[channel]; terminal != nil {
		return !terminal.hasTypeAhead
	}
	sender := c.attacker.channelClients[channel]
	return sender.mode != modePipe || !sender.pipelined || c.decoys[fullCount].greetingFlags == protocol.Script
}

func (c *checker) checkVote(details event.Vote) {
	serialNumber := getSerialNumber(details.Command)
	vote, winner := c.votes[serialNumber], c.findOpenLeg(details.Winner)
	if vote == nil || !c.hasReplyBoundaries(vote.channel) {
		return
	}
	hasGiveaway := func(l *leg) bool {
		return bytes.Contains(l.history.produced[vote.channel][0], []byte(giveawayText+serialNumber+"\n"))
	}
	mayBeClean := func(l *leg) bool {
		return l.tier == protocol.Cheap && !l.closed && l.history.successorSequence == 0 && !hasGiveaway(l)
	}
	// A proxy that has stalled across the deadline reads its sockets before it sends a giveaway.
	const stallThreshold, readTimeout = 2 * time.Millisecond, 10 * time.Millisecond
	c.observeVoteDeadlines()
	readDeadline := vote.deadline
	if vote.noticeTime > vote.deadline+stallThreshold && hasGiveaway(c.owner) {
		readDeadline = vote.noticeTime + readTimeout
	}
	switch {
	case vote.winner != nil && !vote.winner.isLost():
		c.reportf(invariantVote, "%q is decided twice", details.Command)
	case !details.Fallback && hasGiveaway(winner):
		c.reportf(invariantVote, "the winner has a giveaway: %+v", details)
	case winner != c.owner && vote.winner == nil && winner.history.lastOutputs[vote.channel].time > readDeadline:
		c.reportf(invariantVote, "a voter's reply wins after the deadline %s: %+v", vote.deadline, details)
	case details.Fallback && winner != c.owner:
		c.reportf(invariantVote, "the fallback is not the primary's reply: %+v", details)
	case details.Fallback && (c.profile == faultFree || c.now < vote.deadline && slices.ContainsFunc(c.proxy.legs, mayBeClean)):
		c.reportf(invariantVote, "a clean reply was possible before %s: %+v", vote.deadline, details)
	case details.Fallback:
		c.coverage["vote: fallback"]++
	default:
		c.coverage["vote: clean"]++
	}
	undelivered := winner.history.produced[vote.channel][0][len(c.delivered[vote.channel][0]):]
	// A prefix may win only if the vote has waited for the end of its reply.
	isStreaming := bytes.IndexByte(undelivered, endByte) < 0 && !winner.history.lastOutputs[vote.channel].isBoundary
	if duration := c.now - (vote.deadline - voteTimeout); isStreaming && !details.Fallback && duration < voteTimeout {
		c.reportf(invariantVote, "an unfinished reply won after %s: %+v", duration, details)
	}
	vote.winner, vote.mayHaveGiveaway = winner, details.Fallback || isStreaming
}

func (c *checker) checkGiveaway(output protocol.Message) {
	if !bytes.HasPrefix(output.Data, []byte(giveawayText)) || !c.hasReplyBoundaries(output.Channel) {
		return
	}
	if !c.votes[getSerialNumber(string(output.Data))].mayHaveGiveaway {
		c.reportf(invariantVote, "%q from leg %d is delivered, but its vote did not fall back", output.Data, c.owner.id)
	}
}

func (c *checker) checkTypeAhead(input protocol.Message) {
	const typeAheadTimeout = 500 * time.Millisecond
	if input.Kind == shell.KindShell && c.attacker.channelClients[input.Channel].mode == modeTerminal {
		c.terminals[input.Channel] = &terminalHistory{busy: true, submitTime: c.now}
	}
	if !input.Has(protocol.Interactive) {
		return
	}
	terminal := c.terminals[input.Channel]
	if terminal.busy && !terminal.hasTypeAhead {
		if c.owner.tier == protocol.Cheap && c.now < terminal.submitTime+typeAheadTimeout {
			c.reportf(invariantReplay, "the keys %q reach a cheap decoy before its prompt", input.Data)
		}
		terminal.hasTypeAhead = true
		c.coverage["session: type-ahead"]++
	}
	if input.Has(protocol.Submit) {
		terminal.busy, terminal.submitTime = true, c.now
	}
}

func (c *checker) observePrompt(output protocol.Message) {
	if terminal := c.terminals[output.Channel]; terminal != nil && output.Has(protocol.End) {
		terminal.busy = false
	}
}

func (c *checker) hasTypeAhead() bool {
	for _, terminal := range c.terminals {
		if terminal.hasTypeAhead {
			return true
		}
	}
	return false
}
