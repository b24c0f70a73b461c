package session

import (
	"bytes"
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

const (
	// ballotSizeLimit is the length of the prefix on which a long reply is judged.
	ballotSizeLimit = followerQueueLimit
	// A proxy that notices a deadline over stallThreshold late has stalled. It
	// then has readTimeout to read the replies that were waiting in its sockets.
	stallThreshold = 2 * time.Millisecond
	readTimeout    = 10 * time.Millisecond
	// loggedReplyLimit bounds the text of a losing reply in a vote event.
	loggedReplyLimit = 16 << 10
)

// Verdicts of a ballot.
const (
	verdictClean    = "clean"
	verdictGiveaway = "giveaway"
	verdictLate     = "late"
)

// vote is an undecided vote. Voters receive the risky input as the next entry
// of the transcript.
type vote struct {
	deadline, fallbackDelay time.Duration
	// rejected lists the legs whose reply has a giveaway.
	rejected []LegID
	// readDeadline is zero until the deadline has been noticed, and later than it after a stall.
	readDeadline time.Duration
	// judgments keeps long replies from being judged in each step.
	judgments map[LegID]judgment
}

// judgment is the result of Policy.JudgeReply for a queue of size bytes.
type judgment struct {
	size int
	text []byte
	rule string
}

// ballot is the state of one leg's reply.
type ballot struct {
	leg     *leg
	verdict string
	rule    string
	text    []byte
}

func (vt *voting) beginVote(x *exchange) {
	timeout, fallbackDelay := vt.rules.DrawVoteTimeout()
	x.vote = &vote{deadline: vt.now + timeout, fallbackDelay: fallbackDelay, judgments: map[LegID]judgment{}}
	x.elected = false
	vt.voters.activateVoters()
	vt.voters.extendHorizon()
	vt.failover.retry = backoff{}
}

// judgeRest is given the next output of x on a cheap decoy.
func (vt *voting) judgeRest(x *exchange, output protocol.Message) {
	if !x.hasRiskyRest || x.vote != nil || x.isHeadJudged {
		return
	}
	x.isHeadJudged = true
	if _, rule := vt.rules.JudgeReply([]protocol.Message{output}); rule != "" {
		vt.beginVote(x)
		vt.changed = true
	}
}

// repeatUndeliveredVotes follows the failure of a winner whose reply was queued.
func (vt *voting) repeatUndeliveredVotes() {
	for _, x := range vt.exchanges {
		if x.elected {
			vt.beginVote(x)
		}
	}
}

// hasElectedReply reports whether further votes must wait: a promotion would
// replace the elected reply with one that no vote has accepted.
func (list exchangeList) hasElectedReply() bool {
	return slices.ContainsFunc(list, func(x *exchange) bool { return x.elected })
}

// observeVoteDeadlines precedes each event.
func (list exchangeList) observeVoteDeadlines(now time.Duration) {
	for _, x := range list {
		switch v := x.vote; {
		case v == nil || v.readDeadline != 0 || now < v.deadline:
		case now > v.deadline+stallThreshold:
			v.readDeadline = now + readTimeout
		default:
			v.readDeadline = v.deadline
		}
	}
}

func (vt *voting) decideVotes() {
	for _, x := range vt.exchanges {
		if x.vote != nil {
			vt.scheduleWakeup(x.vote.deadline)
		}
		if x.vote == nil || vt.primary == nil || x != vt.exchanges.findOldestExchange(x.channel) || vt.exchanges.hasElectedReply() {
			continue
		}
		decisionTime := min(x.releaseTime, x.vote.deadline)
		vt.scheduleWakeup(decisionTime)
		if vt.now >= decisionTime {
			vt.decideVote(x)
		}
	}
}

// decideVote takes the first clean reply, preferring the primary's. It falls
// back to the primary at the deadline, or once all of three or more replies have a giveaway.
func (vt *voting) decideVote(x *exchange) {
	ballots := []ballot{vt.castBallot(x, vt.primary, Never)}
	arrivalDeadline := x.vote.deadline
	if ballots[0].verdict == verdictGiveaway {
		arrivalDeadline = max(arrivalDeadline, x.vote.readDeadline)
	}
	for _, l := range vt.legs {
		if l.isVoter() {
			ballots = append(ballots, vt.castBallot(x, l, arrivalDeadline))
		}
	}
	var winner *leg
	pendingCount := 0
	for _, b := range ballots {
		if b.verdict == verdictGiveaway && !slices.Contains(x.vote.rejected, b.leg.id) {
			// The vote stays open for one more step, which may add a substitute.
			x.vote.rejected, vt.changed = append(x.vote.rejected, b.leg.id), true
			pendingCount++
		}
		if b.verdict == verdictClean && winner == nil {
			winner = b.leg
		} else if b.verdict == verdictLate {
			pendingCount++
		}
	}
	fallback := winner == nil
	if fallback {
		if len(x.vote.rejected) <= voterCount && vt.isReproducible() {
			pendingCount++ // A further decoy may become available.
		}
		if pendingCount > 0 {
			if deadline := max(x.vote.deadline, x.vote.readDeadline); vt.now < deadline {
				vt.scheduleWakeup(deadline)
				return
			}
			x.releaseTime = max(x.releaseTime, vt.now+x.vote.fallbackDelay)
		}
		winner = vt.primary
	}
	vt.effects.Record(describeVote(x, winner, fallback, ballots))
	x.vote, x.elected, vt.changed = nil, !fallback, true
	x.hasRiskyRest = (x.hasRiskyRest || x.isFlushed) && (!fallback || ballots[0].verdict != verdictGiveaway)
	if winner != vt.primary {
		oldRole := roleRetired
		if ballots[0].verdict == verdictLate {
			oldRole = roleVoter
		}
		vt.promoteFollower(winner, event.CauseVote, oldRole)
	}
}

func (vt *voting) castBallot(x *exchange, l *leg, arrivalDeadline time.Duration) ballot {
	late := ballot{leg: l, verdict: verdictLate}
	if l.isVoter() {
		l.verifyOpenExchanges()
	}
	c := l.ensureChannel(x.channel)
	queue := &c.actual
	// The timer can be late, so a voter's reply is checked against the deadline itself.
	if queue.isEmpty() || l.isVoter() && (!vt.isPromotable(l) || c.arrivalTime > arrivalDeadline) {
		return late
	}
	// An unfinished reply is judged on its prefix only at the deadline.
	isComplete := queue.endCount > 0 || x.isFlushed
	isFinal := isComplete || l.getQueuedSize() >= ballotSizeLimit || vt.now >= max(x.vote.deadline, x.vote.readDeadline)
	judged := x.vote.judgments[l.id]
	if judged.size != queue.size && (isFinal || queue.size <= partialComparisonLimit) {
		judged.text, judged.rule = vt.rules.JudgeReply(x.omitEcho(queue.getFirstReply()))
		if judged.size = queue.size; judged.size > partialComparisonLimit || judged.rule != "" {
			x.vote.judgments[l.id] = judged
		}
	}
	switch {
	case judged.rule != "":
		return ballot{leg: l, verdict: verdictGiveaway, rule: judged.rule, text: judged.text}
	case !isFinal || !isComplete && queue.size < ballotSizeLimit && len(bytes.TrimSpace(judged.text)) == 0:
		return late
	}
	return ballot{leg: l, verdict: verdictClean, text: judged.text}
}

func describeVote(x *exchange, winner *leg, fallback bool, ballots []ballot) event.Vote {
	details := event.Vote{Command: x.command, Winner: winner.decoy, Fallback: fallback}
	for _, b := range ballots {
		entry := event.Ballot{Decoy: b.leg.decoy, Verdict: b.verdict, Rule: b.rule}
		if b.verdict == verdictLate {
			c := b.leg.ensureChannel(x.channel)
			entry.IsReadInTime = new(c.actual.endCount > 0 && c.arrivalTime <= x.vote.deadline)
		}
		if b.leg != winner {
			entry.Reply = string(b.text[:min(len(b.text), loggedReplyLimit)])
		}
		details.Ballots = append(details.Ballots, entry)
	}
	return details
}
