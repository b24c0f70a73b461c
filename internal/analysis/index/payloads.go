package index

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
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

// Payload is a content with the selected sessions that have had it. FirstTime and HasRun are of all sessions.
type Payload struct {
	Content
	Occurrence
	// HasRun is true if a full machine has started it, or has given it to an interpreter.
	HasRun bool `json:"ran"`
}

type payloadTally struct {
	hash         [sha256.Size]byte
	sessionCount int
	// firstTime is in Unix nanoseconds.
	firstTime int64
	last      record.SessionID
}

func formatHash(hash [sha256.Size]byte) fieldValue {
	return fieldValue{text: hex.EncodeToString(hash[:])}
}

// scanFileUses calls visit for each file of the sessions selected in block, unless it is empty or only a shell's history.
func (t *transaction) scanFileUses(block int64, selected *memberSet, visit func(hash [sha256.Size]byte, offset uint16)) {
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

// ListPayloads returns the files of the sessions that filter selects, and their number without listing.Limit.
func (x *Index) ListPayloads(ctx context.Context, filter Filter, listing Listing) (payloads []Payload, totalCount int, err error) {
	payloads = []Payload{}
	err = x.runRead(ctx, func(t *transaction) {
		tallies := t.selectNewPayloads(t.tallyPayloads(filter), listing.NewSince)
		totalCount = len(tallies)
		slices.SortFunc(tallies, func(a, b *payloadTally) int {
			if order := cmp.Or(listing.compareCounts(a.sessionCount, b.sessionCount), cmp.Compare(b.firstTime, a.firstTime)); order != 0 {
				return order
			}
			return bytes.Compare(a.hash[:], b.hash[:])
		})
		for _, tally := range applyLimit(tallies, listing.Limit) {
			content := t.findContent(formatHash(tally.hash).text)
			payloads = append(payloads, Payload{Content: content, HasRun: t.hasRun(content), Occurrence: Occurrence{
				SessionCount: tally.sessionCount, FirstTime: time.Unix(0, tally.firstTime).UTC(), LastTime: tally.last.GetStartTime().UTC(), Example: tally.last,
			}})
		}
	})
	return payloads, totalCount, err
}

func (t *transaction) tallyPayloads(filter Filter) map[[sha256.Size]byte]*payloadTally {
	tallies := map[[sha256.Size]byte]*payloadTally{}
	var ids [blockSize]record.SessionID
	t.visitBlocks(filter, func(_ *matcher, current blockRange, selected *memberSet) {
		t.scanEntries(current.block, selected, func(offset uint16, session entry) { ids[offset] = session.id })
		t.scanFileUses(current.block, selected, func(hash [sha256.Size]byte, offset uint16) {
			tally := tallies[hash]
			if tally == nil {
				tally = &payloadTally{hash: hash}
				tallies[hash] = tally
			}
			if tally.sessionCount++; ids[offset].Compare(tally.last) > 0 {
				tally.last = ids[offset]
			}
		})
	})
	return tallies
}

// selectNewPayloads sets the firstTime of tallies, and returns those for which it is not before newSince.
func (t *transaction) selectNewPayloads(tallies map[[sha256.Size]byte]*payloadTally, newSince time.Time) (selected []*payloadTally) {
	var text sql.RawBytes
	var firstTime int64
	t.scanRows(`SELECT hash, first_time FROM digests WHERE first_time >= ?`, []any{max(newSince.UnixMicro(), 0) * 1000}, []any{&text, &firstTime}, func() {
		var hash [sha256.Size]byte
		if len(text) != hex.EncodedLen(sha256.Size) {
			return
		}
		if _, err := hex.Decode(hash[:], text); err == nil && tallies[hash] != nil && tallies[hash].firstTime == 0 {
			tallies[hash].firstTime, selected = firstTime, append(selected, tallies[hash])
		}
	})
	return selected
}
