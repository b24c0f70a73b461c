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
	// restoreNumber is that of the last barrier with files.
	restoreNumber int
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
		b.sentCount++
		m.sendToLeg(l, protocol.NewBarrier())
	}
	return false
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

// restoresFiles needs boundaries, since the file of a script's line would otherwise overwrite those of later lines.
func (l *leg) restoresFiles() bool { return l.flow.barriers.isSupported && l.reportsBoundaries }

// restoreStoredFiles follows the verification of reply, and so precedes the next command.
func (m *Machine) restoreStoredFiles(l *leg, reply []protocol.Message) {
	b := &l.flow.barriers
	if !l.restoresFiles() {
		return
	}
	barrier := protocol.NewBarrier()
	for _, file := range protocol.ListStoredFiles(reply...) {
		protocol.AddStoredFile(&barrier, file)
	}
	if barrier.Fields != nil {
		b.sentCount++
		b.restoreNumber = b.sentCount
		m.sendToLeg(l, barrier)
	}
}
