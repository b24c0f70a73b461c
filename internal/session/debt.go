package session

import (
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/forecast"
)

const (
	// The replay of an upload takes replayTimePerByte, and a round trip for each roundTripSize.
	replayTimePerByte = 5 * time.Nanosecond
	roundTripSize     = 512 << 10
	// roundTripLimit keeps the command time of a virtual machine out of that.
	roundTripLimit = 10 * time.Millisecond
	// triggerSlack is the part of an unnoticed handoff's 20 ms that its commit and state check leave.
	triggerSlack = 6 * time.Millisecond
	// minimumReplayTime applies to exchanges whose latency is not known.
	minimumReplayTime = 500 * time.Microsecond
	// parallelSpeedup divides the latency of a command that is replayed beside its predecessor.
	parallelSpeedup = 4
	// paymentStep is the least debt that falls due at once: that of about 256 KiB.
	paymentStep = 1500 * time.Microsecond
	// pasteTimeout is how long a pasted line waits for its Enter key, which saves the slot a wakeup.
	pasteTimeout = 10 * time.Millisecond
	// burstTimeout is how long a running follower leaves a debt within triggerSlack. Most of a terminal line's cost is the slot's wakeup.
	burstTimeout = 60 * time.Millisecond
	// slowReplyTime is added to the idle timeout of a session that waits for a reply.
	slowReplyTime = 100 * time.Millisecond
	// Under overload no handoff is unnoticed, and debts grow with the latencies. A replay then starts
	// only at overloadDebt in an idle session, and at overloadAllowance in any other.
	overloadDebt, overloadAllowance = 30 * time.Millisecond, 200 * time.Millisecond
)

// debtPhase says how much of the debt is due.
type debtPhase uint8

const (
	// debtDeferred leaves the forecast's allowance unpaid.
	debtDeferred debtPhase = iota
	// debtIdle follows its idle timeout. All is due until the next command.
	debtIdle
	// debtUnknown is final: no latency predicts the replay of a job, a timer or a script, so all is due.
	debtUnknown
)

// debtState estimates how long a full machine would take to replay the session, and decides how much of that must be done ahead of a trigger.
type debtState struct {
	*environment
	phase     debtPhase
	allowance forecast.Allowance
	// total is the estimate for the whole transcript. A speculative target replays the inputs that begin before due.
	total, due time.Duration
	// cost is total without the gain of parallel commands.
	cost time.Duration
	// replyTime is that of the last delivered output other than echo.
	replyTime time.Duration
	// pasteTime is when several keys have arrived at once since then, or 0.
	pasteTime time.Duration
	// isParallel is set if the last command was independent, and hasTrigger once the forecast has been told of one.
	isParallel, hasTrigger bool
	// isTerminalLine is set if the last command was one.
	isTerminalLine bool
}

func (d *debtState) newStep(isAnswered bool) forecast.Step {
	step := forecast.Step{Cost: d.cost}
	if isAnswered {
		step.ThinkTime = d.now - d.replyTime
	}
	return step
}

// observeInput precedes the dispatch of input. isRequest is set within a file transfer.
func (d *debtState) observeInput(input protocol.Message, isAnswered, isRequest bool) {
	if isKeystroke(input) && len(input.Data) > 1 && d.phase == debtIdle && d.allowance.Debt > 0 {
		d.phase, d.pasteTime = debtDeferred, d.now
	}
	if !isTimed(input) || isKeystroke(input) {
		return
	}
	d.pasteTime, d.isTerminalLine = 0, input.Has(protocol.Interactive)
	step := d.newStep(isAnswered)
	step.IsCommand = input.Has(protocol.Submit) && !input.Has(protocol.Continue) && !isRequest
	if d.allowance = d.forecast.ObserveInput(input, step); d.phase == debtIdle {
		d.phase = debtDeferred
	}
}

// observeTrigger reports that the last observed input, or its reply, escalates the session.
func (d *debtState) observeTrigger() {
	if !d.hasTrigger {
		d.hasTrigger = true
		d.forecast.ObserveEscalation()
	}
}

func (d *debtState) observeReply(output protocol.Message) {
	if d.replyTime = d.now; isSleep(output) {
		d.phase = debtUnknown
	}
}

func (d *debtState) observeClose(isAnswered bool) { d.forecast.ObserveClose(d.newStep(isAnswered)) }

// addInput accounts for input, whose reply takes latency on a full machine. It returns the time to replay it by itself.
func (d *debtState) addInput(input protocol.Message, latency time.Duration) (cost time.Duration) {
	size, roundTrip := time.Duration(len(input.Data)), d.pool.GetRoundTrip()
	cost = size*replayTimePerByte + size*min(roundTrip, roundTripLimit)/roundTripSize
	speedup := time.Duration(1)
	// Keystrokes and file transfers are replayed without waiting for each reply.
	if isTimed(input) && !isKeystroke(input) && !input.Has(protocol.Opaque) {
		// A latency includes the network only once it has been observed through this proxy.
		cost += max(latency, roundTrip+minimumReplayTime)
		followsIndependent := d.isParallel
		if d.isParallel = d.semantics.IsIndependent(input); d.isParallel && followsIndependent {
			speedup = parallelSpeedup
		}
	}
	d.cost, d.total = d.cost+cost, d.total+cost/speedup
	return cost
}

// advanceDue raises due. activityTime is that of the last input or output.
func (d *debtState) advanceDue(activityTime time.Duration, isAnswered bool) {
	threshold, allowance := d.options.FollowerDebt, d.allowance.Debt
	if allowance > triggerSlack { // Without think time, the trigger may find a command still running.
		allowance += triggerSlack
	}
	if d.due == 0 && d.total > 0 && d.pool.IsOverloaded() {
		threshold, allowance = max(threshold, overloadDebt), overloadAllowance
	}
	if d.due == d.total || d.total < threshold {
		return
	}
	if d.phase == debtDeferred && d.allowance.IdleTimeout != forecast.NoTimeout {
		// Keys do not postpone it, since they are the think time.
		idleTime := d.replyTime + d.allowance.IdleTimeout
		if d.pasteTime > 0 {
			idleTime = d.pasteTime + pasteTimeout
		}
		if d.isTerminalLine && d.due > 0 && d.total-d.due <= triggerSlack && allowance > 0 {
			idleTime = max(idleTime, d.replyTime+burstTimeout)
		}
		if !isAnswered {
			idleTime = activityTime + d.allowance.IdleTimeout + slowReplyTime
		}
		if d.scheduleWakeup(idleTime); d.now >= idleTime {
			d.phase = debtIdle
		}
	}
	switch unpaid := d.total - d.due; {
	case d.phase != debtDeferred || allowance == 0:
		d.due = d.total
	case unpaid > threshold+allowance:
		d.due = min(d.total-allowance+paymentStep, d.total)
	}
}

// expectsTrigger reports whether one may come next, in a session without a job, timer or script that could write meanwhile.
func (d *debtState) expectsTrigger() bool {
	return d.phase != debtUnknown && d.allowance.IdleTimeout != forecast.NoTimeout
}

// isDue reports whether a speculative target replays the input that follows debt.
func (d *debtState) isDue(debt time.Duration) bool { return debt < d.due || d.due == d.total }
