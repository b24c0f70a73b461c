package session

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/proxy/transcript"
)

// typedComparisonLimit is the reply size above which a follower must match
// byte for byte, so that the reply need not be buffered whole.
const typedComparisonLimit = 1 << 20

var errFollowerEnded = errors.New("the decoy closed the connection during replay")

// replayState is a follower's position in the transcript.
type replayState struct {
	offset int64
	// awaited is the channel whose expected output must be verified before the
	// next entry is read. This keeps the replay in lockstep.
	awaited *channel
	// debt is the part of the session's replay debt that lies before offset.
	debt          time.Duration
	progressTime  time.Duration
	verifiedCount int
	transfer      transferState
}

func (m *Machine) replayFollowers() {
	for _, l := range m.legs {
		if m.isFollower(l) && l.isOpen() && !m.isReserved(l) {
			m.replayTranscript(l)
		}
	}
}

// replayTranscript moves follower l through the transcript until it has to wait.
func (m *Machine) replayTranscript(l *leg) {
	for l.unsentSize < sendWindow {
		if divergence := m.verifyReplies(l); divergence != nil {
			m.dropDivergedFollower(l, divergence)
			return
		}
		if l.replay.offset == m.options.Transcript.Size() || l.replay.awaited != nil && !l.replay.transfer.isActive {
			break
		}
		entry, nextOffset, err := m.options.Transcript.Read(l.replay.offset)
		if err != nil {
			m.failLeg(l, err)
			return
		}
		if l.replay.awaited != nil && !l.replay.canPipeline(entry) || !m.replayEntry(l, entry) {
			break
		}
		l.replay.offset, l.replay.debt, l.replay.progressTime = nextOffset, entry.Debt, m.now
	}
	if l.ended && (l.getQueuedSize() == 0 || l.replay.awaited != nil) {
		m.failLeg(l, errFollowerEnded)
	}
}

// replayEntry applies entry to follower l, unless it is too early for it.
func (m *Machine) replayEntry(l *leg, entry transcript.Entry) bool {
	message := entry.Message
	if entry.Direction == protocol.Output {
		c := l.getChannel(message.Channel)
		c.expected.pushMessage(message)
		c.expectedTime = entry.Time
		c.hasNewText = c.hasNewText || len(message.Data) > 0 && !message.Has(protocol.Opaque)
		if message.Has(protocol.End) || c.expected.size > typedComparisonLimit {
			l.replay.awaited = c
		}
		return true
	}
	if message.Has(protocol.Submit) && !m.learnIdentifiers(l, message) {
		return false
	}
	// OpenSSH closes a channel in response to its EOF. Sent before the follower's
	// EOF, that input would kill the program and lose its output.
	if message.Has(protocol.Continue) && len(message.Data) == 0 && !l.ended && l.getChannel(message.Channel).isAwaitingControlOutput() {
		return false
	}
	if isFileAccess(message) && m.isBatchOpen(l) {
		return false
	}
	l.replay.transfer.isActive = isFileAccess(message)
	m.startProbe(l, message, entry.Isolated && l.replay.awaited == nil)
	m.sendToLeg(l, message)
	return true
}

// verifyReplies verifies the awaited replies that have arrived.
func (m *Machine) verifyReplies(l *leg) *verify.Divergence {
	for l.replay.awaited != nil {
		verified, divergence := m.verifyAwaited(l)
		if !verified {
			return divergence
		}
		if l.replay.awaited.expected.endCount == 0 {
			l.replay.awaited = nil
		}
	}
	return nil
}

// verifyAwaited compares the awaited channel once it has enough output.
func (m *Machine) verifyAwaited(l *leg) (bool, *verify.Divergence) {
	c := l.replay.awaited
	switch {
	case c.expected.endCount > 0 && c.actual.endCount > 0:
		divergence := m.compareReply(l, c)
		if divergence == nil {
			l.replay.verifiedCount++
		}
		return divergence == nil, divergence
	case c.expected.endCount == 0 && c.trimExpected():
		return true, nil
	case c.actual.endCount > 0 || c.actual.size >= followerQueueLimit:
		return false, &verify.Divergence{Diff: fmt.Sprintf("replies longer than %d bytes differ", typedComparisonLimit)}
	default:
		return false, nil
	}
}

// trimExpected discards the expected output if the actual output starts with it.
func (c *channel) trimExpected() bool {
	if !c.actual.trimPrefix(&c.expected) {
		return false
	}
	c.dropExpected()
	return true
}

func (c *channel) dropExpected() {
	c.expected.dropMessages(len(c.expected.getFirstReply()))
	c.hasNewText = c.hasNewText && !c.expected.isEmpty()
}

// getCommand returns the commands that the expected output answers, one per line.
func (c *channel) getCommand() string {
	var commands []string
	for _, message := range c.expected.getFirstReply() {
		if message.Command != "" {
			commands = append(commands, message.Command)
		}
	}
	return strings.Join(slices.Compact(commands), "\n")
}

// compareReply verifies the oldest reply on c, and discards it if it matches.
func (m *Machine) compareReply(l *leg, c *channel) *verify.Divergence {
	actual := c.actual.getFirstReply()
	divergence := m.compareMessages(l, c, c.expected.getFirstReply(), actual)
	if divergence == nil {
		c.actual.dropMessages(len(actual))
		c.dropExpected()
	}
	return divergence
}

func (m *Machine) compareMessages(l *leg, c *channel, expected, actual []protocol.Message) *verify.Divergence {
	return l.verifier.Compare(verify.Exchange{Command: c.getCommand(), Expected: expected, Actual: actual, Lag: m.now - c.expectedTime})
}

// isCaughtUp reports whether follower l has been sent every input.
func (m *Machine) isCaughtUp(l *leg) bool {
	return l.isOpen() && l.replay.awaited == nil && l.replay.offset == m.options.Transcript.Size()
}

// synchronizeFollower reports whether follower l satisfies the invariant. If so, its
// queued output is exactly what the attacker has not been sent.
func (m *Machine) synchronizeFollower(l *leg) bool {
	if !m.isCaughtUp(l) {
		return false
	}
	for _, c := range l.channels {
		if !m.verifyPartialReply(l, c) {
			return false
		}
	}
	return true
}

func (m *Machine) dropDivergedFollower(l *leg, divergence *verify.Divergence) {
	c := l.replay.awaited
	details := event.Divergence{Decoy: l.decoy, Command: c.getCommand(), Diff: strings.TrimPrefix(divergence.Reason+"\n"+divergence.Diff, "\n")}
	m.effects.Record(details)
	m.closeLeg(l)
	if l.tier != m.tier {
		m.handoff.divergedDecoys = append(m.handoff.divergedDecoys, l.decoy)
		m.handoff.lastDivergence = details
	} else if _, rule := m.policy.JudgeReply(c.actual.getFirstReply()); rule == "" {
		// A giveaway is a fault of one decoy. Any other difference is likely
		// to recur on the next one.
		m.failover.divergenceCount++
	} else if m.primary == nil {
		m.failover.retry.recordFailure(m.now)
	}
}
