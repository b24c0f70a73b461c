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
}

var contentsQuery = defineLookup("contents", func(t *transaction, request contentsRequest) (contents []storedContent) {
	for _, hash := range request.Hashes {
		stored := storedContent{Content: Content{SHA256: hash}}
		if t.scanRow(`SELECT name, size, type, name_rank FROM digests WHERE hash = ?`, []any{hash}, &stored.Content.Name, &stored.Content.Size, &stored.Content.Type, &stored.NameRank) {
			stored.HasRun = request.ChecksRuns && t.hasRun(stored.Content)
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
			contents[added.Content.SHA256] = merged
		}
	}
	return contents
}

// hasEarlierFile reports whether activity is a file whose content an earlier upload or report has had.
func (t *transaction) hasEarlierFile(activity Activity) bool {
	change, _ := activity.Event.(event.FileChange)
	hash := change.SHA256
	if activity.File != nil {
		hash = activity.File.SHA256
	}
	return hash != "" && t.scanRow(`SELECT 1 FROM digests WHERE hash = ? AND first_time < ?`, []any{hash, activity.Time.UnixNano()}, new(int))
}
