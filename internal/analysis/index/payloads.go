package index

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
)

var emptyFileHash = sha256.Sum256(nil)

// Content describes an uploaded or written file. Name and Type hold attackers' text.
type Content struct {
	SHA256 string `json:"sha256"`
	// Name is the first path at which a decoy has stored it, or else the first name of its upload.
	Name string `json:"name"`
	Size int64  `json:"size"`
	Type string `json:"type"`
}

// Payload is a content with the selected sessions that have had it. FirstTime, HasRun and IsPartial are of all sessions.
type Payload struct {
	Content
	Occurrence
	// HasRun is true if a full machine has started it, or has given it to an interpreter.
	HasRun bool `json:"ran"`
	// IsPartial is true if it has been uploaded, and each of those uploads was partial.
	IsPartial bool `json:"partial,omitempty"`
}

type fileHash = [sha256.Size]byte

type payloadTally struct {
	SessionCount int
	Last         record.SessionID

	hash fileHash
	// firstTime is in Unix nanoseconds.
	firstTime int64
}

type payloadTallies map[fileHash]*payloadTally

func (p payloadTallies) addUses(hash fileHash, sessionCount int, last record.SessionID) {
	tally := p[hash]
	if tally == nil {
		tally = &payloadTally{hash: hash}
		p[hash] = tally
	}
	if tally.SessionCount += sessionCount; compareIDs(last, tally.Last) > 0 {
		tally.Last = last
	}
}

func formatHash(hash fileHash) string { return hex.EncodeToString(hash[:]) }

// scanFileUses calls visit for each file of the sessions selected in block, unless it is empty or only a shell's history.
func (t *transaction) scanFileUses(block int64, selected *memberSet, visit func(hash fileHash, offset uint16)) {
	if *selected == (memberSet{}) {
		return
	}
	// Other sessions may have the content of a history file under another name.
	histories := map[string]string{}
	t.scanPostings(block, termHistoryFile, func(value, encoded []byte) { histories[string(value)] = string(encoded) })
	t.scanPostings(block, termFile, func(value, encoded []byte) {
		if len(value) != sha256.Size || [sha256.Size]byte(value) == emptyFileHash || histories[string(value)] == string(encoded) {
			return
		}
		for offset := range decodeOffsets(encoded) {
			if selected.hasOffset(offset) {
				visit([sha256.Size]byte(value), offset)
			}
		}
	})
}

var payloadsQuery = defineScan("payloads", func(t *transaction, filter Filter) payloadTallies {
	tallies := payloadTallies{}
	var ids [blockSize]record.SessionID
	t.visitBlocks(filter, func(_ *matcher, current blockRange, selected *memberSet) {
		t.scanEntries(current.block, selected, func(offset uint16, session entry) { ids[offset] = session.id })
		t.scanFileUses(current.block, selected, func(hash fileHash, offset uint16) { tallies.addUses(hash, 1, ids[offset]) })
	})
	return tallies
})

// maxHashCount bounds the size of a request.
const maxHashCount = 1 << 19

// firstTimesQuery returns the first time of each hash in Unix nanoseconds, or 0.
var firstTimesQuery = defineLookup("first times", func(t *transaction, hashes []fileHash) []int64 {
	positions, firstTimes := make(map[fileHash]int, len(hashes)), make([]int64, len(hashes))
	for position, hash := range hashes {
		positions[hash] = position
	}
	var text sql.RawBytes
	var firstTime int64
	t.scanRows(`SELECT hash, first_time FROM digests WHERE first_time >= 0`, nil, []any{&text, &firstTime}, func() {
		var hash fileHash
		if len(text) != hex.EncodedLen(sha256.Size) {
			return
		}
		_, err := hex.Decode(hash[:], text)
		if position, isListed := positions[hash]; err == nil && isListed {
			firstTimes[position] = firstTime
		}
	})
	return firstTimes
})

// ListPayloads returns the files of the sessions that filter selects, and their number without listing.Limit.
// If filter names files, the result has only those.
func (c *Catalog) ListPayloads(ctx context.Context, filter Filter, listing Listing) (payloads []Payload, totalCount int, err error) {
	q, merged := c.startSearch(ctx, filter), payloadTallies{}
	for _, part := range payloadsQuery.ask(q, filter) {
		for hash, tally := range part {
			if len(filter.fileHashes) == 0 || slices.Contains(filter.fileHashes, hash) {
				merged.addUses(hash, tally.SessionCount, tally.Last)
			}
		}
	}
	tallies := q.selectNewPayloads(merged, listing.NewSince)
	slices.SortFunc(tallies, func(a, b *payloadTally) int {
		if order := cmp.Or(listing.compareCounts(a.SessionCount, b.SessionCount), cmp.Compare(b.firstTime, a.firstTime)); order != 0 {
			return order
		}
		return bytes.Compare(a.hash[:], b.hash[:])
	})
	listed, request := selectPage(tallies, listing), contentsRequest{ChecksRuns: true}
	for _, tally := range listed {
		request.Hashes = append(request.Hashes, formatHash(tally.hash))
	}
	payloads, contents := []Payload{}, q.findContents(request)
	for position, tally := range listed {
		content := contents[request.Hashes[position]]
		payloads = append(payloads, Payload{Content: content.Content, HasRun: content.HasRun, IsPartial: content.HasPartialUpload && !content.HasWholeUpload, Occurrence: Occurrence{
			SessionCount: tally.SessionCount, FirstTime: time.Unix(0, tally.firstTime).UTC(), LastTime: tally.Last.GetStartTime().UTC(), Example: tally.Last,
		}})
	}
	return payloads, len(tallies), q.finish()
}

// selectNewPayloads sets the firstTime of tallies, and returns those for which it is not before newSince.
func (q *inquiry) selectNewPayloads(tallies payloadTallies, newSince time.Time) []*payloadTally {
	for hashes := range slices.Chunk(slices.Collect(maps.Keys(tallies)), maxHashCount) {
		for _, firstTimes := range firstTimesQuery.ask(q, hashes) {
			for position, firstTime := range firstTimes {
				if tally := tallies[hashes[position]]; firstTime != 0 {
					tally.firstTime = min(firstTime, cmp.Or(tally.firstTime, firstTime))
				}
			}
		}
	}
	minTime := max(max(newSince.UnixMicro(), 0)*1000, 1)
	return slices.DeleteFunc(slices.Collect(maps.Values(tallies)), func(tally *payloadTally) bool { return tally.firstTime < minTime })
}
