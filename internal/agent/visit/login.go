package visit

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Attempt is a password that a visit has tried on an account that accepts any.
type Attempt struct {
	User       string `json:"user"`
	Digest     uint64 `json:"digest"`
	IsAccepted bool   `json:"accepted,omitempty"`
}

func compareAttempts(a, b Attempt) int {
	return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Digest, b.Digest))
}

// mergeAttempts returns the sorted union. It modifies neither argument.
func mergeAttempts(sorted, added []Attempt) []Attempt {
	merged := slices.Clone(sorted)
	for _, attempt := range added {
		index, found := slices.BinarySearchFunc(merged, attempt, compareAttempts)
		if !found {
			merged = slices.Insert(merged, index, attempt)
		}
		merged[index].IsAccepted = merged[index].IsAccepted || attempt.IsAccepted
	}
	return merged
}

// TryPassword accepts the attemptNumber-th distinct password of user. Each
// password keeps its first result, and none is accepted after that one.
func (m *Member) TryPassword(user, password string, attemptNumber int) (isAccepted bool) {
	next := Attempt{User: user, Digest: xxhash.Sum64String(password)}
	m.update(func() {
		count, isChosen := 0, false
		for _, earlier := range m.record.Attempts {
			if compareAttempts(earlier, next) == 0 {
				next = earlier
				return
			}
			if earlier.User == user {
				count, isChosen = count+1, isChosen || earlier.IsAccepted
			}
		}
		if !isChosen {
			next.IsAccepted = count+1 >= attemptNumber
			m.record.Attempts = mergeAttempts(m.record.Attempts, []Attempt{next})
		}
	})
	return next.IsAccepted
}

// ReadRecord waits until the owners have answered or ctx ends. isLocked reports
// that another connection may have writes that the record's slot lacks.
func (m *Member) ReadRecord(ctx context.Context) (record Record, isLocked bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isPending := func(owner *ownerLink) bool { return owner.view == nil && !owner.isUnavailable() }
	m.waitUntilLocked(ctx, func() bool { return m.hasAnswerLocked() && !slices.ContainsFunc(m.owners, isPending) })
	return m.record, slices.ContainsFunc(m.owners, func(owner *ownerLink) bool { return owner.view != nil && owner.view.IsLocked })
}
