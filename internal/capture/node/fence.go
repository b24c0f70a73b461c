package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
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
	// hasRevocations is set once a peer has sent its own, and revocationRetry runs waitForRevocations.
	hasRevocations  atomic.Bool
	revocationRetry sync.Once
	// recovered is closed at the end of recoverFences.
	recovered   chan struct{}
	diskVersion atomic.Pointer[store.DiskVersion]
}

func newFenceTable(saved map[string]record.Fences) *fenceTable {
	return &fenceTable{unconfirmed: saved, probes: map[string]chan struct{}{}, sessions: map[*appendSession]bool{}, recovered: make(chan struct{})}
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

func (t *fenceTable) addFences(writerName string, fences record.Fences) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unconfirmed[writerName] == nil {
		t.unconfirmed[writerName] = record.Fences{}
	}
	t.unconfirmed[writerName].AddAll(fences)
	t.notifyWriterLocked(writerName)
}

// listAllFences returns a copy of the unconfirmed fences of each writer that has some.
func (t *fenceTable) listAllFences() map[string]record.Fences {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	all := map[string]record.Fences{}
	for name, current := range t.unconfirmed {
		if len(current) > 0 {
			all[name] = maps.Clone(current)
		}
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

func (n *Node) storeFences(byWriter map[string]record.Fences) error {
	n.fences.saveMutex.Lock()
	defer n.fences.saveMutex.Unlock()
	for writerName, fences := range byWriter {
		n.fences.addFences(writerName, fences)
	}
	return n.store.SaveFences(n.fences.listAllFences())
}

// copyFences stores the fences of peer, which an old or empty disk lacks.
func (n *Node) copyFences(ctx context.Context, peer config.Node) error {
	status, err := transport.RequestStatus(ctx, n.clientTLS, peer, transport.Request{Operation: transport.OperationStatus, ListsFences: true})
	if err == nil {
		n.adoptRevocations(peer, status.Revocations)
	}
	if err != nil || len(status.Fences) == 0 {
		return err
	}
	if err := n.storeFences(status.Fences); err != nil { // They apply anyway, and the next start copies them again.
		slog.Warn("the fences of a peer cannot be saved", "peer", peer.Name, "error", err)
	}
	return nil
}

// recoverFences copies the fences of the peers that answer within probeTimeout, and then
// admits writers. The catch-up waits for those of the other peers, and a writer that finds
// the disk replaced asks them itself.
func (n *Node) recoverFences(ctx context.Context) {
	defer close(n.fences.recovered)
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var copies sync.WaitGroup
	for _, peer := range n.listPeers() {
		copies.Go(func() { _ = n.copyFences(ctx, peer) })
	}
	copies.Wait()
}

// serveFence reads the positions last, so they include each batch whose acknowledgement preceded the fences.
func (n *Node) serveFence(ctx context.Context, conn *transport.Conn, request transport.Request) error {
	if err := n.storeFences(map[string]record.Fences{request.Writer: request.Fences}); err != nil {
		return err
	}
	if request.Batches.IsEmpty() {
		return conn.SendJSON(nil)
	}
	return n.serveLastPositions(ctx, conn, request.Batches)
}

func (n *Node) serveFenceList(conn *transport.Conn, writerName string, request transport.Request) error {
	if request.AcceptsDisk {
		encoded, err := json.Marshal(describeDisk(n.fences.diskVersion.Load()))
		if err == nil {
			err = conn.WriteFrame(transport.KindDisk, encoded)
		}
		if err != nil {
			return err
		}
	}
	return conn.SendJSON(n.fences.listFences(writerName))
}
