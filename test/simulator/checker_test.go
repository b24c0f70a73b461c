package simulator

import (
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// The invariants. A violation is reported under one of these names.
const (
	invariantCapture     = "input is on two machines before a reply"
	invariantCoherence   = "the output is that of one server"
	invariantIdentifiers = "identifiers stay valid"
	invariantReplay      = "a decoy gets each input once and in order"
	invariantPromotion   = "only a verified follower is promoted"
	invariantCommit      = "the log names the owner before its first byte"
	invariantLease       = "the slot of a primary is claimed and retained"
	invariantRetirement  = "the old primary is closed after the commit"
	invariantVote        = "the rules choose the reply of a vote"
	invariantLegs        = "each leg is closed once"
	invariantBounds      = "queues are bounded"
	invariantHandoff     = "a handoff commits or aborts in time"
	invariantAnswers     = "every input is answered"
	invariantState       = "no state is rolled back"
	invariantLog         = "the visit's log has each confirmed write once"
	invariantResult      = "an input fails only if no full machine can answer it"
	invariantLiveness    = "a healthy decoy keeps the session going"
	invariantTermination = "the session ends"
)

const (
	// queueLimit is the send window plus the largest simulated message.
	queueLimit = 256<<10 + 80<<10
	// openLegLimit applies at one time, and totalLegLimit to a whole session.
	openLegLimit, totalLegLimit = 16, 400
)

// checker has its own model of a session, which it builds from the machine's
// inputs and effects and from the simulated disks. It reads no state of the
// machine and uses no comparison code of the product.
type checker struct {
	*world
	// inputs omits OutOfBand inputs and the closes of channels, and starts with those sent to a decoy, in that
	// order. inputSequences has the records of all.
	inputs         []protocol.Message
	inputSequences []int
	// These are the lengths of prefixes of those slices.
	durableCount, consumedCount, sentCount int

	delivered       streams
	undeliveredSize int
	// fileNames holds the delivered names by serial number.
	fileNames map[string]string

	// appendedWrites and confirmedWrites hold serial numbers.
	appendedWrites, confirmedWrites []string
	// finishedCount counts the confirmedWrites whose replies have ended.
	finishedCount int

	ownership
	votes        map[string]*voteHistory // by serial number
	terminals    map[uint32]*terminalHistory
	finishReason string
	finishTime   time.Duration
	// activityTime is the time of the last consumed input or delivered output.
	activityTime time.Duration
}

// legHistory is the checker's model of one leg.
type legHistory struct {
	produced               streams
	lastOutputs            map[uint32]arrival // by channel
	inputCount, unsentSize int
	// logVersion is that of the last delta of the peer that the leg was sent.
	logVersion int
	// ownerSequence is the record that made the leg the owner, and
	// successorSequence the one that replaced it.
	ownerSequence, successorSequence int
}

type arrival struct {
	time       time.Duration
	isBoundary bool
}

func newChecker(w *world) *checker {
	return &checker{
		world: w, delivered: streams{}, fileNames: map[string]string{},
		votes: map[string]*voteHistory{}, terminals: map[uint32]*terminalHistory{},
	}
}

func (c *checker) observeInput(input protocol.Message, sequence int) {
	c.inputSequences = append(c.inputSequences, sequence)
	if !input.Has(protocol.OutOfBand) && input.Kind != shell.KindClose {
		c.inputs = append(c.inputs, input)
	}
}

func (c *checker) countOpenLegs() (count int) {
	for _, l := range c.proxy.legs {
		if !l.closed {
			count++
		}
	}
	return count
}

func (c *checker) checkOpen(l *leg) {
	if int(l.id) != len(c.proxy.legs) || c.proxy.finished {
		c.reportf(invariantLegs, "leg %d is opened after %d others, with finished %t", l.id, len(c.proxy.legs), c.proxy.finished)
	}
	if count := c.countOpenLegs(); count >= openLegLimit || l.id >= totalLegLimit {
		c.reportf(invariantBounds, "%d of %d legs are open", count, l.id)
	}
	c.checkCompetitor(l)
}

func (c *checker) checkSend(l *leg, input protocol.Message) {
	history := &l.history
	if history.unsentSize += input.Size(); history.unsentSize > queueLimit {
		c.reportf(invariantBounds, "%d bytes are queued for leg %d", history.unsentSize, l.id)
	}
	if input.IsStateMessage() || input.Kind == protocol.KindBarrier {
		c.checkStateInput(l, input)
		return
	}
	if input.Kind == shell.KindClose { // It follows the end of its channel, which the decoy checks.
		return
	}
	if history.inputCount == c.sentCount && !input.Has(protocol.OutOfBand) {
		c.orderInput(input)
	}
	switch {
	case input.Has(protocol.OutOfBand) && l == c.owner:
	case history.inputCount < len(c.inputs) && isEquivalentInput(input, c.inputs[history.inputCount]):
		history.inputCount++
	default:
		c.reportf(invariantReplay, "input %d of leg %d is %.40q", history.inputCount, l.id, input.Data)
	}
}

// orderInput fixes the index of an input that is sent for the first time. It may
// overtake only the lines of scripts on other channels.
func (c *checker) orderInput(input protocol.Message) {
	unsent := c.inputs[c.sentCount:]
	index := slices.IndexFunc(unsent, func(m protocol.Message) bool {
		return m.Channel == input.Channel || c.attacker.channelClients[m.Channel].mode != modePipe
	})
	if index > 0 && input.Kind != protocol.KindCloseWrite {
		moved := unsent[index]
		copy(unsent[1:], unsent[:index])
		unsent[0] = moved
	}
	c.sentCount++
}

func (c *checker) checkConsume(input protocol.Message) {
	if c.activityTime = c.now; input.Kind == shell.KindClose {
		return
	}
	if c.consumedCount++; c.consumedCount != c.owner.history.inputCount {
		c.reportf(invariantReplay, "%d inputs are consumed, but the owner was sent %d", c.consumedCount, c.owner.history.inputCount)
	}
	if input.Has(protocol.Submit) {
		c.checkCurrent(c.owner)
	}
	c.checkTrigger(input)
	c.checkTypeAhead(input)
	c.observeRiskyInput(input)
}

// checkDeliver returns the check for the time at which output is written.
func (c *checker) checkDeliver(output protocol.Message) (checkWrite func()) {
	c.activityTime = c.now
	if c.undeliveredSize += output.Size(); c.undeliveredSize > queueLimit {
		c.reportf(invariantBounds, "%d bytes are queued for the attacker", c.undeliveredSize)
	}
	previous := c.delivered[output.Channel]
	c.delivered.appendMessage(output)
	for index, delivered := range c.delivered[output.Channel] {
		offset, produced := len(previous[index]), c.owner.history.produced[output.Channel][index]
		if !hasEquivalentPrefix(produced[offset:], delivered[offset:]) {
			c.reportf(invariantCoherence, "channel %d has %.40q at offset %d, where leg %d produced %.40q",
				output.Channel, delivered[offset:], offset, c.owner.id, produced[offset:])
		}
	}
	c.checkIdentifiers(output)
	c.checkGiveaway(output)
	c.checkFailure(output)
	c.observePrompt(output)
	c.observeHiddenState(output)
	if output.Has(protocol.Persistent) {
		c.confirmedWrites = append(c.confirmedWrites, output.Command)
	} else if output.Has(protocol.End) {
		c.finishedCount = len(c.confirmedWrites)
	}

	owner, ownerSequence, inputCount := c.owner, c.owner.history.ownerSequence, len(c.inputSequences)
	return func() {
		c.checkConfirmation(output, owner)
		for ; c.durableCount < inputCount; c.durableCount++ {
			if !c.log.isOnTwoMachines(c.inputSequences[c.durableCount]) {
				c.reportf(invariantCapture, "%.40q is written before input %d is durable", output.Data, c.durableCount)
			}
		}
		// Synced records are never lost, so this covers a proxy crash at any later time.
		if !c.log.isOnTwoMachines(ownerSequence) {
			c.reportf(invariantCommit, "%.40q is written before the record that names leg %d is durable", output.Data, owner.id)
		}
	}
}

func (c *checker) checkIdentifiers(output protocol.Message) {
	if string(output.Data) == missingText {
		c.reportf(invariantIdentifiers, "leg %d does not know a file that the attacker was shown", c.owner.id)
	}
	if name, found := parseFileName(output); found {
		serialNumber := name[len(filePrefix)+randomLength:]
		if known, exists := c.fileNames[serialNumber]; exists && known != name {
			c.reportf(invariantIdentifiers, "the file %s is now named %s", known, name)
		}
		c.fileNames[serialNumber] = name
	}
}

// checkStep runs after each Advance, which returned deadline.
func (c *checker) checkStep(deadline time.Duration) {
	if deadline <= c.now {
		c.reportf(invariantTermination, "the deadline %s is not in the future", deadline)
	}
	c.observeVoteDeadlines()
	c.checkOwnership(deadline)
}

func (c *checker) checkFinish(reason string) {
	if count := c.countOpenLegs(); count > 0 || c.proxy.finished {
		c.reportf(invariantLegs, "Finish is called with %d open legs and finished %t", count, c.proxy.finished)
	}
	c.finishReason, c.finishTime = reason, c.now
}

// checkFinalState runs when all faults have ended and no task is left.
func (c *checker) checkFinalState() {
	switch {
	case c.proxy.crashed:
	case !c.proxy.finished:
		c.reportf(invariantTermination, "the session waits with no pending event or deadline")
	case c.log.completedCount < len(c.log.records):
		c.reportf(invariantTermination, "%d of %d records are durable", c.log.completedCount, len(c.log.records))
	case !c.attacker.hasUnsentCommands() && !c.attacker.hasUnansweredCommands():
		c.coverage["session: all inputs answered"]++
	case c.owner != nil && c.owner.ended && c.mayHaveHiddenState():
		c.coverage["session: closed with its slot"]++
	case !c.mayEndEarly() && c.profile == degraded:
		c.reportf(invariantLiveness, "the session ended early: %s", c.finishReason)
	case !c.mayEndEarly():
		c.reportf(invariantAnswers, "the session ended early: %s", c.finishReason)
	}
}

// isReproducible is false after type-ahead, whose echo has no fixed position.
func (c *checker) isReproducible() bool { return !c.hasTypeAhead() }

// mayEndEarly lists the documented limits of failover.
func (c *checker) mayEndEarly() bool {
	const attachTimeout, closeTimeout = 10 * time.Second, 10 * time.Second
	if c.profile == faultFree || c.profile == arbitrary {
		return c.profile == arbitrary
	}
	if c.owner == nil {
		return c.profile == recoverable && c.finishTime >= attachTimeout
	}
	return c.owner.ended && !c.isReproducible() || (c.profile == recoverable || !c.isReproducible()) && c.attacker.closed && c.finishTime >= c.activityTime+closeTimeout
}
