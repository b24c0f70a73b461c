// Package forecast learns when a session's replay has to start. Most sessions never
// escalate, and one that does usually thinks before its trigger, so a replay can wait
// until the session is idle after a command that triggers have followed.
//
// A context is the class of a session's last command, with the different class before it.
// Each has two budgets of CPU time, which escalations refill and unused replays spend.
// While machines are idle, that time costs nothing, and every session that lingers is replayed.
//
// A forecast decides when a replay starts, never whether it is verified. An attacker
// who trains the table can make a handoff slow, but no replay waits for more than maximumDebt.
package forecast

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// handoffValue is the CPU time that one unnoticed handoff is worth.
	handoffValue = 30 * time.Second
	// A budget holds the value of a few handoffs.
	budgetLimit = 4 * handoffValue
	// A new context has initialBudget for any replay, and the rest of handoffValue for sessions that outlast lingerTimeout.
	initialBudget = 4 * time.Second
	// lingerTimeout exceeds the time in which a nearby client closes after its last reply.
	lingerTimeout = 25 * time.Millisecond
	// chargeLimit bounds the charge for one session, since a long one is also worth more.
	chargeLimit = 60 * time.Millisecond
	// Scripts repeat. A context that has led to no trigger spends its budgets once trialCount
	// sessions have gone on from it. A session that ends there may have given up instead.
	trialCount = 24
	// initialReservationCount is the number of reservations that are made before any has been of use.
	initialReservationCount = 32
	// maximumDebt leaves half of the default hold timeout for a trigger that no forecast has expected.
	maximumDebt = 125 * time.Millisecond
	// pathLength is the number of contexts before a trigger that learn from it.
	pathLength = 8
	// One session in samplingInterval is replayed at once, which keeps the latencies for pacing current.
	samplingInterval = 64
	// The table has bucketCount buckets of bucketSize contexts.
	bucketCount, bucketSize = 1024, 4
)

// NoTimeout is the IdleTimeout of a context that no trigger is expected to follow.
const NoTimeout = time.Duration(math.MaxInt64 / 2)

// Allowance is how far a follower may lag. Its zero value permits no lag.
type Allowance struct {
	// Debt is the replay time that fits into the attacker's think time before a trigger.
	Debt time.Duration
	// IdleTimeout is how long after the last reply all debt is due. A client that has finished leaves before it.
	IdleTimeout time.Duration
}

// Step is an input that has a reply, or the end of a session.
type Step struct {
	// Class is equal for inputs that run the same programs.
	Class string
	// ThinkTime has passed since the last reply. IsCommand is set if a client's script, and not its library, has chosen that time.
	ThinkTime time.Duration
	IsCommand bool
	// Cost estimates the CPU time of a replay of the earlier steps, with its slot.
	Cost time.Duration
	// HasSpareCPU is set if a replay would delay no other session.
	HasSpareCPU bool
}

var seed = maphash.MakeSeed()

// Table holds the history of contexts. The zero value is an empty table. It is safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	// Each bucket is ordered from the most to the least recently used context.
	buckets      [bucketCount][bucketSize]context
	sessionCount int
}

type context struct {
	hash uint64
	// idleBudget pays for the replays of idle sessions, and is refilled if the next input is a trigger.
	// pathBudget pays for a debt below maximumDebt, and is refilled by one of the next pathLength inputs.
	idleBudget, pathBudget budget
	// leads holds the think times before those triggers.
	leads thinkTimes
}

type budget struct {
	balance     time.Duration
	hasRefilled bool
}

// spend charges cost, or a trial's share of trialBudget if that is more and no trigger has refilled b.
func (b *budget) spend(cost, trialBudget time.Duration) {
	charge := min(cost, chargeLimit)
	if !b.hasRefilled {
		charge = max(charge, (trialBudget+trialCount-1)/trialCount)
	}
	b.balance = max(b.balance-charge, 0)
}

func (b *budget) refill() { *b = budget{min(b.balance+handoffValue, budgetLimit), true} }

// findContextLocked adds the context, with the given balances, if it is missing.
func (t *Table) findContextLocked(hash uint64, idleBalance, pathBalance time.Duration) *context {
	bucket := &t.buckets[hash%bucketCount]
	index := 0
	for index < bucketSize-1 && bucket[index].hash != hash {
		index++
	}
	found := bucket[index]
	if found.hash != hash {
		found = context{hash: hash, idleBudget: budget{balance: idleBalance}, pathBudget: budget{balance: pathBalance}}
	}
	copy(bucket[1:], bucket[:index])
	bucket[0] = found
	return &bucket[0]
}

// Session follows the steps of one session. It is not safe for concurrent use.
type Session struct {
	table *Table
	// path has the latest contexts, the current one last. It starts with rootHash, the context of a login.
	path                 []uint64
	rootHash, classHash  uint64
	thinkTimes           thinkTimes
	allowance            Allowance
	last                 Step
	isSampled, isSettled bool
	// hasIdled is set once the session has outlasted the idle timeout of its context, and hasEntered if the last step began that context.
	hasIdled, hasEntered bool
	// needsReservation is the verdict of the root context.
	needsReservation bool
}

// StartSession returns the forecast of a session that has sent no input yet. Its slot costs slotCost.
func (t *Table) StartSession(protocolName string, slotCost time.Duration) Session {
	hash := maphash.String(seed, protocolName)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	root := t.findContextLocked(hash, initialReservationCount*slotCost, 0)
	needsReservation := root.idleBudget.balance > 0
	root.idleBudget.spend(slotCost, 0)
	t.sessionCount++
	return Session{table: t, path: []uint64{hash}, rootHash: hash, needsReservation: needsReservation, isSampled: t.sessionCount%samplingInterval == 0}
}

// NeedsReservation reports whether enough sessions escalate on their first input to lease a slot at each login.
func (s *Session) NeedsReservation() bool { return s.needsReservation }

// ObserveStep returns the allowance that applies from step on.
func (s *Session) ObserveStep(step Step) Allowance {
	s.observeThinkTime(step)
	classHash := maphash.String(seed, step.Class)
	if s.last, s.hasEntered = step, classHash != s.classHash; !s.hasEntered || s.isSettled {
		return s.allowance
	}
	hash := maphash.Comparable(seed, [3]uint64{s.rootHash, s.classHash, classHash})
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.chargeContextLocked(step.Cost, true)
	s.path, s.classHash = append(slices.Delete(s.path, 0, max(len(s.path)-pathLength, 0)), hash), classHash
	if entered := s.table.findContextLocked(hash, handoffValue, initialBudget); !s.isSampled {
		s.allowance = entered.computeAllowance(s.thinkTimes, step.HasSpareCPU)
	}
	return s.allowance
}

func (s *Session) observeThinkTime(step Step) {
	s.hasIdled = s.hasIdled || step.ThinkTime >= s.allowance.IdleTimeout
	if step.IsCommand {
		s.thinkTimes.addSample(step.ThinkTime)
	}
}

func (s *Session) chargeContextLocked(cost time.Duration, hasGoneOn bool) {
	var idleTrial, pathTrial time.Duration
	if hasGoneOn {
		idleTrial, pathTrial = handoffValue, initialBudget
	}
	if hash := s.path[len(s.path)-1]; hash != s.rootHash {
		left := s.table.findContextLocked(hash, handoffValue, initialBudget)
		if left.pathBudget.spend(cost, pathTrial); s.hasIdled {
			left.idleBudget.spend(cost, idleTrial)
		}
	}
	s.hasIdled = false
}

// computeAllowance takes the session's own think times for those before a trigger, until it knows enough of these.
func (c *context) computeAllowance(own thinkTimes, hasSpareCPU bool) Allowance {
	const idleShare, idleTimeoutLimit = 8, 50 * time.Millisecond
	lead := c.leads.mergePrior(own).estimateMinimum()
	idleTimeout := min(lead/idleShare, idleTimeoutLimit)
	allowance := Allowance{Debt: maximumDebt, IdleTimeout: NoTimeout}
	if c.pathBudget.balance > 0 {
		allowance.Debt = min(lead-idleTimeout, maximumDebt)
	}
	switch b := c.idleBudget; {
	case b.balance > handoffValue-initialBudget, b.balance > 0 && b.hasRefilled:
		allowance.IdleTimeout = idleTimeout
	case b.balance > 0, hasSpareCPU:
		allowance.IdleTimeout = max(idleTimeout, lingerTimeout)
	}
	return allowance
}

// ObserveEscalation reports that the last step, or its reply, was a trigger.
func (s *Session) ObserveEscalation() {
	path := s.path
	if s.hasEntered {
		path = path[:len(path)-1]
	}
	if s.isSettled || s.last.Class == "" {
		return
	}
	s.isSettled = true
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	for index, hash := range path {
		passed := s.table.findContextLocked(hash, 0, 0)
		passed.pathBudget.refill()
		if passed.leads.addSample(s.last.ThinkTime); index == len(path)-1 {
			passed.idleBudget.refill()
		}
	}
}

// ObserveClose reports the end of the session.
func (s *Session) ObserveClose(step Step) {
	if !s.isSettled {
		s.isSettled = true
		s.observeThinkTime(step)
		s.table.mutex.Lock()
		defer s.table.mutex.Unlock()
		s.chargeContextLocked(step.Cost, false)
	}
}
