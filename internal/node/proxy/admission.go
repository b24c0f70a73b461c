package proxy

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

const (
	// evictionSampleSize is the number of connections among which one is chosen to yield.
	evictionSampleSize = 32
	// handshakeIdleFactor makes a connection that has not logged in yield sooner.
	handshakeIdleFactor = 16
)

var errEvicted = errors.New("evicted: connections are scarce")

// occupant is a connection as admission sees it.
type occupant interface {
	getSourceKey() netip.Addr
	measureIdleTime() time.Duration
	closeAsIdle()
}

// admission shares connection_limit among sources.
type admission struct {
	mutex     sync.Mutex
	occupants map[occupant]struct{}
	usage     fairshare.Usage
}

// admitOccupant counts added, unless it exceeds a limit and no connection yields to it.
// None does without mayEvict.
func (a *admission) admitOccupant(added occupant, limits config.Sessions, mayEvict bool) error {
	source := added.getSourceKey()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.usage[source] >= limits.SourceConnectionLimit {
		return fmt.Errorf("source_connection_limit of %d reached", limits.SourceConnectionLimit)
	}
	if len(a.occupants) >= limits.ConnectionLimit {
		victim := a.findVictimLocked(source, limits.ConnectionLimit)
		if victim == nil || !mayEvict {
			return fmt.Errorf("connection_limit of %d reached", limits.ConnectionLimit)
		}
		a.removeLocked(victim)
		go victim.closeAsIdle()
	}
	if a.occupants == nil {
		a.occupants, a.usage = map[occupant]struct{}{}, fairshare.Usage{}
	}
	a.occupants[added] = struct{}{}
	a.usage.AddUnits(source, 1)
	return nil
}

// findVictimLocked relies on the random order of a map for its sample.
func (a *admission) findVictimLocked(requester netip.Addr, limit int) (victim occupant) {
	maxWeight, sampleCount := fairshare.IdleBudget, 0
	for other := range a.occupants {
		source := other.getSourceKey()
		weight := a.usage.WeighIdleTime(other.measureIdleTime(), source, requester)
		if source != requester && a.usage.IsDominant(source, limit) {
			weight += fairshare.IdleBudget
		}
		if weight >= maxWeight && a.usage[source] >= a.usage[requester] {
			victim, maxWeight = other, weight
		}
		sampleCount++
		if sampleCount == evictionSampleSize {
			break
		}
	}
	return victim
}

func (a *admission) releaseOccupant(removed occupant) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if _, found := a.occupants[removed]; found {
		a.removeLocked(removed)
	}
}

func (a *admission) removeLocked(removed occupant) {
	delete(a.occupants, removed)
	a.usage.AddUnits(removed.getSourceKey(), -1)
}

func (a *admission) countConnections() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.occupants)
}

// admitConnection returns the label of the failure metric with its error.
func (c *connection) admitConnection() (cause string, err error) {
	if c.probe != probeNone { // probeLimiter has counted it.
		return "", nil
	}
	if err := c.server.pressure.WaitForTurn(c.socket.ctx, c.getSourceKey(), c.getDescriptor().UnsupportedTimeout); err != nil {
		return "overload", err
	}
	if err = c.server.admission.admitOccupant(c, c.settings.deployment.Sessions, true); err != nil {
		c.server.pressure.ObserveDeparture()
	}
	return "limit", err
}

func (c *connection) releaseAdmission() {
	if c.probe == probeNone {
		c.server.admission.releaseOccupant(c)
		c.server.pressure.ObserveDeparture()
	}
}

func (c *connection) getSourceKey() netip.Addr {
	return fairshare.GetSourceKey(c.binding.Source.Addr())
}

func (c *connection) measureIdleTime() time.Duration {
	if r := c.relay.Load(); r != nil && r.isDrained.Load() { // Only a command has outlived the connection.
		return time.Hour
	}
	idleTime := c.getActivity().idleTime
	if c.relay.Load() == nil || c.isDormant.Load() {
		return handshakeIdleFactor * idleTime
	}
	return idleTime
}

// closeAsIdle ends the connection as its server does after an idle timeout.
func (c *connection) closeAsIdle() {
	c.server.metrics.rejections.Increment("evicted")
	r := c.relay.Load()
	if r == nil {
		c.abortSession(errEvicted)
		return
	}
	defer r.recoverPanic()
	var notices []protocol.Message
	if notifier, ok := r.adapter.(protocol.TimeoutNotifier); ok {
		notices = append(notices, notifier.BuildTimeoutNotice(r.binding))
	}
	r.step(func(now time.Duration) { r.machine.CloseAsIdle(now, errEvicted.Error(), notices) })
}

// waitObserver takes the times for which the output of a connection has waited.
type waitObserver connection

func (o *waitObserver) Observe(seconds float64) {
	if o.server.metrics.captureWait.Observe(seconds); o.relay.Load() != nil {
		o.server.pressure.ObserveCommitWait((*connection)(o).getSourceKey(), time.Duration(seconds*float64(time.Second)))
	}
}
