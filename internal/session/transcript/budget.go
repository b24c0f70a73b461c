package transcript

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// Budget bounds the spill files of a proxy. It is safe for concurrent use.
//
// A file grows only while it is no larger than the budget that remains. The largest
// transcripts are therefore refused first, and a few uploads cannot pin all sessions.
type Budget struct {
	usedSize atomic.Int64
	// unspilledSize counts the tails that stay in memory because the disk has failed.
	unspilledSize atomic.Int64
}

const unspilledLimit = 512 << 20

// GetUsedSize returns the size of all spill files.
func (b *Budget) GetUsedSize() int64 { return b.usedSize.Load() }

// budgetShare is what one transcript has taken from a Budget. Its zero value has no limit.
type budgetShare struct {
	usedSize    *atomic.Int64
	size, limit int64
}

// SetBudget makes the transcript count against totalLimit. It must precede Append.
func (t *Transcript) SetBudget(budget *Budget, totalLimit int64) {
	t.share = budgetShare{usedSize: &budget.usedSize, limit: totalLimit}
	t.memoryShare = budgetShare{usedSize: &budget.unspilledSize, limit: unspilledLimit}
}

func (s *budgetShare) canGrowTo(size int64) bool {
	return s.usedSize == nil || s.isWithinLimit(size, s.usedSize.Load()+size-s.size)
}

func (s *budgetShare) isWithinLimit(size, usedSize int64) bool { return size <= s.limit-usedSize }

func (s *budgetShare) growTo(size int64) error {
	if s.usedSize == nil {
		return nil
	}
	usedSize := s.usedSize.Add(size - s.size)
	if !s.isWithinLimit(size, usedSize) {
		s.usedSize.Add(s.size - size)
		return fmt.Errorf("%d bytes exceed this session's share of %d MiB, of which %d are in use", size, s.limit>>20, usedSize>>20)
	}
	s.size = size
	return nil
}

func (s *budgetShare) releaseAll() {
	if s.usedSize != nil {
		s.usedSize.Add(-s.size)
	}
	s.size = 0
}

// discardFile frees the disk space of a transcript that cause has made useless, and returns cause.
func (t *Transcript) discardFile(cause error) error {
	t.share.releaseAll()
	if t.file == nil {
		return cause
	}
	return errors.Join(cause, t.file.Truncate(0))
}
