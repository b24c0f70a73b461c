package visit

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// Attempt is a password that a visit has tried on an account that accepts any.
type Attempt struct {
	User       string `json:"user"`
	Digest     uint64 `json:"digest"`
	IsAccepted bool   `json:"accepted,omitempty"`
	// Password is set only for an accepted one that is text of up to maxKeptPasswordSize bytes.
	Password string `json:"password,omitempty"`
}

const maxKeptPasswordSize = 128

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
		merged[index].Password = max(merged[index].Password, attempt.Password)
	}
	return merged
}

func (r Record) isEmpty() bool { return !r.hasState() && len(r.Attempts) == 0 }

// getLifetime returns for how long an owner keeps r, at most, once its visit has been left.
func (r Record) getLifetime(returnTTL time.Duration) time.Duration {
	if r.hasState() || len(r.Attempts) == 0 {
		return returnTTL
	}
	return returnTTL + passwordTTL
}

// listAccepted returns the chosen passwords, of which each user has one.
func listAccepted(attempts []Attempt) []Attempt {
	return slices.DeleteFunc(slices.Clone(attempts), func(attempt Attempt) bool { return !attempt.IsAccepted })
}

// lacksAttempts reports whether sorted would change by a merge with other.
func lacksAttempts(sorted, other []Attempt) bool {
	return len(other) > 0 && !slices.Equal(sorted, mergeAttempts(sorted, other))
}

// guess is an Attempt without a result.
type guess struct {
	Attempt
	// AcceptedNumber says which distinct password of the user is accepted, counted from 1.
	AcceptedNumber int `json:"accepted_number"`
}

// judgeGuess does not modify attempts. Each password keeps its first result, and
// none is accepted or stored after an accepted one.
func judgeGuess(attempts []Attempt, next guess) (updated []Attempt, isAccepted bool) {
	count, isChosen := 0, false
	for _, earlier := range attempts {
		if compareAttempts(earlier, next.Attempt) == 0 {
			return attempts, earlier.IsAccepted
		}
		if earlier.User == next.User {
			count, isChosen = count+1, isChosen || earlier.IsAccepted
		}
	}
	if isChosen {
		return attempts, false
	}
	if next.IsAccepted = count+1 >= next.AcceptedNumber; !next.IsAccepted {
		next.Password = ""
	}
	return mergeAttempts(attempts, []Attempt{next.Attempt}), next.IsAccepted
}

// TryPassword accepts the attemptNumber-th distinct password of user. The first
// available owner judges it, which orders the guesses of all connections.
func (m *Member) TryPassword(ctx context.Context, user, password string, attemptNumber int) (isAccepted bool) {
	next := guess{Attempt: Attempt{User: user, Digest: xxhash.Sum64String(password)}, AcceptedNumber: attemptNumber}
	if len(password) <= maxKeptPasswordSize && utf8.ValidString(password) {
		next.Password = password
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isJudged := func() bool {
		updated, _ := judgeGuess(m.record.Attempts, next)
		return len(updated) == len(m.record.Attempts)
	}
	for ctx.Err() == nil && !isJudged() {
		index := slices.IndexFunc(m.owners, (*ownerLink).isAvailable)
		if index < 0 {
			break
		}
		owner := m.owners[index]
		owner.guess = &next
		owner.sequence++
		m.synchronizeLocked()
		m.waitUntilLocked(ctx, func() bool { return isJudged() || !owner.isAvailable() })
		owner.guess = nil
	}
	m.record.Attempts, isAccepted = judgeGuess(m.record.Attempts, next)
	m.synchronizeLocked()
	return isAccepted
}

// ListChosenPasswords returns the accepted passwords by user. It follows ReadState.
func (m *Member) ListChosenPasswords() map[string]string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	passwords := map[string]string{}
	for _, attempt := range m.record.Attempts {
		if attempt.Password != "" {
			passwords[attempt.User] = attempt.Password
		}
	}
	return passwords
}

// ReadState waits for a majority of the owners, and returns ErrNoQuorum if ctx ends
// first. isLocked reports that another connection may have writes that are in no slot.
func (m *Member) ReadState(ctx context.Context) (state State, isLocked bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitUntilLocked(ctx, func() bool { return m.status.HasQuorum })
	if !m.status.HasQuorum {
		return State{}, false, ErrNoQuorum
	}
	return m.status.State, slices.ContainsFunc(m.owners, (*ownerLink).isLocked), nil
}
