package node

import (
	"context"
	"maps"
	"sync"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
)

// probeTimeout is the silence after which a writer counts as lost.
const probeTimeout = 400 * time.Millisecond

// fenceTable keeps the fences of each writer until that confirms them.
//
// A batch mixes sessions, so the node refuses none. Instead, a fence precedes every later
// acknowledgement to its writer, which then counts no record of those sessions as durable.
type fenceTable struct {
	// saveMutex orders the saves. It is taken before mutex.
	saveMutex sync.Mutex
	mutex     sync.Mutex
	// unconfirmed and probes are keyed by the writer's name. A confirmation closes its probe.
	unconfirmed map[string]record.Fences
	probes      map[string]chan struct{}
	sessions    map[*appendSession]bool
}

func newFenceTable(saved map[string]record.Fences) *fenceTable {
	return &fenceTable{unconfirmed: saved, probes: map[string]chan struct{}{}, sessions: map[*appendSession]bool{}}
}

// addSession must precede the session's first acknowledgement.
func (t *fenceTable) addSession(session *appendSession) (removeSession func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessions[session] = true
	session.owesFences.Store(len(t.unconfirmed[session.writerName]) > 0 || t.probes[session.writerName] != nil)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.sessions, session)
	}
}

func (t *fenceTable) notifyWriterLocked(writerName string) {
	for session := range t.sessions {
		if session.writerName == writerName {
			session.owesFences.Store(true)
			sendWakeup(session.wakeup)
		}
	}
}

// addFences returns a copy of the unconfirmed fences of all writers.
func (t *fenceTable) addFences(writerName string, fences record.Fences) map[string]record.Fences {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unconfirmed[writerName] == nil {
		t.unconfirmed[writerName] = record.Fences{}
	}
	t.unconfirmed[writerName].AddAll(fences)
	t.notifyWriterLocked(writerName)
	all := map[string]record.Fences{}
	for name, current := range t.unconfirmed {
		all[name] = maps.Clone(current)
	}
	return all
}

func (t *fenceTable) listFences(writerName string) record.Fences {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.unconfirmed[writerName])
}

func (t *fenceTable) confirmFences(writerName string, confirmed record.Fences) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.unconfirmed[writerName], func(session record.SessionID, epoch uint16) bool { return confirmed[session] >= epoch })
	if probe := t.probes[writerName]; probe != nil {
		close(probe)
		delete(t.probes, writerName)
	}
}

// probeWriter reports whether the writer's process answers within probeTimeout.
func (t *fenceTable) probeWriter(writerName string) bool {
	t.mutex.Lock()
	if t.probes[writerName] == nil {
		t.probes[writerName] = make(chan struct{})
	}
	answered := t.probes[writerName]
	t.notifyWriterLocked(writerName)
	t.mutex.Unlock()
	select {
	case <-answered:
		return true
	case <-time.After(probeTimeout):
		return false
	}
}

// serveFence reads the positions last, so they include each batch whose acknowledgement preceded the fences.
func (n *Node) serveFence(ctx context.Context, conn *transport.Conn, request transport.Request) error {
	n.fences.saveMutex.Lock()
	err := n.store.SaveFences(n.fences.addFences(request.Writer, request.Fences))
	n.fences.saveMutex.Unlock()
	if err != nil {
		return err
	}
	if request.Batches.IsEmpty() {
		return conn.SendJSON(nil)
	}
	return n.serveLastPositions(ctx, conn, request.Batches)
}
