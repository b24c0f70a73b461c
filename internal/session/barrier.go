package session

import (
	"decoysplice/internal/protocol"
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
func (m *Machine) waitForBarrier(l *leg, number *int) (isReached bool) {
	b := &l.flow.barriers
	if *number == 0 {
		*number = b.sentCount + 1
	}
	if !b.isSupported || b.answeredCount >= *number {
		return true
	}
	if b.answeredCount >= b.sentCount {
		m.sendBarrier(l)
	}
	return false
}

func (m *Machine) sendBarrier(l *leg) (number int) {
	l.flow.barriers.sentCount++
	m.sendToLeg(l, protocol.NewBarrier())
	return l.flow.barriers.sentCount
}

// waitForSleep precedes the replay of entry, an output. If that reports a command's first
// sleep, the command's timers count from when l has reached it, however slow it was.
func (m *Machine) waitForSleep(l *leg, entry transcript.Entry) (isReached bool) {
	b := &l.flow.barriers
	if !b.isSupported || !entry.Message.Has(protocol.Approximate) || entry.Message.Has(protocol.End) {
		return true
	}
	p := l.replay.ensureProgress(entry.Message.Channel)
	if p.maySleep || p.openCount == 0 {
		return true
	}
	if isReached = m.waitForBarrier(l, &b.sleepNumber); isReached {
		p.commandLag, b.sleepNumber = max(p.commandLag, m.now-p.inputTime), 0
	}
	return isReached
}
