package session

import (
	"time"

	"decoysplice/internal/protocol"
)

// The parts of a Machine, from the lowest up. Each has a field for every part that it calls, and none for a higher one.

// conversation is the state that several parts need. Its methods open, close and promote legs, and append to the transcript.
type conversation struct {
	*environment

	tier      protocol.Tier
	legs      legList
	primary   *leg // nil during a failover
	nextLegID LegID
	// epoch counts promotions. A former primary stays open until durableEpoch reaches that of its successor.
	epoch, durableEpoch uint32
	// pinCause says why the session can have no follower. It is empty otherwise.
	pinCause string
	// needsLockstep is set once a replay that overlapped its commands has met a difference.
	needsLockstep bool
	// repliedOffset is the transcript's size after the last output other than echo.
	repliedOffset int64

	inputs          inputQueue
	exchanges       exchangeList
	undeliveredSize int

	handoff  handoffState
	debt     debtState
	voters   voterState
	failover failoverState
	visit    visitState
	refusals refusalState
	log      deltaLog
	written  writtenDecoys

	// closeReason is set once the conversation is over.
	closeReason string
}

// closer ends the session, after its last handoff and its last deltas.
type closer struct {
	*conversation
	// requestedClose is the closeReason of a session that waits for a last handoff.
	requestedClose string
	// endReason is that of HandleEnd.
	endReason string
	// flushStartTime is when a regular close began to wait for Effects.HasUnsentOutput, or 0.
	flushStartTime time.Duration
	closeCause     CloseCause
	closeDeadline  time.Duration
	finished       bool
}

// legFailures closes a leg that has failed, and starts what its role requires.
type legFailures struct {
	*conversation
	closer *closer
	// failureCount counts the primaries that failed since the last delivered output.
	failureCount int
	// firstIndependentLegID is the first leg that was opened after the last counted failure.
	firstIndependentLegID LegID
	// answeredScan ends at or before repliedOffset. A successor repeats it.
	answeredScan determinismScan `snapshot:"-"`
}

// visitKeeper keeps the primary in step with its visit's token and log.
type visitKeeper struct {
	*conversation
	closer   *closer
	failures *legFailures
	// hasAttached is set once the first primary has reached a decoy.
	hasAttached bool
}

// replayer moves followers through the transcript, and verifies their replies and state.
type replayer struct {
	*conversation
	failures    *legFailures
	keeper      *visitKeeper
	speculation speculationState
}

// jointReplayer replays the overlapping connections of a visit into one slot.
type jointReplayer struct {
	*conversation
	keeper   *visitKeeper
	replayer *replayer
}

// voting keeps voters, and decides votes.
type voting struct {
	*conversation
	replayer *replayer
}

// handoffDriver opens, claims and promotes targets.
type handoffDriver struct {
	*conversation
	keeper   *visitKeeper
	replayer *replayer
}

// failoverDriver replaces a primary that has failed, hangs or is unreachable.
type failoverDriver struct {
	*conversation
	closer   *closer
	failures *legFailures
	replayer *replayer
	voting   *voting
}

// dispatcher sends the attacker's inputs to the primary.
type dispatcher struct {
	*conversation
	keeper   *visitKeeper
	replayer *replayer
	voting   *voting
}

// deliverer releases the primary's output to the attacker.
type deliverer struct {
	*conversation
	closer   *closer
	failures *legFailures
	keeper   *visitKeeper
	voting   *voting
	// deliveryIndex is that of the primary's channel whose output is delivered next.
	deliveryIndex int
}

func newMachine(options Options) *Machine {
	shared := newEnvironment(options)
	base := &conversation{
		environment: shared, tier: protocol.Cheap,
		inputs: inputQueue{environment: shared}, handoff: handoffState{environment: shared}, voters: voterState{environment: shared}, refusals: refusalState{environment: shared},
		debt: debtState{environment: shared},
	}
	m := &Machine{conversation: base}
	m.closer = &closer{conversation: base}
	m.failures = &legFailures{conversation: base, closer: m.closer}
	m.keeper = &visitKeeper{conversation: base, closer: m.closer, failures: m.failures}
	m.replayer = &replayer{conversation: base, failures: m.failures, keeper: m.keeper}
	m.joint = &jointReplayer{conversation: base, keeper: m.keeper, replayer: m.replayer}
	m.voting = &voting{conversation: base, replayer: m.replayer}
	m.handoffs = &handoffDriver{conversation: base, keeper: m.keeper, replayer: m.replayer}
	m.failovers = &failoverDriver{conversation: base, closer: m.closer, failures: m.failures, replayer: m.replayer, voting: m.voting}
	m.dispatcher = &dispatcher{conversation: base, keeper: m.keeper, replayer: m.replayer, voting: m.voting}
	m.deliverer = &deliverer{conversation: base, closer: m.closer, failures: m.failures, keeper: m.keeper, voting: m.voting}
	return m
}
