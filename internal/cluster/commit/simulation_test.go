package commit

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var seedCount = flag.Uint64("seeds", 96, "number of random simulations")

func pickElement[T any](w *world, elements []T) T { return elements[w.random.IntN(len(elements))] }

// injectFault changes one thing. Arbiters restart only if canRestartArbiters is set.
func (w *world) injectFault(canRestartArbiters bool) {
	name, other := pickElement(w, w.listNames()), pickElement(w, w.listNames())
	if w.random.IntN(2) == 0 {
		name = pickElement(w, w.proxyNames)
	}
	p, duration := w.processes[name], time.Duration(w.random.Int64N(int64(1500*time.Millisecond)))
	cutLink := func(from, to string) {
		w.isCut[[2]string{from, to}] = true
		w.schedule(duration, func() { delete(w.isCut, [2]string{from, to}) })
	}
	switch choice := w.random.IntN(10); {
	case p.isDead || p.isPaused:
	case choice < 2:
		p.isPaused = true
		w.schedule(duration, func() { w.resumeProcess(name) })
	case choice < 4:
		cutLink(name, other)
	case choice < 6:
		directions := 1 + w.random.IntN(3)
		for _, other := range w.listNames() {
			if directions&1 != 0 {
				cutLink(name, other)
			}
			if directions&2 != 0 {
				cutLink(other, name)
			}
		}
	case choice == 6 && (p.proxy != nil || canRestartArbiters):
		w.killProcess(name)
		w.schedule(duration, func() { w.startProcess(name) })
	case p.proxy == nil || len(p.proxy.connections) == 0:
	case choice == 7:
		pickElement(w, p.proxy.connections).resetConnection()
	case choice == 8:
		p.proxy.isAvailable = !p.proxy.isAvailable
	default:
		if conn := pickElement(w, p.proxy.connections); conn.batches.from == p {
			conn.channel.Retire()
		} else {
			conn.receiver.RequestTakeover()
		}
	}
}

func (w *world) runSessionAction() {
	p := w.processes[pickElement(w, w.proxyNames)]
	switch choice := w.random.IntN(8); {
	case p.isDead || p.isPaused:
	case choice < 2 || len(p.proxy.owners) == 0:
		opened := w.openSession(p.name)
		if opened.getOwner().isIrregular = choice == 0; w.random.IntN(12) == 0 {
			opened.maxPaddingSize, opened.remainingUploadSize = 200<<10, 2<<20
		}
	case choice == 2:
		pickElement(w, p.proxy.owners).closeSession()
	default:
		pickElement(w, p.proxy.owners).transferSession()
	}
}

// TestRandomFaults checks the invariants of sessionModel throughout. Once the faults have ended, each
// session whose owner lives must make progress. That is not required where an arbiter has restarted
// and a proxy has died, since a ballot may then have lost both its quorum and its standby.
func TestRandomFaults(t *testing.T) {
	adoptionCount := 0
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, 2+int(seed%4), int(seed/4%3), 2+int(seed/12%4))
			w.maxLatency = pickElement(w, []time.Duration{time.Millisecond, 10 * time.Millisecond, 80 * time.Millisecond})
			w.byteTime = pickElement(w, []time.Duration{0, 5, 50})
			canRestartArbiters, faultPeriod := w.random.IntN(3) == 0, pickElement(w, []int{2, 5, 20})
			for range 200 {
				if w.runSessionAction(); w.random.IntN(faultPeriod) == 0 {
					w.injectFault(canRestartArbiters)
				}
				w.runFor(time.Duration(w.random.Int64N(int64(80 * time.Millisecond))))
			}
			w.maxLatency, w.byteTime = time.Millisecond, 0
			w.runFor(finalTimeout + 3*time.Second)
			for _, session := range w.sessions {
				owner := session.getOwner()
				adoptionCount += len(session.owners) - 1
				if !owner.process.isDead && !session.isClosed && w.now-session.effectTime > time.Second && !canRestartArbiters && !owner.isLost {
					t.Errorf("session %s on %s has stalled since %v", session.id, owner.process.name, session.effectTime)
				}
			}
			w.requireNoLeak()
		})
	}
	if adoptionCount < int(*seedCount) {
		t.Errorf("the simulations have %d adoptions, expected at least one each", adoptionCount)
	}
}

// requireNoLeak lets the sessions become idle, and then checks that nothing waits on any open channel.
func (w *world) requireNoLeak() {
	for _, session := range w.sessions {
		session.getOwner().isIdle = true
	}
	w.runFor(300 * time.Millisecond)
	for _, name := range w.proxyNames {
		for _, conn := range w.processes[name].proxy.outgoing {
			c := conn.channel
			if c.state != channelSynchronous {
				continue
			}
			if count := len(c.copyQueue) + c.readCount + c.incomingCount + c.switchCount + len(c.unconfirmed) + len(c.unsentPayloads); count > 0 {
				w.t.Errorf("a channel of %s has %d unfinished copies, moves, commits or payloads", name, count)
			}
			if len(conn.payloads.payloads) > 0 {
				w.t.Errorf("a standby of %s keeps %d payloads", name, len(conn.payloads.payloads))
			}
			for _, session := range c.sessions {
				if len(session.state) > 0 && !session.isProtected() {
					w.t.Errorf("session %s has no standby", session.id)
				}
			}
		}
	}
}
