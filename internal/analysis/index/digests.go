package index

import (
	"cmp"
	"math"
	"slices"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/protocol/event"
)

// uploadRank puts the name of an upload, which may be a guess, after every path that a decoy has reported.
const uploadRank = 1 << 62

// saveDigest records that a session of block has had content at seenTime. The name with the lowest rank is kept.
func (t *transaction) saveDigest(content Content, block int64, seenTime time.Time, rank int64) {
	t.executeQuery(`INSERT INTO digests VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT DO UPDATE SET block = max(block, ?2), first_time = min(first_time, ?3),
		name = iif((?4, ?5) < (name_rank, name), ?5, name), name_rank = min(name_rank, ?4), size = max(size, ?6), type = iif(?7 = '', type, ?7)`,
		content.SHA256, block, seenTime.UnixNano(), rank+seenTime.UnixNano(), []byte(truncateText(content.Name, maxSummaryTextSize)), content.Size, content.Type)
}

// removeDigestUse undoes saveDigest for an upload or a report whose row has been deleted or replaced.
func (t *transaction) removeDigestUse(hash string, seenTime time.Time, rank int64) {
	firstTime := int64(math.MaxInt64)
	if !t.scanRow(`SELECT 1 FROM digests WHERE hash = ? AND first_time = ?`, []any{hash, seenTime.UnixNano()}, new(int)) {
		return
	}
	t.scanRow(`SELECT time FROM path_uses WHERE content = ? AND content != '' ORDER BY time LIMIT 1`, []any{hash}, &firstTime)
	var encoded []byte
	t.scanRows(`SELECT file ->> 'time' FROM files WHERE file ->> 'sha256' = ?`, []any{hash}, []any{&encoded}, func() {
		var uploadTime time.Time
		t.checkError(uploadTime.UnmarshalText(encoded))
		firstTime = min(firstTime, uploadTime.UnixNano())
	})
	// The name stays until any other replaces it.
	t.executeQuery(`UPDATE digests SET first_time = ?, name_rank = iif(name_rank = ?, ?, name_rank) WHERE hash = ?`, firstTime, rank+seenTime.UnixNano(), int64(math.MaxInt64-1), hash)
}

// saveFileType takes the first part of a written file, which precedes its event.FileChange.
func (t *transaction) saveFileType(head event.FileData, block int64) {
	t.executeQuery(`INSERT INTO digests VALUES (?1, ?2, ?3, ?3, x'', 0, ?4) ON CONFLICT DO UPDATE SET type = ?4 WHERE type = ''`,
		head.SHA256, block, int64(math.MaxInt64), upload.DetectType(head.Data))
}

type contentsRequest struct {
	Hashes     []string
	ChecksRuns bool
}

// storedContent is a row of the digests table.
type storedContent struct {
	Content  Content
	NameRank int64
	HasRun   bool
	// HasPartialUpload and HasWholeUpload describe its uploads.
	HasPartialUpload, HasWholeUpload bool
}

var contentsQuery = defineLookup("contents", func(t *transaction, request contentsRequest) (contents []storedContent) {
	for _, hash := range request.Hashes {
		stored := storedContent{Content: Content{SHA256: hash}, NameRank: math.MaxInt64}
		isKnown := t.scanRow(`SELECT name, size, type, name_rank FROM digests WHERE hash = ?`, []any{hash}, &stored.Content.Name, &stored.Content.Size, &stored.Content.Type, &stored.NameRank)
		if request.ChecksRuns { // A visit can run a file in another cell than the one that has recorded it.
			stored.HasRun = t.scanRow(`SELECT 1 FROM runs WHERE hash = ?`, []any{hash}, new(int)) || isKnown && t.hasRunByPath(stored.Content)
			t.scanRow(`SELECT EXISTS (SELECT 1 FROM files WHERE file ->> 'sha256' = ?1 AND file ->> 'partial' = 1),
				EXISTS (SELECT 1 FROM files WHERE file ->> 'sha256' = ?1 AND file ->> 'partial' IS NULL)`, []any{hash}, &stored.HasPartialUpload, &stored.HasWholeUpload)
		}
		if isKnown || stored.HasRun {
			contents = append(contents, stored)
		}
	}
	return contents
})

// findContents returns an element for each of the hashes. It merges rows as saveDigest does.
func (q *inquiry) findContents(request contentsRequest) map[string]storedContent {
	contents := map[string]storedContent{}
	for hashes := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(request.Hashes))), maxHashCount) {
		for _, hash := range hashes {
			contents[hash] = storedContent{Content: Content{SHA256: hash}, NameRank: math.MaxInt64}
		}
		for _, added := range slices.Concat(contentsQuery.ask(q, contentsRequest{Hashes: hashes, ChecksRuns: request.ChecksRuns})...) {
			merged := contents[added.Content.SHA256]
			if cmp.Or(cmp.Compare(added.NameRank, merged.NameRank), cmp.Compare(added.Content.Name, merged.Content.Name)) < 0 {
				merged.NameRank, merged.Content.Name = added.NameRank, added.Content.Name
			}
			merged.Content.Size, merged.Content.Type = max(merged.Content.Size, added.Content.Size), max(merged.Content.Type, added.Content.Type)
			merged.HasRun = merged.HasRun || added.HasRun
			merged.HasPartialUpload, merged.HasWholeUpload = merged.HasPartialUpload || added.HasPartialUpload, merged.HasWholeUpload || added.HasWholeUpload
			contents[added.Content.SHA256] = merged
		}
	}
	return contents
}

// hasEarlierFile reports whether activity is a file whose content an earlier upload or report has had.
func (t *transaction) hasEarlierFile(activity Activity) bool {
	change, _ := activity.Event.(event.FileChange)
	hash, seenTime := change.SHA256, activity.Time
	if activity.File != nil { // The event of a replacement can be later than its upload.
		hash, seenTime = activity.File.SHA256, activity.File.Time
	}
	return hash != "" && t.scanRow(`SELECT 1 FROM digests WHERE hash = ? AND first_time < ?`, []any{hash, seenTime.UnixNano()}, new(int))
}
