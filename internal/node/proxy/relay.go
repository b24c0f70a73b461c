package proxy

import (
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/hrtimer"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
	"decoysplice/internal/session/transcript"
)

const (
	// inputQueueLimit is the queued input at which the proxy stops reading.
	inputQueueLimit = 512 << 10
	// windowedInputQueueLimit replaces it for a protocol.FlowController. It
	// exceeds the sum of the receive windows, so only a flood reaches it.
	windowedInputQueueLimit = 32 << 20
	// inputStallTimeout ends a session whose queue stays full. The proxy cannot
	// notice that an attacker has left while it is not reading.
	inputStallTimeout = 30 * time.Minute
	// yieldSize is the input after which a session lets others run. It is also
	// sent while it is still in the CPU's cache.
	yieldSize = 256 << 10
	// drainTimeout bounds the writing of the last output.
	drainTimeout = time.Minute
)

// relay runs the state machine of one session. One goroutine reads from the
// attacker. Legs and writers occupy a worker only while they have messages.
type relay struct {
	*connection
	attacker protocol.Conn
	timer    *hrtimer.Timer
	// closeAttacker runs once, when the last output has been written or
	// abandoned, and closes done.
	closeAttacker func()
	done          chan struct{}

	mutex      sync.Mutex
	progress   sync.Cond // broadcast after each step of the machine
	machine    *session.Machine
	policy     *policy
	owner      ownership
	commits    commitState
	transcript *transcript.Transcript
	outbox     outbox
	legs       map[session.LegID]*leg
	// sentInputs lists what was written during a call of the machine, which is not reentrant.
	sentInputs []sentInput
	// unwrittenInputSize is the total Size in the outboxes of all legs, closed ones included.
	unwrittenInputSize int
	// closeReason is set once the machine has finished or has been abandoned.
	closeReason string
	drainTimer  *time.Timer
	// hasInputEnded is set once the machine has the attacker's half-close.
	hasInputEnded atomic.Bool
	// isDrained is set once the last output has been written.
	isDrained atomic.Bool
	// handoffStartTime is zero unless an escalation awaits its outcome.
	handoffStartTime time.Time
	handoffStall     handoffStall
	// promotionEpoch is that of the machine's latest promotion, until its record is durable.
	promotionEpoch uint32
	// replacementDecoy gets the next cheap leg after a takeover. It has produced the transcript, which no other may reproduce.
	replacementDecoy string
	splice           spliceState
	bufferSizes      bufferSizes
}

type sentInput struct {
	leg  session.LegID
	size int
}

func (s *server) newTranscript() *transcript.Transcript {
	limits := s.settings.Load().deployment.Sessions
	created := transcript.New(s.node.Directory, int64(limits.TranscriptLimitMiB)<<20)
	created.SetBudget(&s.spillBudget, int64(limits.TranscriptTotalMiB)<<20)
	return created
}

// buildRelay returns a relay without attacker and machine.
func buildRelay(c *connection, history *transcript.Transcript) *relay {
	r := &relay{connection: c, transcript: history, done: make(chan struct{}), legs: map[session.LegID]*leg{}}
	r.progress.L = &r.mutex
	r.splice.isEnabled = c.isDetachable()
	r.closeAttacker = sync.OnceFunc(func() {
		r.attacker.Close()
		close(r.done)
	})
	r.timer = c.server.scheduler.NewTimer(r.wakeMachine)
	r.initializeCommits()
	r.policy = &policy{connection: c, forecast: c.server.forecasts.StartSession(c.binding.Protocol, c.getDescriptor().SlotCost)}
	history.HandleSpill = r.recycleEntryLocked
	return r
}

func newRelay(c *connection, attacker protocol.Conn) *relay {
	r := buildRelay(c, c.server.newTranscript())
	r.attacker = attacker
	r.initializeOutbox(&r.outbox, attacker, r.handleQueued)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startCommitsLocked()
	r.createMachineLocked()
	return r
}

func (r *relay) createMachineLocked() {
	c, deployment := r.connection, r.settings.deployment
	options := session.Options{
		Effects:            (*effects)(r),
		Policy:             r.policy,
		Transcript:         r.transcript,
		Returning:          c.visit.lease != nil,
		HasDeltas:          c.getDescriptor().HasDeltas || c.binding.SharesSlot(),
		VisitTimeout:       c.getVisitTimeout(),
		Retention:          c.sharesMachine(),
		Visit:              (*effects)(r),
		Pacing:             !deployment.Sessions.DisablePacing,
		Reservation:        c.settings.allowsReservation,
		UnsupportedTimeout: c.getDescriptor().UnsupportedTimeout,
		FollowerDebt:       deployment.Sessions.FollowerDebt,
	}
	if c.settings.rules.HasRiskyRules(c.binding.Protocol) {
		options.VoterDebt = c.settings.rules.GetVoteTimeout() / 2
	}
	if c.isDormant.Load() {
		r.machine = session.NewDormant(options)
		return
	}
	r.machine = session.New(options)
}

// run relays until the session is over, and returns why it ended.
func (r *relay) run() string {
	r.readAttacker()
	<-r.done
	r.waitForFinish()
	r.splice.forwarder.Wait()
	r.timer.Stop()
	r.commits.timer.Stop()
	if r.drainTimer != nil {
		r.drainTimer.Stop()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.countStallLocked(0)
	r.transcript.Close()
	return r.closeReason
}

// waitForFinish follows the close of the socket, after which an emulator may still report deltas.
func (r *relay) waitForFinish() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.closeReason == "" {
		r.progress.Wait()
	}
}

// step reports one event to the machine and advances it.
func (r *relay) step(report func(now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stepLocked(report)
}

func (r *relay) stepLocked(report func(now time.Duration)) {
	if r.waitUntilRunningLocked(); r.closeReason != "" {
		return
	}
	now := time.Since(r.binding.StartTime)
	report(now)
	if deadline := r.advanceLocked(now); deadline != session.Never {
		r.timer.Reset(r.binding.StartTime.Add(deadline))
	} else {
		r.timer.Suspend()
	}
	r.advanceVisitLocked()
	r.closeIfDrainedLocked()
	r.scheduleSpliceLocked(minSpliceDelay)
	r.commitIfDueLocked()
	r.progress.Broadcast()
}

// wakeMachine is a step without an event. Unlike one with an event, it does not
// wait for the outcome of a move.
func (r *relay) wakeMachine() {
	defer r.recoverPanic()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.owner.phase == ownerRunning {
		r.stepLocked(func(time.Duration) {})
	}
}

func (r *relay) advanceLocked(now time.Duration) (deadline time.Duration) {
	for deadline = r.machine.Advance(now); len(r.sentInputs) > 0 && r.closeReason == ""; deadline = r.machine.Advance(now) {
		for _, sent := range r.sentInputs {
			r.machine.HandleSent(sent.leg, sent.size)
		}
		r.sentInputs = r.sentInputs[:0]
	}
	return deadline
}

func (r *relay) readAttacker() {
	defer r.recoverPanic()
	defer r.parkReader()
	for runSize := 0; !r.hasInputEnded.Load(); {
		input, err := r.attacker.Read()
		if errors.Is(err, gate.ErrDetached) {
			return
		}
		if errors.Is(err, io.EOF) {
			r.submitInput(protocol.Message{Kind: protocol.KindCloseWrite, Flags: protocol.Continue})
			r.hasInputEnded.Store(true)
			return
		}
		if err != nil {
			r.step(func(now time.Duration) { r.reportAttackerErrorLocked(now, err) })
			return
		}
		sequence := r.logReadInput(input)
		if input.Command != "" && !protocol.HasGuessedCommand(input) {
			r.tagCommand(input.Command)
		}
		if r.isDormant.Load() {
			if err := r.activateSession(); err != nil {
				r.abort("visit: " + err.Error())
				return
			}
		}
		r.submitLoggedInput(input, sequence)
		r.waitForInputCapacity()
		r.waitForUploadTurn(input)
		if runSize += input.Size(); runSize >= yieldSize {
			runSize = 0
			// An adapter can expand one read into many inputs. Its next read reports an error.
			_ = r.socket.waitForCapacity()
			runtime.Gosched()
			r.resumeReader()
		}
	}
}

// logReadInput logs the input that the attacker's Read has just returned.
func (r *relay) logReadInput(input protocol.Message) (sequence uint64) {
	r.matchPlaintext(input)
	if locator, ok := r.attacker.(protocol.InputLocator); ok {
		if offset, ok := locator.LocateInput(input); ok {
			return r.socket.log.AppendLocatedInput(input, offset)
		}
	}
	return r.socket.log.AppendMessage(protocol.Input, input)
}

// submitInput sends input to the log and to the machine in parallel. The commit of its
// reply or of its ACK starts the flush, so that both records share one sync.
func (r *relay) submitInput(input protocol.Message) {
	r.submitLoggedInput(input, r.socket.log.AppendMessage(protocol.Input, input))
}

func (r *relay) submitLoggedInput(input protocol.Message, sequence uint64) {
	r.socket.raiseBarrier(sequence)
	r.step(func(time.Duration) {
		r.commits.isEager = true
		r.splice.inputSize += uint64(len(input.Data))
		r.announceWriteLocked(input)
		r.machine.HandleInput(input)
	})
}

func (r *relay) waitForInputCapacity() {
	limit := inputQueueLimit
	if _, ok := r.attacker.(protocol.FlowController); ok {
		limit = windowedInputQueueLimit
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.machine.GetQueuedInputSize() < limit {
		return
	}
	defer time.AfterFunc(inputStallTimeout, func() { r.abort("input stalled") }).Stop()
	r.pauseReaderLocked(func() bool { return r.machine.GetQueuedInputSize() >= limit })
}

// pauseReaderLocked lets the session commit while isBlocked is true.
func (r *relay) pauseReaderLocked(isBlocked func() bool) {
	r.commits.isReaderActive.Store(false)
	r.commitIfDueLocked()
	for r.closeReason == "" && (isBlocked() || r.owner.phase != ownerRunning) {
		r.progress.Wait()
	}
	r.commits.isReaderActive.Store(true)
}

// handleQueued follows the adapter's Write. The outputs are delivered once the socket has their bytes.
func (r *relay) handleQueued(size int, err error) {
	if err != nil || !r.socket.queue.addDelivery(size) {
		r.handleDelivered(size, err)
	}
	r.commitIfDueLocked()
}

func (r *relay) reportDelivered(size int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handleDelivered(size, err)
}

func (r *relay) handleDelivered(size int, err error) {
	r.timeDeliveryLocked(size)
	r.stepLocked(func(now time.Duration) {
		r.machine.HandleDelivered(size)
		if err != nil {
			r.reportAttackerErrorLocked(now, err)
		}
	})
	r.closeIfDrainedLocked()
}

func (r *relay) reportAttackerErrorLocked(now time.Duration, err error) {
	if _, isEnd := errors.AsType[protocol.EndError](err); isEnd {
		r.machine.HandleEnd(now, "attacker: "+err.Error())
	} else {
		r.machine.HandleDisconnect(now, "attacker: "+err.Error())
	}
}

func (r *relay) closeIfDrainedLocked() {
	if (r.closeReason != "" || r.machine.IsClosed()) && r.outbox.isEmpty() && r.socket.queue.isWritten() && !r.isDrained.Swap(true) {
		go r.closeAttacker()
	}
}

// abort ends the session at once, without consulting its machine.
func (r *relay) abort(reason string) {
	r.mutex.Lock()
	if r.closeReason == "" {
		r.closeReason = reason
	}
	for id := range r.legs {
		(*effects)(r).CloseLeg(id)
	}
	r.progress.Broadcast()
	r.mutex.Unlock()
	r.socket.closeAtOnce()
	r.closeAttacker()
}

// recoverPanic is deferred by every goroutine of the session.
func (r *relay) recoverPanic() {
	if cause := recover(); cause != nil {
		r.abort(r.reportPanic(cause))
	}
}
