package commit

// Side is a party of a ballot.
type Side uint8

// The sides.
const (
	SideNone Side = iota
	SideOwner
	SideStandby
)

// Vote is an arbiter's entry for one ballot.
type Vote struct {
	Ballot uint64
	Side   Side
	// IsFinal marks the standby's own statement of the result: it has adopted the
	// sessions as of Batch, or has given the ballot up.
	IsFinal bool
	Batch   uint64
}

// Message is a request to an arbiter, or its reply. A request with SideNone only reads.
type Message struct {
	Vote
	// Incarnation identifies the arbiter's memory.
	Incarnation uint64
	// Round is copied from a request to its reply.
	Round uint64
}

// Arbiter gives its vote in each ballot to the first side that asks. It stores nothing on disk:
// a ballot names the incarnations of its arbiters, so one that has restarted cannot vote twice.
type Arbiter struct {
	incarnation uint64
	voteLimit   int
	votes       map[uint64]Vote
}

// NewArbiter requires a random incarnation. Past voteLimit ballots, it starts the next one.
func NewArbiter(incarnation uint64, voteLimit int) *Arbiter {
	return &Arbiter{incarnation: incarnation, voteLimit: voteLimit, votes: map[uint64]Vote{}}
}

// HandleRequest returns the reply.
func (a *Arbiter) HandleRequest(request Message) Message {
	if len(a.votes) >= a.voteLimit {
		a.incarnation++
		clear(a.votes)
	}
	vote, hasVoted := a.votes[request.Ballot]
	vote.Ballot = request.Ballot
	if request.IsFinal || !hasVoted && request.Side != SideNone && request.Incarnation == a.incarnation {
		vote, a.votes[request.Ballot] = request.Vote, request.Vote
	}
	return Message{Vote: vote, Incarnation: a.incarnation, Round: request.Round}
}
