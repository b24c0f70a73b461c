package full

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"

	"decoysplice/internal/protocol"
)

// verdictKey holds all that a verdict depends on, besides the slot's state.
type verdictKey struct {
	source         netip.Addr
	user, visitKey string
	isKey          bool
}

func newVerdictKey(binding protocol.Binding, query protocol.AccountQuery) verdictKey {
	return verdictKey{source: binding.Source.Addr(), user: query.User, visitKey: string(query.Login.VisitKey), isKey: query.Login.Method == protocol.LoginByKey}
}

// verdictQueue runs one check of a slot at a time. Equal logins share a check that began after
// all of them, so none gets an outdated verdict. Its zero value is ready, and it is safe for concurrent use.
type verdictQueue struct {
	initializeOnce sync.Once
	turn           chan struct{}
	checkCount     atomic.Uint64
	// results belongs to the holder of turn.
	results map[verdictKey]verdictResult
}

type verdictResult struct {
	checkNumber uint64
	verdict     protocol.LoginVerdict
}

func (q *verdictQueue) getVerdict(ctx context.Context, key verdictKey, checkLogin func() (protocol.LoginVerdict, error)) (protocol.LoginVerdict, error) {
	const maxResultCount = 16
	q.initializeOnce.Do(func() { q.turn, q.results = make(chan struct{}, 1), map[verdictKey]verdictResult{} })
	earlierCount := q.checkCount.Load()
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-ctx.Done():
		return protocol.LoginVerdict{}, ctx.Err()
	}
	if result := q.results[key]; result.checkNumber > earlierCount {
		return result.verdict, nil
	}
	checkNumber := q.checkCount.Add(1)
	verdict, err := checkLogin()
	if len(q.results) == maxResultCount {
		clear(q.results)
	}
	if err == nil {
		q.results[key] = verdictResult{checkNumber, verdict}
	}
	return verdict, err
}
