package session

import (
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell/determinism"
	"decoysplice/internal/session/transcript"
)

// barrierState tracks the protocol.NewBarrier inputs of a follower.
type barrierState struct {
	isSupported              bool
	sentCount, answeredCount int
	// sleepNumber is the argument of waitForBarrier for the entry at the follower's offset.
	sleepNumber int
	// deltaNumber is that of the barrier after the last delta that an emulator was sent.
	deltaNumber int
}

// waitForBarrier reports whether the programs of l have all blocked since the first
// call with number, which is 0 before that.
func (l *leg) waitForBarrier(number *int) (isReached bool) {
	b := &l.flow.barriers
	if *number == 0 {
		*number = b.sentCount + 1
	}
	if !b.isSupported || b.answeredCount >= *number {
		return true
	}
	if b.answeredCount >= b.sentCount {
		l.sendBarrier()
	}
	return false
}

func (l *leg) sendBarrier() (number int) {
	l.flow.barriers.sentCount++
	l.sendMessage(protocol.NewBarrier())
	return l.flow.barriers.sentCount
}

// isSleep reports whether an emulator's output for a running command may mark the start of a sleep.
func isSleep(output protocol.Message) bool {
	return output.Has(protocol.Approximate) && !output.Has(protocol.End)
}

// waitForSleep precedes the replay of entry, an output. If that starts a sleep, l must reach it before a
// later input can interrupt the command. Its timers then count from that moment, however slow l was.
func (l *leg) waitForSleep(entry transcript.Entry, keepsDelays bool) (isReached bool) {
	b := &l.flow.barriers
	if l.tier != protocol.Full || !isSleep(entry.Message) {
		return true
	}
	p := l.replay.ensureProgress(entry.Message.Channel)
	// No state check shows a shell's variables. Waiting for every sleep of a loop would prevent the handoff.
	if !p.isRunning || entry.Time-p.inputTime > longMargin && !keepsDelays && !determinism.MayChangeShellOnce(p.command) {
		return true
	}
	if p.maySleep || entry.Time-p.inputTime > shortMargin/2 { // A short sleep has no mark.
		p.laterSleepTime = entry.Time
	}
	dueTime := entry.Time + p.commandLag
	if !b.isSupported {
		dueTime += shortMargin
	}
	if c := l.ensureChannel(p.number); p.laterSleepTime > 0 && c.actual.endCount <= c.expected.endCount && !l.waitUntil(dueTime) {
		return false
	}
	if isReached = l.waitForBarrier(&b.sleepNumber); isReached && b.isSupported {
		p.commandLag = max(p.commandLag, l.now-entry.Time)
	}
	if isReached {
		b.sleepNumber = 0
	}
	return isReached
}
