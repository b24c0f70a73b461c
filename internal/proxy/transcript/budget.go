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
type Budget struct{ usedSize atomic.Int64 }

// GetUsedSize returns the size of all spill files.
func (b *Budget) GetUsedSize() int64 { return b.usedSize.Load() }

// budgetShare is what one transcript has taken from a Budget. Its zero value has no limit.
type budgetShare struct {
	budget      *Budget
	size, limit int64
}

// SetBudget makes the transcript count against totalLimit. It must precede Append.
func (t *Transcript) SetBudget(budget *Budget, totalLimit int64) {
	t.share = budgetShare{budget: budget, limit: totalLimit}
}

func (s *budgetShare) canGrowTo(size int64) bool {
	return s.budget == nil || s.isWithinLimit(size, s.budget.GetUsedSize()+size-s.size)
}

func (s *budgetShare) isWithinLimit(size, usedSize int64) bool { return size <= s.limit-usedSize }

func (s *budgetShare) growTo(size int64) error {
	if s.budget == nil {
		return nil
	}
	usedSize := s.budget.usedSize.Add(size - s.size)
	if !s.isWithinLimit(size, usedSize) {
		s.budget.usedSize.Add(s.size - size)
		return fmt.Errorf("%d bytes exceed this session's share of transcript_total_mib, of which %d MiB are in use", size, usedSize>>20)
	}
	s.size = size
	return nil
}

func (s *budgetShare) releaseAll() {
	if s.budget != nil {
		s.budget.usedSize.Add(-s.size)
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
