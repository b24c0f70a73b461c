package checker

import (
	"strings"

	"decoysplice/internal/bench/workload"
)

// checkIncompleteReply checks that what the client received of the reply to command
// begins the reply of a decoy that owner record firstOwnerIndex or a later one names.
func (c *checker) checkIncompleteReply(t *trace, command *command, firstOwnerIndex int) {
	if command.Output == "" {
		return
	}
	var output string
	for index, owner := range t.log.owners[firstOwnerIndex:] {
		switch l := t.findLeg(owner.record); {
		case l == nil:
		case command.index < len(l.Commands):
			if output = l.Commands[command.index].Output; t.findDivergence(l, command.index) == "" && t.matchReplyStart(command, l) {
				c.report.Checked.ReplyCount++
				return
			}
		case l.truncation != nil || l.CloseTime == 0 && firstOwnerIndex+index == len(t.log.owners)-1:
			// A decoy journals an unfinished reply when its leg closes.
			c.report.Checked.UnjournaledReplyCount++
			return
		}
	}
	c.addViolation(t, PromiseStream, "an incomplete reply is not the start of its decoy's", "%s", describeDifference(command, output))
}

// matchReplyStart reports whether the incomplete reply to command begins that of l.
func (t *trace) matchReplyStart(command *command, l *leg) bool {
	state, seen, sent := &l.comparison, command.Output, l.Commands[command.index].Output
	hasPrefix := func(sent string) bool {
		// The client appends the start of stderr to the start of stdout.
		size, hasTwoStreams := countCommonPrefix(seen, sent), t.getProtocol() == workload.SSH && command.step.Shell == ""
		return size == len(seen) || hasTwoStreams && strings.Contains(sent[size:], "\n"+seen[size:])
	}
	var pairs []string
	for _, known := range state.aliases {
		pairs = append(pairs, known.decoy, known.client)
	}
	return hasPrefix(sent) || hasPrefix(strings.NewReplacer(pairs...).Replace(sent)) || state.isTranslation(seen, sent)
}
