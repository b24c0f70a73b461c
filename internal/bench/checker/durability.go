package checker

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
)

const (
	requiredCopyCount = 2
	neverDurable      = time.Duration(math.MaxInt64)
)

// checkDurability checks the capture promise: before the client saw the first
// byte of a reply, every byte that it had sent up to the end of that input was
// synced on two machines, and is still stored.
func (c *checker) checkDurability(t *trace) {
	checkedCount := 0
	for _, exchange := range t.Exchanges {
		if !exchange.IsAnswered() || exchange.WireSize == 0 {
			continue
		}
		c.report.Checked.LoggedExchangeCount++
		index, found := t.log.findWireRecord(&exchange)
		if !found {
			c.addViolation(t, PromiseCapture, "answered input is not in the log", "%s %.80q ends at byte %d", exchange.Kind, exchange.Command, exchange.WireSize)
			return
		}
		// If the record also holds later bytes, a later exchange checks its contents.
		if prefix := t.log.prefixes[index]; prefix.size == exchange.WireSize && prefix.checksum != exchange.WireChecksum {
			c.addViolation(t, PromiseCapture, "logged bytes differ from the sent bytes", "in the first %d bytes", exchange.WireSize)
			return
		}
		for ; checkedCount <= index; checkedCount++ {
			if !c.checkCopies(t, &exchange, t.log.wire[checkedCount]) {
				return
			}
		}
	}
	c.checkAcknowledgedSize(t)
}

// checkAcknowledgedSize checks that the bytes that TCP acknowledged reached two
// machines, whether or not a reply followed.
func (c *checker) checkAcknowledgedSize(t *trace) {
	var loggedSize, unprovenSize int64
	var unprovenSequence uint64
	for _, piece := range t.log.wire {
		switch {
		case c.findDurableTime(t, t.CloseTime, piece.copies) != neverDurable:
			loggedSize += piece.record.Size
		case c.isCopyUnproven(t, t.CloseTime, t.CloseTime, piece.copies):
			unprovenSize, unprovenSequence = unprovenSize+piece.record.Size, piece.sequence
		}
	}
	missingSize := max(t.AcknowledgedSize-loggedSize, 0)
	c.report.Capture.UnloggedAcknowledgedBytes += missingSize
	switch {
	case missingSize > unprovenSize:
		c.addViolation(t, PromiseCapture, "acknowledged input never reached two machines", "%d of %d bytes", missingSize, t.AcknowledgedSize)
	case missingSize > 0:
		c.addUnprovenCopy(t, unprovenSequence)
	}
}

// checkCopies reports whether piece, which precedes the reply to exchange, kept the promise.
func (c *checker) checkCopies(t *trace, exchange *history.Exchange, piece replicated[history.WireRecord]) bool {
	survivors := map[string]bool{}
	for _, stored := range piece.copies {
		isDestroyed := c.isLogDestroyedAfter(stored.syncTime, func(node history.Node) bool { return node.Machine == stored.stream.Machine })
		if !stored.stream.IsErased && !isDestroyed {
			survivors[stored.stream.Machine] = true
		}
	}
	if len(survivors) < requiredCopyCount {
		c.report.Capture.UnderReplicatedRecordCount++
	}
	replyTime := exchange.SendTime + exchange.FirstByteLatency
	switch durableTime := c.findDurableTime(t, exchange.SendTime, piece.copies); {
	case len(survivors) == 0:
		c.addViolation(t, PromiseCapture, "every copy of answered input was erased", "record %d", piece.sequence)
	case durableTime <= replyTime:
		return true
	case c.isCopyUnproven(t, exchange.SendTime, replyTime, piece.copies):
		c.addUnprovenCopy(t, piece.sequence)
		return true
	case durableTime == neverDurable:
		c.addViolation(t, PromiseCapture, "answered input never reached two machines", "record %d", piece.sequence)
	default:
		c.addViolation(t, PromiseCapture, "a reply preceded the second sync of its input", "%s %.80q was answered %s before record %d was durable",
			exchange.Kind, exchange.Command, durableTime-replyTime, piece.sequence)
	}
	return false
}

// findDurableTime returns when a record written near sendTime was synced on two
// machines, by the client's clock.
func (c *checker) findDurableTime(t *trace, sendTime time.Duration, copies []storedCopy) time.Duration {
	return selectDurableTime(c.findSyncTimes(t, sendTime, copies))
}

// isCopyUnproven reports whether one copy was synced by replyTime, and another
// machine that could have held the second was destroyed with its evidence.
func (c *checker) isCopyUnproven(t *trace, sendTime, replyTime time.Duration, copies []storedCopy) bool {
	for machine, syncTime := range c.findSyncTimes(t, sendTime, copies) {
		// The first records of an upload are written long before its sendTime.
		if syncTime <= replyTime && c.isLogDestroyedAfter(min(sendTime, syncTime), func(node history.Node) bool { return node.Machine != machine && !c.hasEvidence(node.Name) }) {
			return true
		}
	}
	return false
}

func (c *checker) addUnprovenCopy(t *trace, sequence uint64) {
	c.report.Checked.UnprovenCopyCount++
	c.report.InvalidReasons.addFinding(t, "a second copy is unproven, because a destroyed capture node left no evidence", fmt.Sprint("record ", sequence))
}

// findSyncTimes returns the time of the first of copies on each machine.
func (c *checker) findSyncTimes(t *trace, sendTime time.Duration, copies []storedCopy) map[string]time.Duration {
	syncTimes := map[string]time.Duration{}
	for _, stored := range copies {
		syncTime := c.clocks.convertTime(t, stored.host, sendTime, stored.syncTime)
		if earlier, ok := syncTimes[stored.stream.Machine]; !ok || syncTime < earlier {
			syncTimes[stored.stream.Machine] = syncTime
		}
	}
	return syncTimes
}

func selectDurableTime(syncTimes map[string]time.Duration) time.Duration {
	if len(syncTimes) < requiredCopyCount {
		return neverDurable
	}
	return slices.Sorted(maps.Values(syncTimes))[requiredCopyCount-1]
}
