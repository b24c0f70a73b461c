package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

const (
	// voterCount is the number of decoys that a risky input should reach.
	voterCount = 3
	// deliveryMargin is how long before the deadline a decoy must have finished
	// for its reply to have reached the proxy beyond doubt. It applies to
	// violations only: a flag uses the exact deadline.
	deliveryMargin = 20 * time.Millisecond
)

// ballot is one cheap decoy's reply to a risky command.
type ballot struct {
	leg *leg
	// inputDelay and replyDelay count from the start of the vote.
	inputDelay time.Duration
	replyDelay time.Duration
	// isClean reports that the reply is complete, has no giveaway and comes from
	// a decoy that matches all that the client had seen.
	isClean bool
}

// listBallots returns the replies of the cheap decoys that received command by
// the vote's deadline, in the order in which they received it.
func (c *checker) listBallots(t *trace, command *command) []ballot {
	var ballots []ballot
	startTime := c.findVoteStart(t, command)
	for _, l := range t.legs {
		received, found := l.findVotedInput(command)
		if !found {
			continue
		}
		inputDelay := max(c.clocks.convertTime(t, l.host, command.SendTime, received.InputTime)-startTime, 0)
		if inputDelay > c.getVoteDeadline() {
			continue
		}
		ballots = append(ballots, ballot{
			leg:        l,
			inputDelay: inputDelay,
			replyDelay: inputDelay + max(received.ServiceTime, received.InjectedDelay),
			isClean:    received.ServiceTime > 0 && c.findGiveaway(t, command, received.Output) == "" && t.findDivergence(l, command.index) == "",
		})
	}
	slices.SortStableFunc(ballots, func(a, b ballot) int { return cmp.Compare(a.inputDelay, b.inputDelay) })
	return ballots
}

// findVotedInput returns a cheap leg's record of a risky command. For a script,
// it has the times of the last line, which is the risky one.
func (l *leg) findVotedInput(command *command) (received history.Command, found bool) {
	if l.Tier != workload.RoleCheap || command.index >= len(l.Commands) {
		return received, false
	}
	received = l.Commands[command.index]
	if line, isScript := l.LastLines[command.index]; isScript {
		received.InputTime, received.ServiceTime, received.InjectedDelay = line.InputTime, line.ServiceTime, 0
	}
	return received, command.step.Script == "" || l.comparison.isTranslation(command.Command, received.Text)
}

// findVoteStart returns when the client sent command, or when the first decoy
// reached the last line of a script.
func (c *checker) findVoteStart(t *trace, command *command) time.Duration {
	if command.step.Script == "" {
		return command.SendTime
	}
	startTime := t.getEndTime(command.Exchange)
	for _, l := range t.legs {
		if received, found := l.findVotedInput(command); found {
			startTime = min(startTime, c.clocks.convertTime(t, l.host, command.SendTime, received.InputTime))
		}
	}
	return startTime
}

// selectVoters returns the first ballots of up to voterCount distinct decoys.
func selectVoters(ballots []ballot) (voters []ballot) {
	for _, candidate := range ballots {
		if len(voters) < voterCount && !slices.ContainsFunc(voters, func(b ballot) bool { return b.leg.Decoy == candidate.leg.Decoy }) {
			voters = append(voters, candidate)
		}
	}
	return voters
}

// findCleanBallot returns a clean ballot whose reply was complete by deadline.
func findCleanBallot(ballots []ballot, deadline time.Duration) (ballot, bool) {
	index := slices.IndexFunc(ballots, func(b ballot) bool { return b.isClean && b.replyDelay <= deadline })
	if index < 0 {
		return ballot{}, false
	}
	return ballots[index], true
}

func (c *checker) getVoteDeadline() time.Duration {
	return time.Duration(c.workload.Rules.VoteDeadlineMS) * time.Millisecond
}

// findGiveaway returns the first giveaway in output, a reply to command. Text
// that the attacker supplied is not a giveaway.
func (c *checker) findGiveaway(t *trace, command *command, output string) string {
	for _, match := range c.giveaways.FindMatches(strings.ReplaceAll(output, "\r\n", "\n")) {
		if !t.hasSent(match, command.index) {
			return match
		}
	}
	return ""
}

// hasSent reports whether a command up to lastIndex contains text.
func (t *trace) hasSent(text string, lastIndex int) bool {
	return slices.ContainsFunc(t.commands[:lastIndex+1], func(sent *command) bool { return strings.Contains(sent.Command, text) })
}

// checkVotes checks that the rules chose the reply to each risky command.
// checkOwnership has shown that it is exactly one decoy's reply.
func (c *checker) checkVotes(t *trace) {
	for _, command := range t.commands {
		if !command.step.Risky || command.owner == nil || command.owner.Tier != workload.RoleCheap {
			continue
		}
		c.report.Checked.VoteCount++
		c.checkVote(t, command)
	}
}

// hasFaultBeforeReply reports whether the session may have lost its links to the
// voters, which a journal does not show.
func (c *checker) hasFaultBeforeReply(t *trace, command *command) bool {
	return t.firstFault != nil && c.isDuring(t.firstFault, t.OpenTime, t.getEndTime(command.Exchange))
}

// hasLegFaultBeforeReply reports whether l had a fault between startTime and the reply to command.
func (c *checker) hasLegFaultBeforeReply(t *trace, l *leg, command *command, startTime time.Duration) bool {
	return c.findFault(func(fault *FaultReport) bool {
		return c.isLegInFault(t, l, fault) && c.isDuring(fault, startTime, t.getEndTime(command.Exchange))
	}) != nil
}

// compareReadTimes returns what vote says about the clean ballots that were complete by deadline.
func compareReadTimes(vote history.VoteRecord, ballots []ballot, deadline time.Duration) (areAllReadLate, isAnyReadInTime bool) {
	areAllReadLate = true
	for _, b := range ballots {
		if isReadInTime, isListed := vote.IsReadInTime[b.leg.Decoy]; b.isClean && b.replyDelay <= deadline {
			areAllReadLate, isAnyReadInTime = areAllReadLate && isListed && !isReadInTime, isAnyReadInTime || isReadInTime
		}
	}
	return areAllReadLate, isAnyReadInTime
}

func (c *checker) checkVote(t *trace, command *command) {
	// The reply of a decoy with a fault during the vote may never have reached the proxy.
	ballots := slices.DeleteFunc(c.listBallots(t, command), func(b ballot) bool { return c.hasLegFaultBeforeReply(t, b.leg, command, command.SendTime) })
	deadline := c.getVoteDeadline()
	hasGiveaway := c.findGiveaway(t, command, command.Output) != ""
	delivered, _ := command.owner.findVotedInput(command)
	isLate := delivered.ServiceTime > deadline+deliveryMargin
	// A proxy that did not wait for the deadline cannot blame a slow delivery.
	waitTime := t.getEndTime(command.Exchange) - c.findVoteStart(t, command)
	if command.step.Script != "" {
		waitTime += deliveryMargin // The proxy began the vote before a decoy had the line.
	}
	hasWaited := waitTime >= deadline
	if hasWaited {
		deadline -= deliveryMargin
	}
	clean, hasClean := findCleanBallot(ballots, deadline)
	missedClean := (hasGiveaway || isLate) && hasClean
	_, hasUnfaultedClean := findCleanBallot(slices.DeleteFunc(slices.Clone(ballots), func(b ballot) bool { return c.hasLegFaultBeforeReply(t, b.leg, command, t.OpenTime) }), deadline)
	isNearStep := func(b ballot) bool { return c.clocks.isNearStep(b.leg.host, command.SendTime) }
	mayBeDelayed := hasWaited && (c.isCongested(t, command) || slices.ContainsFunc(ballots, isNearStep))
	areAllReadLate, isAnyReadInTime := compareReadTimes(t.log.findVote(command.Exchange), ballots, deadline)
	switch isPrimary := command.owner == command.primary; {
	case !isPrimary && hasGiveaway:
		c.addViolation(t, PromiseVote, "the fallback was not the primary's reply", "%.80q: decoy %s answered", command.Command, command.owner.Decoy)
	case !missedClean && (isPrimary || !isLate):
	case mayBeDelayed && isPrimary && areAllReadLate:
		c.report.Checked.LateReadVoteCount++
	case mayBeDelayed && !isAnyReadInTime,
		!isAnyReadInTime && (isPrimary || !isLate) && (c.hasFaultBeforeReply(t, command) || !hasUnfaultedClean):
		c.report.Checked.UndecidedVoteCount++
		c.report.InvalidReasons.addFinding(t, "a vote is unproven, because nothing shows when its replies reached the proxy",
			fmt.Sprintf("%.80q: decoy %s answered after %s", command.Command, command.owner.Decoy, command.Latency))
	case hasGiveaway:
		c.addViolation(t, PromiseVote, "a giveaway was returned although a clean reply existed", "%.80q: decoy %s was clean after %s", command.Command, clean.leg.Decoy, clean.replyDelay)
	case isPrimary:
		c.addViolation(t, PromiseVote, "a late reply was returned although a clean reply existed", "%.80q: decoy %s was clean after %s", command.Command, clean.leg.Decoy, clean.replyDelay)
	default:
		c.addViolation(t, PromiseVote, "the reply after the deadline was not the primary's", "%.80q: decoy %s answered", command.Command, command.owner.Decoy)
	}
}
