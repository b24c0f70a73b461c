package checker

import (
	"cmp"
	"fmt"
	"slices"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// causeVote is the history.OwnerRecord.Cause of a promotion by vote.
const causeVote = "vote"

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
	stored := t.log.owners[ownerIndex]
	record := stored.record
	isHandoff := record.Tier == workload.RoleFull && ownerIndex > 0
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
	promoted := t.findLeg(record)
	switch {
	case int(record.Epoch) != ownerIndex:
		return reject("epochs are not consecutive", fmt.Sprintf("expected epoch %d", ownerIndex))
	case promoted == nil || promoted.Tier != record.Tier:
		return reject("the log names a decoy that did not serve the session", "no journal entry in tier "+record.Tier)
	case isHandoff && t.session.script.Handoff == workload.HandoffForbidden:
		return reject("a session whose replay cannot match was handed off", "the script has handoff: forbidden")
	}
	if difference := cmp.Or(t.findDivergence(promoted, position), t.findMissingUpload(promoted, ownerIndex)); difference != "" {
		return reject("a decoy was promoted without a matching replay", difference)
	}
	if ownerIndex > 0 && position < len(t.commands) && t.commands[position].IsAnswered() {
		first := t.commands[position]
		replyTime := first.SendTime + first.FirstByteLatency
		if first.step.Shell != "" {
			replyTime = first.SendTime + first.Latency // The old primary may have echoed the line.
		}
		if c.findDurableTime(t, first.SendTime, stored.copies) > replyTime {
			c.addViolation(t, PromiseHandoff, "a decoy answered before its commit was on two machines", "decoy %s, epoch %d", record.Decoy, record.Epoch)
		}
	}
	return promoted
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
		case !state.isTranslation(sent.Command, l.Commands[index].Text):
			return fmt.Sprintf("command %d is %.80q, but it received %.80q", index+1, sent.Command, l.Commands[index].Text)
		case !state.matchReplay(t.commands[:index+1], l.Commands[index].Output):
			return describeDifference(sent, l.Commands[index].Output)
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
		index := slices.IndexFunc(uploads, func(upload history.Upload) bool { return upload.Size >= exchange.PayloadSize })
		if index < 0 {
			return fmt.Sprintf("it never received an upload of %d bytes", exchange.PayloadSize)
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
	case !owner.comparison.isTranslation(command.Output, owner.Commands[command.index].Output):
		c.addViolation(t, PromiseStream, "a reply differs from the owning decoy's", "decoy %s: %s", owner.Decoy, describeDifference(command, owner.Commands[command.index].Output))
	default:
		owner.comparison.matchedCount = max(owner.comparison.matchedCount, command.index+1)
		return true
	}
	return false
}

// describeDifference quotes both outputs from shortly before their first difference.
func describeDifference(command *command, decoyOutput string) string {
	const contextLength = 40
	start := max(countCommonPrefix(command.Output, decoyOutput)-contextLength, 0)
	return fmt.Sprintf("for %.80q the client saw %.200q and the decoy answered %.200q", command.Command, command.Output[start:], decoyOutput[start:])
}
