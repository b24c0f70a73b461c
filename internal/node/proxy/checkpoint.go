package proxy

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

// ownerPhase is a relay's progress in giving its session away, or in taking it.
type ownerPhase int

const (
	ownerRunning ownerPhase = iota
	// ownerFrozen reports events to the machine, and does not advance it.
	ownerFrozen
	// ownerInDoubt makes events wait, since another proxy may have the session.
	ownerInDoubt
)

// ownership is guarded by the relay's mutex.
type ownership struct {
	// epoch counts the attempts to move the session. The switch, the agents and
	// the readers of the log each ignore an owner with an older one.
	epoch uint32
	phase ownerPhase
	// isEpochPending is set while a successor may claim epoch.
	isEpochPending bool
	// pendingCommitCount counts the commits whose durability is not yet reported.
	pendingCommitCount int
	// isInputBlocked is set while the attacker's reader waits for the input queue.
	isInputBlocked bool
	externals      []*snapshot.Externals
	// injections is locked from before a migration's checkpoint until its outcome.
	injections sync.RWMutex
	// executedEnd is the machine's after its last step.
	executedEnd int64
	// These tell the replicator that epoch or executedEnd has changed without a record. They need no mutex.
	hasNewEpoch, hasNewExecutedEnd atomic.Bool
}

// checkpoint is all that another proxy needs, besides the transcript, to
// continue a session.
type checkpoint struct {
	binding protocol.Binding
	epoch   uint32
	socket  gate.State
	log     writer.Position
	// attacker and conversation are encoded apart, since their externals exist only
	// once the fields above are restored.
	attacker, conversation []byte
	legs                   []suspendedLeg
	transcriptSize         int64
	returnTTL              time.Duration
}

// conversation is the state above the attacker's protocol.
type conversation struct {
	machine   *session.Machine
	giveaways rules.Filter
	plaintext wire.UnmatchedBuffer
	visitSlot visit.Slot
}

// suspendedLeg has a zero token if it cannot be resumed.
type suspendedLeg struct {
	id      session.LegID
	request pool.Request
	token   pool.Token
	// unwritten holds inputs that follow those of token. The machine counts them as sent.
	unwritten []protocol.Message
}

func (r *relay) listExternals() []*snapshot.Externals {
	if r.owner.externals != nil {
		return r.owner.externals
	}
	externals := protocol.NameExternals(&r.socket, r.connection)
	externals.Add("adapter", r.adapter)
	externals.Add("effects", (*effects)(r))
	externals.Add("policy", r.policy)
	externals.Add("transcript", r.transcript)
	r.owner.externals = []*snapshot.Externals{externals, r.settings.catalogExternals}
	return r.owner.externals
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

// isAtRestLocked reports whether no goroutine holds a part of the session's state,
// apart from the legs. The socket must be frozen, with no write running.
func (r *relay) isAtRestLocked() bool {
	for _, l := range r.legs {
		if l.awaitsClaim {
			return false
		}
	}
	if r.sharesMachine() && r.visit.member.GetStatus().IsPending {
		return false
	}
	return r.closeReason == "" && !r.machine.IsClosed() && r.outbox.isEmpty() && r.owner.pendingCommitCount == 0 && (r.owner.isInputBlocked || r.socket.IsAwaitingInput())
}

// buildCheckpointLocked fills in all but the socket, the legs and the log.
func (r *relay) buildCheckpointLocked() (*checkpoint, error) {
	if !r.isAtRestLocked() {
		return nil, fmt.Errorf("%w: a message is under way", snapshot.ErrBusy)
	}
	built, externals := &checkpoint{binding: r.binding, epoch: r.owner.epoch, transcriptSize: r.transcript.Size(), returnTTL: r.settings.deployment.ReturnTTL}, r.listExternals()
	var attackerErr, conversationErr error
	built.attacker, attackerErr = snapshot.Encode(&r.attacker, externals...)
	built.conversation, conversationErr = snapshot.Encode(&conversation{
		machine: r.machine, giveaways: r.policy.giveaways, plaintext: r.plaintext.unmatched,
		visitSlot: r.visit.slot,
	}, externals...)
	return built, errors.Join(attackerErr, conversationErr)
}

// thawSocket ends the freeze of the attacker's socket.
func (r *relay) thawSocket() {
	r.socket.writeMutex.Lock()
	unwritten, err := r.socket.Thaw()
	if freezer, ok := r.attacker.(protocol.Freezer); ok {
		freezer.SetFrozen(false)
	}
	if len(unwritten) == 0 && err == nil {
		r.socket.writeMutex.Unlock()
		return
	}
	// Counting the bytes as a message keeps the session from closing before them.
	r.mutex.Lock()
	r.outbox.unwrittenCount++
	r.mutex.Unlock()
	go func() {
		defer r.recoverPanic()
		if err == nil {
			_, err = r.socket.WriteAfter(r.socket.waitForBarrier, unwritten)
		}
		r.socket.writeMutex.Unlock()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.outbox.unwrittenCount--
		r.handleDelivered(0, err)
	}()
}
