package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
)

// peerPrefix starts the operations of another connection's deltas.
const peerPrefix = "peer"

// modelVisit implements session.Visit. It has the owners' log and token, and a peer: the visit's other connections.
type modelVisit struct {
	*world
	// JointVisit is nil, since the peer has no transcript.
	session.JointVisit
	requests, replies *link
	// entries is the committed log, and status what the proxy has been told.
	entries []session.LogEntry
	status  session.VisitStatus
	// appendedVersion is that of the last AppendDelta, and requiredVersion that of the last write.
	appendedVersion, requiredVersion uint64
	// waiting holds the writes to the attacker that wait for a commit.
	waiting []pendingWrite
	// hasToken is the owners' view.
	hasToken, isPeerWaiting, isSessionWaiting bool
	peerTurnCount                             int
	// slotLeg is the leg that has become the visit's slot, and isSlotPending is set until the owners have decided.
	slotLeg                    *leg
	isSlotPending, hasPeerSlot bool
}

type pendingWrite struct {
	version uint64
	write   func()
}

func newModelVisit(w *world) *modelVisit {
	owners := &node{}
	v := &modelVisit{world: w, requests: w.newLink(owners), replies: w.newLink(owners), hasToken: true}
	for range drawElement(w.scheduler, 0, 0, 1, 5) {
		v.appendPeerEntry()
	}
	v.status = session.VisitStatus{Version: uint64(len(v.entries)), RemainingSize: 1 << 30}
	if w.profile >= recoverable {
		v.peerTurnCount = drawElement(w.scheduler, 0, 1, 6)
	}
	v.schedulePeerTurn()
	return v
}

func (v *modelVisit) appendPeerEntry() {
	v.entries = append(v.entries, session.LogEntry{Operations: fmt.Append(nil, peerPrefix, len(v.entries)), PayloadSize: v.IntN(2)})
}

// reportStatus applies change once the proxy has the owners' message.
func (v *modelVisit) reportStatus(change func()) {
	version := uint64(len(v.entries))
	v.replies.transmitMessage(func() {
		v.proxy.reportEvent(func() {
			v.status.Version = version
			change()
		})
	})
}

func (v *modelVisit) schedulePeerTurn() {
	if v.peerTurnCount--; v.peerTurnCount < 0 {
		return
	}
	v.scheduleAfter(v.drawDuration(100*time.Millisecond), func() {
		if v.isPeerWaiting = true; v.hasToken {
			v.reportStatus(func() { v.status.IsContended = true })
		} else {
			v.runPeerTurn()
		}
	})
}

func (v *modelVisit) runPeerTurn() {
	if v.slotLeg != nil {
		return
	}
	for range v.IntN(3) {
		v.appendPeerEntry()
		v.coverage["visit: delta of a peer"]++
	}
	v.reportStatus(func() {})
	if v.hasPeerSlot = v.profile == arbitrary && v.drawBool(0.1); v.hasPeerSlot {
		v.reportStatus(func() {
			v.proxy.machine.MarkOutdated()
			v.proxy.machine.HandleVisitFailure(v.now, errors.New("the peer has a slot"))
		})
		return
	}
	v.scheduleAfter(v.drawDuration(20*time.Millisecond), func() {
		v.isPeerWaiting = false
		v.grantToken()
		v.schedulePeerTurn()
	})
}

func (v *modelVisit) grantToken() {
	if v.isSessionWaiting && !v.isPeerWaiting {
		v.hasToken, v.isSessionWaiting = true, false
		v.coverage["visit: token regained"]++
		v.reportStatus(v.proxy.machine.HandleToken)
	}
}

func (v *modelVisit) GetStatus() session.VisitStatus { return v.status }

func (v *modelVisit) RefreshStatus() {}

func (v *modelVisit) AdmitOutput() bool { return !v.isSlotPending }

// HasFreeSlot lets a slot be replaced, and causes no handoff.
func (v *modelVisit) HasFreeSlot() bool { return v.proxy.machine.GetTier() == protocol.Full }

// PinDecoy and AppendExcerpt apply only to external decoys.
func (v *modelVisit) PinDecoy(string, bool) bool { return true }

func (v *modelVisit) AppendExcerpt(uint64, []byte) {}

func (v *modelVisit) RequestToken() {
	v.requests.transmitMessage(func() {
		v.isSessionWaiting = true
		v.grantToken()
	})
}

func (v *modelVisit) ReleaseToken(kind session.ReleaseKind) {
	v.tracef("release the token")
	v.status.IsContended, v.status.IsSplit = false, kind != session.ReleaseFinal
	v.requests.transmitMessage(func() {
		v.hasToken = false
		v.runPeerTurn()
	})
}

func (v *modelVisit) ReadLog(afterVersion, lastVersion uint64) {
	v.requests.transmitMessage(func() {
		entries := slices.Clone(v.entries[afterVersion : afterVersion+1+v.Uint64N(lastVersion-afterVersion)])
		v.reportStatus(func() { v.proxy.machine.HandleLogEntries(entries) })
	})
}

func (v *modelVisit) AppendDelta(version uint64, delta protocol.Delta, isWrite bool) {
	v.tracef("append %d: %s", version, delta.Operations)
	v.checker.checkAppend(delta)
	v.status.QueuedSize++
	if v.appendedVersion = version; isWrite {
		v.requiredVersion = version
	}
	v.requests.transmitMessage(func() {
		switch {
		case !v.proxy.isRunning() && version != uint64(len(v.entries))+1:
		case !v.hasToken || v.slotLeg != nil || version != uint64(len(v.entries))+1:
			v.reportf(invariantLog, "delta %d follows %d entries, with hasToken %t", version, len(v.entries), v.hasToken)
		case v.profile == arbitrary && v.drawBool(0.02):
			v.coverage["visit: failed append"]++
			v.proxy.crashed = true
		default:
			v.entries = append(v.entries, session.LogEntry{Operations: delta.Operations, IsOwn: true})
			v.replies.transmitMessage(v.releaseWrites)
			v.reportStatus(func() { v.status.QueuedSize-- })
		}
	})
}

// writeAfterCommit runs write, after the earlier ones, once the log has the writes so far.
func (v *modelVisit) writeAfterCommit(write func()) (handleLogged func()) {
	version := v.requiredVersion
	return func() {
		v.waiting = append(v.waiting, pendingWrite{version, write})
		v.releaseWrites()
	}
}

func (v *modelVisit) releaseWrites() {
	for len(v.waiting) > 0 && v.waiting[0].version <= uint64(len(v.entries)) {
		next := v.waiting[0]
		v.waiting = v.waiting[1:]
		next.write()
	}
}

// setSlot is the compare-and-swap of a handoff.
func (v *modelVisit) setSlot(l *leg, version uint64) {
	v.isSlotPending = true
	v.requests.transmitMessage(func() {
		if version != uint64(len(v.entries)) && v.proxy.isRunning() {
			v.reportf(invariantLog, "leg %d has version %d of %d", l.id, version, len(v.entries))
		}
		v.slotLeg = l
		v.reportStatus(func() { v.isSlotPending = v.slotLeg != l })
	})
}
