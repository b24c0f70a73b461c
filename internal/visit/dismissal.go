package visit

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// dismissalTimeout leaves a silent owner to end the memberships with their link.
const dismissalTimeout = 3 * time.Second

// dismissal names the members that a proxy had before its loss.
type dismissal struct {
	Proxy string `json:"proxy"`
	// Age is the time since the loss.
	Age time.Duration `json:"age"`
}

// DismissProxy frees the tokens of a lost proxy. Owners keep those for its successors, so it must follow their takeovers.
func (c *Client) DismissProxy(ctx context.Context, proxyName string, lossTime time.Time) {
	var names []string
	for _, listed := range c.listInventories() {
		names = slices.Concat(names, listed.Agents, listed.ListWitnesses())
	}
	slices.Sort(names)
	var calls sync.WaitGroup
	for _, name := range slices.Compact(names) {
		calls.Go(func() {
			request := callRequest{Operation: operationDismiss, Dismissal: dismissal{Proxy: proxyName, Age: time.Since(lossTime)}}
			started, err := c.startCall(ctx, name, dismissalTimeout, request)
			if err == nil {
				defer started.close()
				err = started.receive(&struct{}{})
			}
			if err != nil {
				slog.Debug("an owner keeps the tokens of a lost proxy", "owner", name, "proxy", proxyName, "error", err)
			}
		})
	}
	calls.Wait()
}

// dismissMembers has the effect of the end of their link. It spares a writer, whose successor may not have joined yet.
func (d *Directory) dismissMembers(caller *call, lost dismissal) error {
	lossTime := time.Now().Add(-lost.Age)
	var dismissed []*memberConn
	d.mutex.Lock()
	for _, e := range d.entries {
		for c := range e.members {
			if c.proxyName == lost.Proxy && !c.joinTime.After(lossTime) && c.SessionID != e.record.getReplayingWriter() {
				dismissed = append(dismissed, c)
			}
		}
	}
	d.mutex.Unlock()
	for _, c := range dismissed {
		c.Close()
	}
	return caller.send(struct{}{})
}
