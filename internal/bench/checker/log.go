package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"decoysplice/internal/bench/history"
)

// mergedLog is the union of the capture nodes' records of one connection. Its
// slices are in sequence order.
type mergedLog struct {
	// sessionID and proxy are empty if no node holds the connect record.
	sessionID string
	proxy     string
	// laterProxies is keyed by the time of each migration.
	laterProxies map[time.Duration]string
	wire         []replicated[history.WireRecord]
	owners       []replicated[history.OwnerRecord]
	replyEnds    []uint64
	votes        []replicated[history.VoteRecord]
	// prefixes has one element for each of wire. getPrefixes computes it.
	prefixes []wirePrefix
}

// replicated is a record with all its stored copies.
type replicated[T any] struct {
	sequence uint64
	record   T
	copies   []storedCopy
}

type storedCopy struct {
	host     *HostEvidence
	stream   *history.LogStream
	syncTime time.Duration
}

// wirePrefix describes the logged byte stream up to the end of one record.
type wirePrefix struct {
	size     int64
	checksum uint32
}

// takeoverIndex holds, by session, the streams of all proxies but the first.
type takeoverIndex map[[16]byte][]*history.LogStream

func indexTakeovers(evidence *Evidence) takeoverIndex {
	index := takeoverIndex{}
	for _, host := range evidence.Hosts {
		for _, stream := range host.Streams {
			if stream.WriterEpoch > 0 {
				index[stream.SessionID] = append(index[stream.SessionID], stream)
			}
		}
	}
	return index
}

// findFence returns the sequence number from which the records of stream are
// void, because a later proxy continued the session there.
func (x takeoverIndex) findFence(stream *history.LogStream) uint64 {
	fence := uint64(math.MaxUint64)
	for _, later := range x[stream.SessionID] {
		if later.WriterEpoch > stream.WriterEpoch {
			fence = min(fence, later.FirstSequence)
		}
	}
	return fence
}

// addStream adds the records of stream whose sequence number is below fence.
func (m *mergedLog) addStream(host *HostEvidence, stream *history.LogStream, fence uint64) {
	for _, migration := range stream.Migrations {
		if m.laterProxies == nil {
			m.laterProxies = map[time.Duration]string{}
		}
		m.laterProxies[migration.Time] = migration.Proxy
	}
	for _, record := range stream.Wire {
		if record.Sequence < fence {
			m.wire = addCopy(m.wire, record.Sequence, record, storedCopy{host: host, stream: stream, syncTime: record.SyncTime})
		}
	}
	for _, record := range stream.Owners {
		if record.Sequence < fence {
			m.owners = addCopy(m.owners, record.Sequence, record, storedCopy{host: host, stream: stream, syncTime: record.SyncTime})
		}
	}
	for _, record := range stream.Votes {
		if record.Sequence < fence {
			m.votes = addCopy(m.votes, record.Sequence, record, storedCopy{host: host, stream: stream})
		}
	}
	for _, sequence := range stream.ReplyEnds {
		if sequence < fence {
			m.replyEnds = append(m.replyEnds, sequence)
		}
	}
	slices.Sort(m.replyEnds)
	m.replyEnds = slices.Compact(m.replyEnds)
}

// addRepeatedRecords follows all calls of addStream. A void record counts as a copy of the one that
// has replaced it if that repeats it, which its time of appending shows.
func (m *mergedLog) addRepeatedRecords(host *HostEvidence, stream *history.LogStream, fence uint64) {
	for _, void := range stream.Wire {
		if void.Sequence >= fence {
			addOriginal(m.wire, void.Sequence, storedCopy{host: host, stream: stream, syncTime: void.SyncTime}, func(valid history.WireRecord) bool {
				valid.SyncTime = void.SyncTime
				return valid == void
			})
		}
	}
	for _, void := range stream.Owners {
		if void.Sequence >= fence {
			addOriginal(m.owners, void.Sequence, storedCopy{host: host, stream: stream, syncTime: void.SyncTime}, func(valid history.OwnerRecord) bool {
				valid.SyncTime = void.SyncTime
				return valid == void
			})
		}
	}
}

func addOriginal[T any](records []replicated[T], sequence uint64, original storedCopy, isRepetition func(T) bool) {
	if index, found := findSequence(records, sequence); found && isRepetition(records[index].record) {
		records[index].copies = append(records[index].copies, original)
	}
}

func findSequence[T any](records []replicated[T], sequence uint64) (index int, found bool) {
	return slices.BinarySearchFunc(records, sequence, func(r replicated[T], sequence uint64) int { return cmp.Compare(r.sequence, sequence) })
}

func addCopy[T any](records []replicated[T], sequence uint64, record T, stored storedCopy) []replicated[T] {
	index, found := findSequence(records, sequence)
	if !found {
		records = slices.Insert(records, index, replicated[T]{sequence: sequence, record: record})
	}
	records[index].copies = append(records[index].copies, stored)
	return records
}

func (m *mergedLog) getPrefixes() []wirePrefix {
	if m.prefixes == nil {
		var prefix wirePrefix
		for _, piece := range m.wire {
			prefix.size += piece.record.Size
			prefix.checksum = combineChecksums(prefix.checksum, piece.record.Checksum, piece.record.Size)
			m.prefixes = append(m.prefixes, prefix)
		}
	}
	return m.prefixes
}

// findWireRecord returns the index in wire of the record that holds the last
// input byte of exchange.
func (m *mergedLog) findWireRecord(exchange *history.Exchange) (index int, found bool) {
	prefixes := m.getPrefixes()
	index = sort.Search(len(prefixes), func(index int) bool { return prefixes[index].size >= exchange.WireSize })
	return index, exchange.WireSize > 0 && index < len(prefixes)
}

// findVote returns the last vote between the input of exchange and the end of its reply, or the zero value.
func (m *mergedLog) findVote(exchange *history.Exchange) (vote history.VoteRecord) {
	start, end := m.findSequences(exchange)
	for _, stored := range m.votes {
		if start < stored.sequence && stored.sequence < end {
			vote = stored.record
		}
	}
	return vote
}

// countOwnersAt returns the number of owner records that precede the end of the
// reply to exchange. The last of them names the decoy that answered.
func (m *mergedLog) countOwnersAt(exchange *history.Exchange) int {
	_, end := m.findSequences(exchange)
	return sort.Search(len(m.owners), func(index int) bool { return m.owners[index].sequence > end })
}

// findSequences returns those of the last input byte of exchange and of the end of its
// reply. Each is math.MaxUint64 if the log lacks that record.
func (m *mergedLog) findSequences(exchange *history.Exchange) (input, replyEnd uint64) {
	wireIndex, found := m.findWireRecord(exchange)
	if !found {
		return math.MaxUint64, math.MaxUint64
	}
	// A script has one exchange open at a time, so its reply is the next to end.
	// The exception is the first end, the greeting's, which an input can overtake.
	input = m.wire[wireIndex].sequence
	endIndex, _ := slices.BinarySearch(m.replyEnds, input)
	if endIndex = max(endIndex, 1); endIndex >= len(m.replyEnds) {
		return input, math.MaxUint64
	}
	return input, m.replyEnds[endIndex]
}

// getFirstEpoch returns the epoch that the first owner record must have. A session that
// is handed off before its first primary has opened has no owner with epoch 0.
func (m *mergedLog) getFirstEpoch() int {
	if m.owners[0].record.Cause == causeHandoff {
		return 1
	}
	return 0
}
