package checker

import (
	"cmp"
	"fmt"
	"slices"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// The values of history.OwnerRecord.Cause that the checker tells apart.
const (
	causeHandoff  = "handoff"
	causeVote     = "vote"
	causeFailover = "failover"
)

// checkOwnership checks the promises of a coherent stream and an atomic,
// verified handoff. The log claims which decoy owned the session at each reply.
// The journals must confirm the claim: that decoy received exactly the client's
// commands, replayed the earlier replies correctly, and produced this one.
func (c *checker) checkOwnership(t *trace) {
	var owner *leg
	promotedCount := 0
	// promoteUntil applies the next owner records at command index position.
	promoteUntil := func(ownerCount, position int) (primary *leg, ok bool) {
		for primary = owner; promotedCount < ownerCount; promotedCount++ {
			if owner = c.checkPromotion(t, promotedCount, position); owner == nil {
				return nil, false
			}
			if t.log.owners[promotedCount].record.Cause != causeVote {
				primary = owner
			}
		}
		return primary, true
	}
	answeredCount := 0
	for _, command := range t.commands {
		if !command.IsAnswered() {
			c.checkIncompleteReply(t, command, max(promotedCount-1, 0))
			break
		}
		primary, ok := promoteUntil(t.log.countOwnersAt(command.Exchange), command.index)
		switch {
		case !ok:
			return
		case owner != nil && owner.isTruncatedAt(command.index) && c.isDuring(owner.truncation, command.SendTime, neverDurable):
			c.report.Checked.UnjournaledReplyCount++
		case c.checkReply(t, command, owner):
			command.primary, command.owner = primary, owner
		default:
			return
		}
		answeredCount++
	}
	if answeredCount > 0 {
		promoteUntil(len(t.log.owners), answeredCount)
	}
}

// checkPromotion checks owner record ownerIndex, which takes effect at command
// index position, and returns its leg. It returns nil after a violation.
func (c *checker) checkPromotion(t *trace, ownerIndex, position int) *leg {
	record := t.log.owners[ownerIndex].record
	promoted := t.findLeg(record)
	expectedEpoch := t.log.getFirstEpoch() + ownerIndex
	// A reattachment names the same leg again.
	isHandoff := record.Tier == workload.RoleFull && expectedEpoch > 0 && promoted != t.findPreviousOwner(ownerIndex)
	promise := PromiseStream
	if isHandoff {
		promise = PromiseHandoff
		c.report.Checked.HandoffCount++
	}
	reject := func(cause, detail string) *leg {
		c.addViolation(t, promise, cause, "decoy %s, epoch %d: %s", record.Decoy, record.Epoch, detail)
		if isHandoff {
			c.report.FalseHandoffCount++
		}
		return nil
	}
	switch {
	case int(record.Epoch) != expectedEpoch:
		return reject("epochs are not consecutive", fmt.Sprintf("expected epoch %d", expectedEpoch))
	case promoted == nil || promoted.Tier != record.Tier:
		return reject("the log names a decoy that did not serve the session", "no journal entry in tier "+record.Tier)
	case isHandoff && t.session.script.Handoff == workload.HandoffForbidden:
		return reject("a session whose replay cannot match was handed off", "the script has handoff: forbidden")
	}
	if difference := cmp.Or(t.findDivergence(promoted, position), t.findMissingUpload(promoted, ownerIndex)); difference != "" {
		return reject("a decoy was promoted without a matching replay", difference)
	}
	if expectedEpoch > 0 && position < len(t.commands) && t.commands[position].IsAnswered() {
		c.checkCommitTime(t, ownerIndex, t.commands[position])
	}
	return promoted
}

// checkCommitTime checks that owner record ownerIndex was durable before its
// decoy's part of the reply to first.
func (c *checker) checkCommitTime(t *trace, ownerIndex int, first *command) {
	commit := t.log.owners[ownerIndex]
	replyTime := first.SendTime + first.FirstByteLatency
	first.isSplit = first.isSplit || t.isPromotedInsideReply(ownerIndex, first)
	// In a pty, the old primary may have echoed the line.
	if first.isSplit || first.step.Shell != "" {
		replyTime = first.SendTime + first.Latency
	}
	switch {
	case c.findDurableTime(t, first.SendTime, commit.copies) <= replyTime:
	case c.isCopyUnproven(t, first.SendTime, replyTime, commit.copies):
		c.addUnprovenCopy(t, commit.sequence)
	default:
		c.addViolation(t, PromiseHandoff, "a decoy answered before its commit was on two machines", "decoy %s, epoch %d", commit.record.Decoy, commit.record.Epoch)
	}
}

// isPromotedInsideReply reports whether the decoy before owner record ownerIndex
// may have supplied the start of the reply to command. Only a failover and the
// lines of a script allow that.
func (t *trace) isPromotedInsideReply(ownerIndex int, command *command) bool {
	record := t.log.owners[ownerIndex].record
	previous := t.findPreviousOwner(ownerIndex)
	if previous == nil || record.Cause != causeFailover && command.step.Script == "" && previous != t.findLeg(record) {
		return false
	}
	return previous.isTruncatedAt(command.index) ||
		command.index < len(previous.Commands) && countCommonPrefix(previous.Commands[command.index].Output, command.Output) > 0
}

// findPreviousOwner returns the leg of the record before owner record ownerIndex, or nil.
func (t *trace) findPreviousOwner(ownerIndex int) *leg {
	if ownerIndex == 0 {
		return nil
	}
	return t.findLeg(t.log.owners[ownerIndex-1].record)
}

// findLeg returns the leg that owner names, or nil.
func (t *trace) findLeg(owner history.OwnerRecord) *leg {
	for _, l := range t.legs {
		if l.Number == owner.LegNumber && l.Decoy == owner.Decoy {
			return l
		}
	}
	return nil
}

// isTruncatedAt reports whether a fault may have destroyed the entry of command index.
func (l *leg) isTruncatedAt(index int) bool { return l.truncation != nil && index >= len(l.Commands) }

// findDivergence describes the first difference between the client's first
// commandCount commands and l's, or returns "" if there is none.
func (t *trace) findDivergence(l *leg, commandCount int) string {
	for state := &l.comparison; state.matchedCount < commandCount; state.matchedCount++ {
		index := state.matchedCount
		sent := t.commands[index]
		switch {
		case l.isTruncatedAt(index):
			return ""
		case !l.hasAnswered(index):
			return fmt.Sprintf("it never answered command %d, %.80q", index+1, sent.Command)
		case t.matchRefusal(l, index):
		case !state.isTranslation(sent.Command, l.Commands[index].Text):
			return fmt.Sprintf("command %d is %.80q, but it received %.80q", index+1, sent.Command, l.Commands[index].Text)
		case !state.matchReplay(t.commands[:index+1], l.Commands[index].Output):
			return describeDifference(sent, l.Commands[index].Output)
		case l.compareExitStatus(sent) != "":
			return l.compareExitStatus(sent)
		case l.compareColumns(sent) != "":
			return l.compareColumns(sent)
		}
	}
	return ""
}

// findMissingUpload describes an upload that l lacks although it ended while
// owner record ownerIndex or an earlier one applied, or returns "".
func (t *trace) findMissingUpload(l *leg, ownerIndex int) string {
	uploads, commandCount := l.Uploads, 0
	for _, exchange := range t.Exchanges {
		if exchange.Command != "" {
			commandCount++
		}
		if exchange.PayloadSize == 0 || t.log.countOwnersAt(&exchange) > ownerIndex+1 || l.isTruncatedAt(commandCount) {
			continue
		}
		index := slices.IndexFunc(uploads, func(upload history.Upload) bool {
			return upload.Size >= exchange.PayloadSize && (upload.Checksum == 0 || upload.Checksum == exchange.PayloadChecksum) // A journal may lack it.
		})
		if index < 0 {
			return fmt.Sprintf("it never received an upload of %d bytes with the checksum %08x", exchange.PayloadSize, exchange.PayloadChecksum)
		}
		uploads = uploads[index+1:]
	}
	return ""
}

// checkReply reports whether owner received command and produced its reply.
func (c *checker) checkReply(t *trace, command *command, owner *leg) bool {
	c.report.Checked.ReplyCount++
	switch {
	case owner == nil:
		c.addViolation(t, PromiseStream, "the log names no decoy for a reply", "command %.80q", command.Command)
	case !owner.hasAnswered(command.index):
		c.addViolation(t, PromiseStream, "a reply did not come from the owning decoy", "decoy %s never answered %.80q", owner.Decoy, command.Command)
	case !owner.comparison.isTranslation(command.Command, owner.Commands[command.index].Text):
		c.addViolation(t, PromiseStream, "the owning decoy received other commands than the client sent", "sent %.80q, decoy %s received %.80q",
			command.Command, owner.Decoy, owner.Commands[command.index].Text)
	case !t.matchReply(command, owner):
		c.addViolation(t, PromiseStream, "a reply differs from the owning decoy's", "decoy %s: %s", owner.Decoy, describeDifference(command, owner.Commands[command.index].Output))
	case owner.compareExitStatus(command) != "":
		c.addViolation(t, PromiseStream, "an exit status differs from the owning decoy's", "decoy %s: %s", owner.Decoy, owner.compareExitStatus(command))
	case owner.compareColumns(command) != "":
		c.addViolation(t, PromiseStream, "a result's columns differ from the owning decoy's", "decoy %s: %s", owner.Decoy, owner.compareColumns(command))
	default:
		owner.comparison.matchedCount = max(owner.comparison.matchedCount, command.index+1)
		return true
	}
	return false
}

// compareExitStatus describes how the exit status of sent differs on l, or returns "".
// A line in a terminal has none.
func (l *leg) compareExitStatus(sent *command) string {
	if actual := l.Commands[sent.index].ExitStatus; actual != "" && sent.step.Shell == "" && actual != sent.ExitStatus {
		return fmt.Sprintf("for %.80q the client saw the exit status %q and the decoy sent %q", sent.Command, sent.ExitStatus, actual)
	}
	return ""
}

// compareColumns describes how the SQL columns of the reply to sent differ on l, or returns "".
func (l *leg) compareColumns(sent *command) string {
	if actual := l.Commands[sent.index].Columns; actual != "" && !l.comparison.isTranslation(sent.Columns, actual) {
		return fmt.Sprintf("for %.80q the client saw the columns %.200q and the decoy sent %.200q", sent.Command, sent.Columns, actual)
	}
	return ""
}

// matchReply compares the reply to command with owner's. In a split reply, the
// volatile values of the first part are those of the previous decoy.
func (t *trace) matchReply(command *command, owner *leg) bool {
	output := owner.Commands[command.index].Output
	if command.isSplit {
		return owner.comparison.matchReplay(t.commands[:command.index+1], output)
	}
	return owner.comparison.isTranslation(command.Output, output)
}

// describeDifference quotes both outputs from shortly before their first difference.
func describeDifference(command *command, decoyOutput string) string {
	const contextLength = 40
	start := max(countCommonPrefix(command.Output, decoyOutput)-contextLength, 0)
	return fmt.Sprintf("for %.80q the client saw %.200q and the decoy answered %.200q", command.Command, command.Output[start:], decoyOutput[start:])
}
