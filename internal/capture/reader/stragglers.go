package reader

import (
	"context"
	"sync"
	"time"

	"decoysplice/internal/capture/replica"
	"decoysplice/internal/cluster/config"
)

const liveSilenceTimeout = 250 * time.Millisecond

// stragglers cancels the scans of the last machine of a cell if it has sent nothing by a timeout
// after all other machines have answered for their data. Those hold every durable
// record, so an unreachable machine need not delay the result by its connection timeout.
type stragglers struct {
	silenceTimeout time.Duration
	expiry         context.Context
	expire         context.CancelFunc

	mutex sync.Mutex
	// pendingCounts holds the number of unfinished or failed scans of each machine.
	pendingCounts map[string]int
}

func newStragglers(nodes []config.Capture, silenceTimeout time.Duration) *stragglers {
	s := &stragglers{silenceTimeout: silenceTimeout, pendingCounts: make(map[string]int)}
	s.expiry, s.expire = context.WithCancel(context.Background())
	for _, node := range nodes {
		s.pendingCounts[node.Machine]++
	}
	return s
}

// watchScan returns the context of one scan, and a function that exempts it from the timeout.
func (s *stragglers) watchScan(ctx context.Context) (scanContext context.Context, reportResponse func() bool) {
	scanContext, cancel := context.WithCancel(ctx)
	return scanContext, context.AfterFunc(s.expiry, cancel)
}

// completeScan records that a node of machine has answered for its data.
func (s *stragglers) completeScan(machine string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pendingCounts[machine]--; s.pendingCounts[machine] > 0 {
		return
	}
	if delete(s.pendingCounts, machine); len(s.pendingCounts) == replica.CopyCount-1 && s.silenceTimeout > 0 {
		time.AfterFunc(s.silenceTimeout, s.expire)
	}
}
