package session

import (
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

// A shell without a terminal has no prompt, so to an adapter its whole channel
// is one exchange. A cheap primary that reports boundaries (protocol.Script) is
// sent one line at a time, and within the machine each boundary is an End. A
// line is then voted on, held and verified like any other command.

const (
	// From batchThreshold waiting lines on, up to batchLineLimit ordinary lines are
	// one exchange. A round trip for each would take far longer than bash does.
	batchThreshold = 8
	batchLineLimit = 64
	// shortBatchLineLimit lets a target that takes slowLineTimeout finish a batch within the hold of an unsupported line.
	shortBatchLineLimit = 8
)

type scriptPhase uint8

const (
	// scriptIdle can be sent its next line.
	scriptIdle scriptPhase = iota
	// scriptRunning awaits the boundary of a line.
	scriptRunning
	// scriptUndelimited is sent all further input at once.
	scriptUndelimited
	// scriptEnded has no channel any more.
	scriptEnded
)

// script is the state of one channel whose stdin has the Script flag.
type script struct {
	channel    uint32
	phase      scriptPhase
	submitTime time.Duration
	// startOffset is the transcript offset of the first line.
	startOffset int64
	// waiting holds the channel's inputs, so that a slow line delays no other channel.
	waiting []protocol.Message
	// riskyCount is the length of the part of waiting that ends with its last risky line.
	riskyCount int
	// batchCount counts the lines that were sent since the last boundary was requested.
	batchCount int
	// isBatchShort is set if the lines before the current batch took over batchedLineTimeout each, or were no batch.
	isBatchShort bool
	// isInterrupted is set once a close waits for a line.
	isInterrupted bool
	// isRisky is set from a risky line until there is output, which the last line
	// of a compound command produces.
	isRisky bool
	// hasBoundary is set after the first line, whose output includes that of the shell's start.
	hasBoundary bool
}

func (q *inputQueue) findScript(channelNumber uint32) *script {
	for _, s := range q.scripts {
		if s.channel == channelNumber {
			return s
		}
	}
	return nil
}

// convertBoundary returns output as the machine queues it.
func (l *leg) convertBoundary(output protocol.Message) protocol.Message {
	switch {
	case output.Has(protocol.End):
		if !l.hasGreeted && output.Channel == 0 {
			l.hasGreeted, l.reportsBoundaries, l.isSynchronous = true, output.Has(protocol.Script), output.Has(protocol.Immediate)
			l.flow.barriers.isSupported = output.Has(protocol.Emulated)
		}
		output.Flags &^= protocol.Script
	case output.Has(protocol.Script):
		isInData := func(field protocol.Field) bool { return field.Offset+field.Length > 0 }
		output = protocol.Message{Channel: output.Channel, Flags: output.Flags | protocol.End, Fields: slices.DeleteFunc(slices.Clone(output.Fields), isInData)}
	}
	return output
}

// restoreBoundary reverses convertBoundary.
func restoreBoundary(output protocol.Message) protocol.Message {
	if output.Has(protocol.Script) {
		output.Flags &^= protocol.End
	}
	return output
}

// advanceScripts stops waiting for the boundaries that may never come.
func (dp *dispatcher) advanceScripts() {
	for _, s := range dp.inputs.scripts {
		if s.phase != scriptRunning || dp.primary == nil {
			continue
		}
		if !dp.delimitsScripts(dp.primary) || s.isInterrupted && dp.now >= s.submitTime+typeAheadTimeout {
			s.phase, dp.inputs.hasTypeAhead = scriptUndelimited, true
		} else if s.isInterrupted {
			dp.scheduleWakeup(s.submitTime + typeAheadTimeout)
		}
	}
	dp.inputs.scripts = slices.DeleteFunc(dp.inputs.scripts, func(s *script) bool { return s.phase == scriptEnded && len(s.waiting) == 0 })
}

// takeInput removes the oldest input that does not wait for a line of a script.
func (dp *dispatcher) takeInput() (input protocol.Message, found bool) {
	queue, hasWaiting := &dp.inputs, len(dp.inputs.blockedChannels) > 0
	for _, s := range queue.scripts {
		if len(s.waiting) > 0 && s.phase != scriptRunning {
			s.riskyCount = max(s.riskyCount-1, 0)
			return popMessage(&s.waiting), true
		}
		hasWaiting = hasWaiting || len(s.waiting) > 0
	}
	for len(queue.messages) > 0 {
		if next := queue.messages[0]; next.Kind == protocol.KindCloseWrite && (hasWaiting || dp.overtakesRequest(next)) {
			queue.halfClosed = true
			break
		}
		input = popMessage(&queue.messages)
		s := dp.inputs.findScript(input.Channel)
		// A signal is not ordered with stdin. A close is, since the lines before it still run.
		isControl := !input.Has(protocol.Script) && input.Kind != protocol.KindRaw
		if s == nil || s.phase != scriptRunning || isControl && (len(input.Data) > 0 || len(s.waiting) == 0) {
			return input, true
		}
		s.waiting, hasWaiting = append(s.waiting, input), true
		if dp.isRisky(input) {
			s.riskyCount, dp.changed = len(s.waiting), true
			dp.voters.activateVoters()
		}
		if isControl {
			s.isInterrupted, dp.changed = true, true
		}
	}
	return protocol.Message{}, false
}

func popMessage(queue *[]protocol.Message) protocol.Message {
	message := (*queue)[0]
	(*queue)[0], *queue = protocol.Message{}, (*queue)[1:]
	return message
}

// beginScriptLine opens the exchange of head, which has the Script flag. It
// clears that flag unless the primary is to report a boundary.
func (dp *dispatcher) beginScriptLine(head *headInput) {
	input := &head.message
	s, isOpen := dp.inputs.findScript(input.Channel), dp.exchanges.findNewestExchange(input.Channel) != nil
	// The exchange that started the shell is open, unless the channel has ended.
	if s == nil && isOpen && dp.delimitsScripts(dp.primary) {
		s = &script{channel: input.Channel, startOffset: dp.options.Transcript.Size()}
		dp.inputs.scripts = append(dp.inputs.scripts, s)
	}
	if s != nil && s.phase != scriptEnded {
		if !isOpen {
			dp.exchanges = append(dp.exchanges, &exchange{channel: input.Channel})
		}
		dp.exchanges.findNewestExchange(input.Channel).unsolicited = false
	}
	if s == nil || s.phase != scriptIdle || !dp.delimitsScripts(dp.primary) {
		input.Flags &^= protocol.Script
		return
	}
	if s.batchCount == 0 {
		s.isBatchShort = dp.now > dp.replayer.speculation.batchThrottleTime
	}
	isBatched := !head.isRisky && dp.inputs.continuesBatch(s)
	s.isRisky = s.isRisky || head.isRisky
	head.isRisky = s.isRisky && input.Has(protocol.Submit)
	if s.isRisky && !head.isRisky { // The EOF may complete the command.
		dp.exchanges.findNewestExchange(input.Channel).hasRiskyRest = true
	}
	if isBatched {
		input.Flags &^= protocol.Script
		s.batchCount++
	}
	if input.ExpectsBoundary() {
		dp.replayer.speculation.batchThrottleTime = max(dp.replayer.speculation.batchThrottleTime, dp.now+time.Duration(s.batchCount)*batchedLineTimeout)
		dp.replayer.speculation.slowThrottleTime = max(dp.replayer.speculation.slowThrottleTime, dp.now+time.Duration(s.batchCount)*slowLineTimeout)
		if len(s.waiting) == 0 { // A client that waits for each reply outruns no target.
			dp.replayer.speculation.slowThrottleTime = 0
		}
		s.phase, s.submitTime, s.batchCount = scriptRunning, dp.now, 0
	}
}

// continuesBatch reports whether the next line of s joins the exchange of the current one.
func (q *inputQueue) continuesBatch(s *script) bool {
	isLong := len(s.waiting) >= batchThreshold || len(s.waiting) > 0 && s.batchCount > 0
	lineLimit := batchLineLimit
	if s.isBatchShort {
		lineLimit = shortBatchLineLimit
	}
	return isLong && s.batchCount+1 < lineLimit && s.waiting[0].ExpectsBoundary() && !q.isRisky(s.waiting[0])
}

// observeScriptOutput is given each delivered output.
func (q *inputQueue) observeScriptOutput(output protocol.Message) {
	switch s := q.findScript(output.Channel); {
	case s == nil:
	case output.Has(protocol.Script) && s.phase == scriptRunning:
		s.phase, s.hasBoundary = scriptIdle, true
	case output.Has(protocol.End) && !output.Has(protocol.Script):
		s.phase = scriptEnded
	case len(output.Data) > 0 && s.hasBoundary:
		s.isRisky = false
	}
}
