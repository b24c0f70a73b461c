package session

import (
	"slices"
	"strings"

	"decoysplice/internal/protocol"
)

// The attacker was told that a refused input had no effect. A full machine is
// therefore sent a substitute that fails too, and whose reply is verified.

// substituteSizeLimit bounds the substitutes of a session.
const substituteSizeLimit = 1 << 20

type refusalState struct {
	*environment
	// substitutes holds inputs by the transcript offset of those that they replace.
	substitutes map[int64]protocol.Message
	size        int
	// completedParts holds what the substitutes still run of their commands.
	completedParts map[int64]string
	// isUnrepeatable is set by a refusal that has no substitute. No full machine can reach the session's state then.
	isUnrepeatable bool
}

const causeUnrepeatable = "no replay can repeat an earlier refusal"

// refusedInputs are the inputs of one refusal, with their offsets in the transcript.
type refusedInputs struct {
	offsets []int64
	inputs  []protocol.Message
}

// buildSubstitutes returns no substitutes if a replay cannot repeat refusal.
func (r *refusalState) buildSubstitutes(x *exchange, refusal protocol.Message, hasTypeAhead bool) (refusedInputs, []protocol.Message) {
	refused := r.selectRefusedInputs(x, refusal, hasTypeAhead)
	if len(refused.inputs) == 0 || r.size >= substituteSizeLimit {
		return refused, nil
	}
	return refused, r.semantics.BuildSubstitutes(refused.inputs, refusal)
}

// observeRefusal is given each delivered refusal.
func (dl *deliverer) observeRefusal(x *exchange, refusal protocol.Message) {
	r := &dl.refusals
	if dl.tier == protocol.Full || dl.pinCause != "" || r.isUnrepeatable {
		return
	}
	refused, substitutes := dl.refusals.buildSubstitutes(x, refusal, dl.inputs.hasTypeAhead)
	if substitutes == nil {
		dl.markUnrepeatable()
		return
	}
	if r.substitutes == nil {
		r.substitutes, r.completedParts = map[int64]protocol.Message{}, map[int64]string{}
	}
	r.completedParts[refused.offsets[0]], _ = protocol.SplitRefusal(refusal.Command)
	for index, substitute := range substitutes {
		r.substitutes[refused.offsets[index]], r.size = substitute, r.size+substitute.Size()
	}
	dl.releaseFollowers(func(l *leg) bool {
		return l.tier == protocol.Full && l.isFollower() && (l.hasHeadInput || l.replay.offset > refused.offsets[0])
	})
}

func (dl *deliverer) markUnrepeatable() {
	dl.refusals.isUnrepeatable = true
	dl.keeper.releaseFullFollowers()
}

// selectRefusedInputs returns the first input of x, or else the lines of the shell
// command that refusal names.
func (r *refusalState) selectRefusedInputs(x *exchange, refusal protocol.Message, hasTypeAhead bool) refusedInputs {
	description := refusal.Command
	if description == "" && !x.hasInput {
		return refusedInputs{}
	}
	if description == "" {
		entry, _, err := r.options.Transcript.Read(x.inputOffset)
		if err != nil {
			return refusedInputs{}
		}
		return refusedInputs{[]int64{x.inputOffset}, []protocol.Message{entry.Message}}
	}
	completed, rest := protocol.SplitRefusal(description)
	command := completed + rest
	var matches []refusedInputs
	if x.hasInput {
		matches = r.findCommand(x.channel, x.inputOffset, command, 0)
	}
	if keyOffset := protocol.GetRefusedKeyOffset(refusal); keyOffset > 0 && (len(matches) == 0 || hasTypeAhead) {
		if reported := r.findCommand(x.channel, 0, command, keyOffset); len(reported) > 0 {
			matches = reported
		}
	}
	if len(matches) == 0 { // The command began, or was typed ahead, in an earlier exchange.
		matches = r.findCommand(x.channel, 0, command, 0)
		matches = matches[max(len(matches)-1, 0):]
	}
	// Equal lines of one batch cannot be told apart, so all of them must be refused. On a terminal,
	// a prompt ends x after one command, and the other lines are type-ahead that has not run.
	x.ambiguousCommands = slices.DeleteFunc(x.ambiguousCommands, func(other string) bool { return other == command })
	if len(matches) > 1 && !matches[0].inputs[0].Has(protocol.Interactive) {
		x.ambiguousCommands = append(x.ambiguousCommands, command)
	}
	if len(matches) == 0 {
		return refusedInputs{}
	}
	return matches[0]
}

// findCommand returns each run of a channel's lines, from startOffset on, that forms
// command and has no substitute. Unless keyOffset is 0, the run must end after that many keys.
func (r *refusalState) findCommand(channelNumber uint32, startOffset int64, command string, keyOffset int64) (matches []refusedInputs) {
	var window refusedInputs
	var texts []string // The lines of window, as the emulator has read them.
	var tracker completionTracker
	tracker.editor.LoadHistory(r.savedHistories[channelNumber])
	var keyCount int64
	lines := strings.Split(command, "\n")
	isComplete := r.scanTranscript(startOffset, r.options.Transcript.Size(), func(offset int64, direction protocol.Direction, input protocol.Message) bool {
		if direction != protocol.Input || input.Channel != channelNumber {
			return true
		}
		text := tracker.feedInput(input)
		if input.Has(protocol.Interactive) {
			keyCount += int64(len(input.Data))
		}
		if _, isReplaced := r.substitutes[offset]; isReplaced || !input.Has(protocol.Submit) {
			return true
		}
		if input.Command == command || slices.Contains(lines, input.Command) { // A running command, unlike a prompt, reads a Tab as text.
			text = input.Command
		}
		mayEndRun := keyOffset == 0 || keyCount == keyOffset
		if keyOffset > 0 && mayEndRun && len(lines) == 1 { // The tracker's history also has the lines that a command has read.
			text = command
		}
		start := max(len(window.inputs)+1-len(lines), 0)
		if text == command { // An exec request has all lines in one input.
			start = len(window.inputs)
		}
		window = refusedInputs{append(window.offsets[start:], offset), append(window.inputs[start:], input)}
		if texts = append(texts[start:], text); mayEndRun && (text == command || slices.Equal(texts, lines)) {
			matches, window, texts = append(matches, window), refusedInputs{}, nil
		}
		return true
	})
	if !isComplete {
		return nil
	}
	return matches
}

// getReplayedInput returns what l is sent for input, the entry at its offset.
func (r *refusalState) getReplayedInput(l *leg, input protocol.Message) protocol.Message {
	if substitute, found := r.substitutes[l.replay.offset]; found && l.tier == protocol.Full {
		return substitute
	}
	return input
}

// removeRefusedPart returns input, the entry at offset, with a Command that has only what a full machine runs of it.
func (r *refusalState) removeRefusedPart(offset int64, input protocol.Message) (executed protocol.Message, isWhollyRefused bool) {
	if _, isSubstitute := r.substitutes[offset]; !isSubstitute {
		return input, false
	}
	completed := r.completedParts[offset]
	input.Command = completed + ":"
	return input, completed == ""
}

// convertSubstituteError returns actual with the refusal in place of the error of its substitute.
func (l *leg) convertSubstituteError(expected, actual []protocol.Message) []protocol.Message {
	if l.tier == protocol.Full && len(expected) > 0 && len(actual) > 0 && expected[0].IsRefusal() && l.semantics.IsSubstituteError(actual[0]) {
		actual = slices.Clone(actual)
		actual[0].Data = expected[0].Data
	}
	return actual
}
