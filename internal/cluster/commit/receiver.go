package commit

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Adoption makes a replica's proxy the owner.
type Adoption struct {
	State []byte
	// Attachments is keyed by Attachment.ID.
	Attachments map[uint64][]byte
	// Epoch exceeds that of every former owner.
	Epoch uint32
	// IsTransfer is set if the owner has offered the session.
	IsTransfer bool
}

// ReplicaEffects is the standby's side of a session. Adopt or Discard is the last call.
type ReplicaEffects interface {
	// AppendLog must not retain data.
	AppendLog(data []byte)
	// Prepare must lead to one call of Receiver.AnswerOffer. Adopt, Cancel or Discard follows it,
	// possibly before that answer.
	Prepare(offer uint64, adoption Adoption)
	Cancel()
	// Adopt must lead to one call of finish, as a call of the Receiver, once the session's packets arrive
	// here. The owner keeps its socket until then, since its kernel would otherwise reset the connection.
	Adopt(adoption Adoption, finish func())
	Discard()
}

// ReceiverEffects is the standby's side of a channel.
type ReceiverEffects interface {
	NewReplica(sessionID string) ReplicaEffects
	// FindPayloadStore returns nil if the connection with streamID has ended.
	FindPayloadStore(streamID uint64) *PayloadStore
	Ask(arbiterName string, request Message)
	// Wake must lead to a call of Receiver.TakeAck. HandleBatch needs one without it.
	Wake()
}

type replica struct {
	effects     ReplicaEffects
	epoch       uint32
	state       []byte
	attachments map[uint64][]byte
	offer       *contest
}

// Receiver is the standby's end of a channel.
type Receiver struct {
	effects ReceiverEffects
	now     time.Duration
	phase   receiverPhase
	// batch is the number of the last applied one.
	batch           uint64
	batchTime       time.Duration
	takeoverTimeout time.Duration
	replicas        map[uint64]*replica
	spareState      []byte
	payloads        *PayloadStore
	// voters are those of the latest term, and term is its ballot while that is undecided.
	voters []Voter
	term   *contest
	// contests has the undecided ballots, by id.
	contests map[uint64]*contest
	// unsentFinals are for the owner, and publications for the arbiters.
	unsentFinals []Vote
	publications []*publication
	// adoptionCount counts the unfinished ones.
	adoptionCount int
}

type receiverPhase uint8

const (
	receiverConnected receiverPhase = iota
	receiverDisconnected
	// receiverFinished has no replicas, and applies no batch.
	receiverFinished
)

// NewReceiver returns the receiver of a new connection.
func NewReceiver(effects ReceiverEffects) *Receiver {
	return &Receiver{effects: effects, replicas: map[uint64]*replica{}, contests: map[uint64]*contest{}}
}

// HandleBatch takes a result of Channel.TakeBatch. After an error, the caller disconnects.
func (r *Receiver) HandleBatch(batch []byte) error {
	if r.phase != receiverConnected {
		return nil
	}
	if r.term != nil && r.term.cause == causeSilence {
		r.decideContest(r.term, SideOwner)
	}
	input := reader{data: batch}
	r.takeoverTimeout = time.Duration(input.readNumber()) * TickInterval
	for input.hasData() {
		r.applyRecord(&input)
	}
	if input.err != nil {
		r.discardReplicas() // A part of a batch is no state of the owner.
		return fmt.Errorf("batch %d: %w", r.batch+1, input.err)
	}
	r.batch, r.batchTime = r.batch+1, r.now
	return nil
}

func (r *Receiver) applyRecord(input *reader) {
	kind, index := input.readNumber(), input.readNumber()
	switch stored := r.replicas[index]; kind {
	case recordTerm:
		r.startTerm(index, input)
	case recordStart:
		if epoch, id := input.readNumber(), input.readBytes(); input.err == nil && stored == nil {
			r.replicas[index] = &replica{effects: r.effects.NewReplica(string(id)), epoch: uint32(epoch)}
		} else {
			input.fail()
		}
	case recordLog:
		if data := input.readBytes(); r.cancelOffer(stored) {
			stored.effects.AppendLog(data)
		}
	case recordState:
		r.applyState(stored, input)
	case recordEnd:
		if r.cancelOffer(stored) {
			delete(r.replicas, index)
			stored.effects.Discard()
		}
	case recordOffer:
		if id := input.readNumber(); r.cancelOffer(stored) && input.err == nil {
			stored.offer = r.addContest(id, index)
			stored.effects.Prepare(id, stored.buildAdoption())
		}
	case recordPayloadStream:
		if r.payloads = r.effects.FindPayloadStore(index); r.payloads == nil {
			input.fail()
		}
	case recordPayload:
		if r.payloads == nil || !r.applyPayload(r.payloads.takePayload(index)) {
			input.fail()
		}
	default:
		input.fail()
	}
}

func (r *Receiver) applyPayload(data []byte) (isValid bool) {
	defer releasePayloadBuffer(data)
	input := reader{data: data}
	for input.hasData() {
		r.applyRecord(&input)
	}
	return len(data) > 0 && input.err == nil
}

func (r *Receiver) applyState(stored *replica, input *reader) {
	difference := input.readBytes()
	if !r.cancelOffer(stored) { // It has been transferred.
		readAttachments(input, nil)
		return
	}
	state, err := applyDifference(r.spareState[:0], stored.state, difference)
	if stored.state, r.spareState = append(stored.state[:0], state...), state; err != nil {
		input.fail()
	}
	stored.attachments = readAttachments(input, stored.attachments)
}

func (r *replica) buildAdoption() Adoption {
	return Adoption{State: slices.Clone(r.state), Attachments: r.attachments, Epoch: r.epoch + 1, IsTransfer: r.offer != nil}
}

// cancelOffer precedes each change of a replica, which shows that its owner has won the ballot.
// It reports whether the replica exists.
func (r *Receiver) cancelOffer(stored *replica) bool {
	if stored != nil && stored.offer != nil {
		r.decideContest(stored.offer, SideOwner)
	}
	return stored != nil
}

func (r *Receiver) startTerm(id uint64, input *reader) {
	if r.term != nil {
		r.decideContest(r.term, SideOwner)
	}
	r.voters = nil
	for count := input.readNumber(); count > 0 && input.err == nil; count-- {
		r.voters = append(r.voters, Voter{Name: string(input.readBytes()), Incarnation: input.readNumber(), IsSwitch: input.readNumber() != 0})
	}
	r.term = r.addContest(id, 0)
}

// TakeAck appends the next acknowledgement to buffer.
func (r *Receiver) TakeAck(buffer []byte, availability Availability) []byte {
	buffer = appendNumbers(buffer, r.batch, uint64(availability))
	for _, final := range r.unsentFinals {
		buffer = appendNumbers(buffer, final.Ballot, uint64(final.Side), final.Batch)
	}
	r.unsentFinals = nil
	return buffer
}

// listReplicaIndexes has a deterministic order.
func (r *Receiver) listReplicaIndexes() []uint64 { return slices.Sorted(maps.Keys(r.replicas)) }

func (r *Receiver) discardReplicas() {
	for _, id := range slices.Sorted(maps.Keys(r.contests)) {
		r.decideContest(r.contests[id], SideOwner)
	}
	for _, index := range r.listReplicaIndexes() {
		r.replicas[index].effects.Discard()
	}
	r.phase, r.replicas = receiverFinished, nil
}
