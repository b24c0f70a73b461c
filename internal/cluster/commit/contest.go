package commit

import (
	"maps"
	"slices"
	"time"
)

const (
	// splitTimeout is when a standby gives up a ballot in which both sides have votes, and neither a quorum.
	splitTimeout = 500 * time.Millisecond
	// replicaTimeout is the silence after which a standby discards what it could not adopt.
	replicaTimeout = time.Minute
	// publicationTimeout bounds the attempts to give an arbiter a final vote.
	publicationTimeout = 30 * time.Second
)

type contestCause uint8

const (
	// causeNone has not asked any arbiter.
	causeNone contestCause = iota
	// causeSilence is given up at the owner's next batch.
	causeSilence
	causeRequest
)

// contest is the standby's side of a ballot.
type contest struct {
	*ballot
	// replicaIndex is 0 for a term.
	replicaIndex uint64
	cause        contestCause
	startTime    time.Duration
	// adoptionCount counts those that precede the final vote.
	adoptionCount int
}

// publication is a final vote that some arbiters have not confirmed.
type publication struct {
	final    Vote
	voters   []Voter
	deadline time.Duration
}

func (r *Receiver) addContest(id, replicaIndex uint64) *contest {
	r.contests[id] = &contest{ballot: newBallot(id, SideStandby, r.voters), replicaIndex: replicaIndex}
	return r.contests[id]
}

func (r *Receiver) startContest(c *contest, cause contestCause) {
	if c == nil {
		return
	}
	if c.cause == causeNone {
		c.startTime = r.now
		c.readVotes(r.effects.Ask)
	}
	c.cause = max(c.cause, cause)
}

// RequestTakeover asks the arbiters for the sessions, even if their owner still sends batches.
func (r *Receiver) RequestTakeover() { r.startContest(r.term, causeRequest) }

// HandleDisconnect reports the end of the connection.
func (r *Receiver) HandleDisconnect() {
	r.phase = max(r.phase, receiverDisconnected)
	r.RequestTakeover()
}

// AnswerOffer reports the result of ReplicaEffects.Prepare.
func (r *Receiver) AnswerOffer(offer uint64, isAccepted bool) {
	if c := r.contests[offer]; isAccepted {
		r.startContest(c, causeRequest)
	} else if c != nil {
		r.decideContest(c, SideOwner)
	}
}

// IsTakingOver reports whether a takeover awaits its ballot or an adoption.
func (r *Receiver) IsTakingOver() bool {
	return r.term != nil && r.term.cause != causeNone || r.phase == receiverFinished && r.adoptionCount > 0
}

// IsOwnerSilent reports whether a heartbeat is overdue.
func (r *Receiver) IsOwnerSilent() bool {
	return r.phase != receiverConnected || r.now-r.batchTime > 2*heartbeatInterval
}

// IsDone reports whether the receiver needs no more calls, and its connection can be closed.
func (r *Receiver) IsDone() bool {
	return r.phase == receiverFinished && r.adoptionCount == 0 && len(r.publications) == 0
}

// Tick advances the time by TickInterval.
func (r *Receiver) Tick() {
	r.now += TickInterval
	if r.now%requestInterval == 0 {
		r.repeatRequests()
	}
	silence := r.now - r.batchTime
	if r.phase == receiverDisconnected && len(r.contests) == 0 || silence >= max(replicaTimeout, 2*r.takeoverTimeout) {
		r.discardReplicas()
	} else if silence >= r.takeoverTimeout && slices.ContainsFunc(r.voters, func(voter Voter) bool { return voter.IsSwitch }) {
		// Without a switch no flow could move, so an owner that may return keeps its sessions.
		r.startContest(r.term, causeSilence)
	}
}

func (r *Receiver) repeatRequests() {
	for _, id := range slices.Sorted(maps.Keys(r.contests)) {
		if c := r.contests[id]; c.isSplit() && r.now-c.startTime >= splitTimeout {
			r.decideContest(c, SideOwner)
		} else if c.cause != causeNone {
			c.readVotes(r.effects.Ask)
		}
	}
	r.publications = slices.DeleteFunc(r.publications, func(p *publication) bool { return len(p.voters) == 0 || r.now >= p.deadline })
	for _, p := range r.publications {
		r.publishFinal(p)
	}
}

func (r *Receiver) publishFinal(p *publication) {
	for _, voter := range p.voters {
		r.effects.Ask(voter.Name, Message{Vote: p.final})
	}
}

// HandleReply takes an arbiter's reply to a request of this receiver.
func (r *Receiver) HandleReply(arbiterName string, reply Message) {
	if c := r.contests[reply.Ballot]; c != nil {
		if c.handleReply(arbiterName, reply, r.effects.Ask); c.getWinner() != SideNone {
			r.decideContest(c, c.getWinner())
		}
	} else if index := slices.IndexFunc(r.publications, func(p *publication) bool { return p.final.Ballot == reply.Ballot }); index >= 0 && reply.IsFinal {
		p := r.publications[index]
		p.voters = slices.DeleteFunc(p.voters, func(voter Voter) bool { return voter.Name == arbiterName })
	}
}

// decideContest is irrevocable. The standby may always decide for the owner.
func (r *Receiver) decideContest(c *contest, winner Side) {
	c.final = Vote{Ballot: c.id, Side: winner, IsFinal: true, Batch: r.batch}
	delete(r.contests, c.id)
	switch stored := r.replicas[c.replicaIndex]; {
	case c == r.term:
		if r.term = nil; winner == SideStandby {
			r.adoptReplicas(c)
		}
	case winner == SideStandby:
		r.adoptReplica(c.replicaIndex, c)
	default:
		stored.offer = nil
		stored.effects.Cancel()
	}
	r.announceResult(c)
}

func (r *Receiver) announceResult(c *contest) {
	if c.adoptionCount > 0 {
		return
	}
	r.unsentFinals = append(r.unsentFinals, c.final)
	r.effects.Wake()
	if c.cause != causeNone && !c.hasQuorum(SideOwner, voterForOwner) {
		p := &publication{final: c.final, voters: slices.Clone(c.voters), deadline: r.now + publicationTimeout}
		r.publications = append(r.publications, p)
		r.publishFinal(p)
	}
}

func (r *Receiver) adoptReplicas(c *contest) {
	for _, index := range r.listReplicaIndexes() {
		stored := r.replicas[index]
		if stored.offer != nil { // The owner learns of this one from the term's result.
			delete(r.contests, stored.offer.id)
		}
		if len(stored.state) > 0 {
			r.adoptReplica(index, c)
		}
	}
	r.discardReplicas()
}

func (r *Receiver) adoptReplica(index uint64, c *contest) {
	stored := r.replicas[index]
	delete(r.replicas, index)
	r.adoptionCount, c.adoptionCount = r.adoptionCount+1, c.adoptionCount+1
	stored.effects.Adopt(stored.buildAdoption(), func() {
		r.adoptionCount, c.adoptionCount = r.adoptionCount-1, c.adoptionCount-1
		r.announceResult(c)
	})
}
