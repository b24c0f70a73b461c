package fault

import (
	"context"
	"fmt"
	"sync"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/lab"
)

// handoffTimeout is how long a during_handoff fault waits.
const handoffTimeout = 5 * time.Second

// Escalations tracks the unanswered escalate steps of this host's attackers. It
// is safe for concurrent use.
type Escalations struct {
	mutex   sync.Mutex
	pending map[history.Flow]bool
	changed chan struct{} // closed and replaced by each SetPending
}

// NewEscalations returns a tracker with no pending step.
func NewEscalations() *Escalations {
	return &Escalations{pending: map[history.Flow]bool{}, changed: make(chan struct{})}
}

// SetPending records whether flow has an unanswered escalate step.
func (e *Escalations) SetPending(flow history.Flow, isPending bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.pending[flow] = true; !isPending {
		delete(e.pending, flow)
	}
	close(e.changed)
	e.changed = make(chan struct{})
}

// awaitPending reports whether a flow that satisfies isRelevant was pending
// before ctx was done.
func (e *Escalations) awaitPending(ctx context.Context, isRelevant func(history.Flow) bool) bool {
	for {
		e.mutex.Lock()
		found, changed := false, e.changed
		for flow := range e.pending {
			found = found || isRelevant(flow)
		}
		e.mutex.Unlock()
		if found {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// awaitHandoff waits for an unanswered escalate step of a session that is on one
// of nodes. It returns a note for the report if there was none.
func (i *Injector) awaitHandoff(ctx context.Context, nodes []lab.Node) (note string, err error) {
	const refreshInterval = 250 * time.Millisecond
	if i.Escalations == nil {
		return "It did not wait for a handoff, because its host runs no attackers.", nil
	}
	ctx, cancel := context.WithTimeout(ctx, handoffTimeout)
	defer cancel()
	for ctx.Err() == nil {
		flows, err := i.collectFlows(nodes)
		if err != nil {
			return "", err
		}
		interval, cancelInterval := context.WithTimeout(ctx, refreshInterval)
		found := i.Escalations.awaitPending(interval, func(flow history.Flow) bool { return flows[flow] || !holdsSessions(nodes[0]) })
		cancelInterval()
		if found {
			return "", nil
		}
	}
	return fmt.Sprintf("No handoff began there within %s.", handoffTimeout), nil
}

func (i *Injector) collectFlows(nodes []lab.Node) (map[history.Flow]bool, error) {
	set := map[history.Flow]bool{}
	for _, node := range nodes {
		var flows []history.Flow
		var err error
		switch GetRole(node) {
		case workload.RoleProxy:
			flows, err = listSocketFlows(node.PID)
		case workload.RoleCheap, workload.RoleFull:
			flows, err = listJournalFlows(i.JournalDirectory, node)
		}
		if err != nil {
			return nil, fmt.Errorf("list the sessions of %s: %w", node.Name, err)
		}
		for _, flow := range flows {
			set[flow] = true
		}
	}
	return set, nil
}
