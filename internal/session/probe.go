package session

import (
	"bytes"
	"time"

	"decoysplice/internal/protocol"
)

// liveObservationLimit bounds the latencies that one full primary contributes
// to pacing, because its attacker can make any command slow.
const liveObservationLimit = 16

// latencyProbe times one input at a time on a full machine.
type latencyProbe struct {
	active    bool
	input     protocol.Message
	sendTime  time.Duration
	textTime  time.Duration // zero until the reply has text
	liveCount int
}

// startProbe is called before input is sent to l. isIsolated reports that no
// other exchange is open.
func (l *leg) startProbe(input protocol.Message, isIsolated bool) {
	if probe := &l.probe; l.tier == protocol.Full && isTimed(input) && probe.liveCount < liveObservationLimit {
		probe.active, probe.input, probe.sendTime, probe.textTime = isIsolated, input, l.now, 0
	}
}

// finishProbe reports the latency at the first echo or the end of the reply.
func (l *leg) finishProbe(now time.Duration, output protocol.Message) {
	probe := &l.probe
	if !probe.active || output.Channel != probe.input.Channel {
		return
	}
	if probe.textTime == 0 && isLeadingText(output) {
		probe.textTime = now
	}
	if !output.Has(protocol.End) && !isKeystroke(probe.input) {
		return
	}
	isLive := l.role == rolePrimary
	if isLive {
		probe.liveCount++
	}
	if probe.textTime > 0 {
		l.effects.ObserveLead(l.id, probe.input, now-probe.textTime, isLive)
	}
	l.effects.ObserveLatency(l.id, probe.input, now-probe.sendTime, isLive)
	probe.active, probe.input = false, protocol.Message{}
}

// isLeadingText reports whether output is text that a program prints before it
// exits, as opposed to the prompt or exit status that follows.
func isLeadingText(output protocol.Message) bool {
	return output.Has(protocol.Stream) && !output.Has(protocol.End|protocol.Opaque) && bytes.ContainsRune(output.Data, '\n')
}
