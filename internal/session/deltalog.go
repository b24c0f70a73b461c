package session

import (
	"hash/crc64"

	"decoysplice/internal/protocol"
)

// LogEntry is a delta in the visit's log.
type LogEntry struct {
	Operations  []byte
	PayloadSize int
	// IsOwn is set if the session has appended the delta, which a checkpoint may precede.
	IsOwn bool
}

type logPhase uint8

const (
	// logIdle has no entry that the primary has not been sent.
	logIdle logPhase = iota
	// logReading awaits the result of Visit.ReadLog.
	logReading
	// logApplying holds that result.
	logApplying
)

// deltaLog is a session's position in its visit's log, and the sequence of deltas that it has
// accepted from its primaries. An emulator may become the primary only if it has emitted that sequence.
type deltaLog struct {
	phase logPhase
	// version counts the log's entries that the primary has applied or emitted.
	version uint64
	// replayCost is their sum by addEntry.
	replayCost int
	entries    []LogEntry
	// repeatCount counts the entries of a lost proxy that the primary has yet to emit.
	repeatCount int
	accepted    deltaDigest
	// hasForeignDeltas is set once the transcript has another connection's delta.
	hasForeignDeltas bool
	quota            quotaState
	// idleOffset is the transcript offset of the last input before which a follower can be checked.
	idleOffset int64
}

// quotaState is the last protocol.NewQuota, and the size of the deltas since.
type quotaState struct {
	isSent         bool
	size, usedSize uint64
}

func (q quotaState) isHalfUsed() bool { return q.isSent && q.usedSize > q.size/2 }

// Each login and each follower applies the whole log. Much more than replayCostLimit, which is about
// 4,000 entries or 40,000 small writes, would outlast the hold of a handoff.
const replayCostLimit, entryCost = 2 << 20, 512

// addEntry counts no upload, which only the quota bounds.
func (d *deltaLog) addEntry(operations []byte, payloadSize int) {
	if d.version++; payloadSize == 0 {
		d.replayCost += entryCost + len(operations)
	}
}

// isCurrent reports whether the primary has the entries up to latestVersion.
func (d *deltaLog) isCurrent(latestVersion uint64) bool {
	return d.phase == logIdle && d.version >= latestVersion
}

// takeEntry returns the next result of Visit.ReadLog that the primary must apply, and its version.
func (d *deltaLog) takeEntry() (entry LogEntry, version uint64, found bool) {
	for !found && len(d.entries) > 0 {
		entry, d.entries[0], d.entries = d.entries[0], LogEntry{}, d.entries[1:]
		d.addEntry(entry.Operations, entry.PayloadSize)
		if found = !entry.IsOwn; entry.IsOwn {
			d.repeatCount++
		}
	}
	if len(d.entries) == 0 {
		d.phase, d.entries = logIdle, nil
	}
	d.hasForeignDeltas = d.hasForeignDeltas || found
	return entry, d.version, found
}

// deltaDigest identifies a sequence of deltas by their fingerprints.
type deltaDigest struct {
	count int
	hash  uint64
}

var fingerprintTable = crc64.MakeTable(crc64.ECMA)

func (d *deltaDigest) addDelta(output protocol.Message) {
	d.count++
	d.hash = crc64.Update(d.hash, fingerprintTable, append([]byte(output.Command), 0))
}

// deltaQueue holds the deltas that a leg has emitted beyond those that the session has accepted.
type deltaQueue struct {
	deltas []queuedDelta
	size   int
	// consumed covers the deltas that have left the queue.
	consumed deltaDigest
	// writeLead is the number of writes that the leg has emitted, less those that precede its offset in the transcript.
	writeLead int
}

type queuedDelta struct {
	output protocol.Message
	// isOutdated is set if the emulator may have made the change before it had an earlier entry of the log.
	isOutdated bool
}

func (d queuedDelta) isOutdatedWrite() bool { return d.isOutdated && d.output.Has(protocol.Persistent) }

func (q *deltaQueue) isEmpty() bool { return len(q.deltas) == 0 }

func (q *deltaQueue) pushDelta(delta queuedDelta) {
	if delta.output.Has(protocol.Persistent) {
		q.writeLead++
	}
	q.deltas, q.size = append(q.deltas, delta), q.size+delta.output.Size()
}

func (q *deltaQueue) dropDelta() {
	output := q.deltas[0].output
	q.consumed.addDelta(output)
	q.deltas[0], q.deltas, q.size = queuedDelta{}, q.deltas[1:], q.size-output.Size()
}

func (q *deltaQueue) markOutdated() {
	for index := range q.deltas {
		q.deltas[index].isOutdated = true
	}
}

// dropAccepted drops the deltas that accepted covers. It reports false once they are known to differ.
func (q *deltaQueue) dropAccepted(accepted deltaDigest) (mayMatch bool) {
	for !q.isEmpty() && q.consumed.count < accepted.count {
		if q.deltas[0].isOutdatedWrite() {
			return false
		}
		q.dropDelta()
	}
	return q.consumed.count < accepted.count || q.consumed == accepted
}
