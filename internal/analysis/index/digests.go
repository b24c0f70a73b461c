package index

import (
	"time"

	"decoysplice/internal/protocol/event"
)

// saveDigest records that a session of block has had a file with the SHA-256 hash at seenTime.
func (t *transaction) saveDigest(hash string, block int64, seenTime time.Time) {
	t.executeQuery(`INSERT INTO digests VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET block = max(block, ?2), first_time = min(first_time, ?3)`,
		hash, block, seenTime.UnixNano())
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
