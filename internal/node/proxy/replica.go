package proxy

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/session/transcript"
)

// Both carry snapshots of a replicaBatch.
var (
	migrateReplica = rpc.Method[[]byte, struct{}]{Path: "/v1/migrate", Roles: []pki.Role{pki.RoleProxy}}
	backUpReplicas = rpc.Stream{Path: "/v1/checkpoints", Roles: []pki.Role{pki.RoleProxy}}
)

// moves holds what a proxy needs to give sessions away and to take them.
type moves struct {
	// ctx ends the sessions that were taken.
	ctx               context.Context
	proxies, switches *rpc.Client
	sessions          sync.WaitGroup
	checkpointCount   atomic.Int64
	isDrained         atomic.Bool
	adoptions         monitor.CounterSet

	mutex sync.Mutex
	// sets is keyed by the id of the replicaFeed.
	sets map[uint64]*replicaSet
	// newRelays, unless it is nil, collects the sessions that the replicator has not seen.
	newRelays []*relay
	// claims are not announced yet.
	claims []steer.Claim
}

// replicaFeed numbers the batches for one replicaSet. A feed that has failed is
// abandoned, and its set expires.
type replicaFeed struct {
	id         uint64
	batchCount int
}

type replicaBatch struct {
	feed    replicaFeed
	updates []replicaUpdate
	// uncheckedBatches, unless it is empty, holds all records
	// that may have outdated a checkpoint of the set.
	uncheckedBatches record.BatchSet
	// adoptionSwitch is set in the last batch of a migration.
	adoptionSwitch netip.AddrPort
}

type replicaUpdate struct {
	sessionID string
	flow      steer.Flow
	// entries is a snapshot of the next []transcript.Entry.
	entries []byte
	// checkpoint is nil while the session has no valid one.
	checkpoint []byte
	// startsOver discards what the receiver has. Alone, it ends the replica.
	startsOver bool
}

// replicaSet holds the sessions that one feed has sent.
type replicaSet struct {
	ownerName        string
	batchCount       int
	updateTime       time.Time
	uncheckedBatches record.BatchSet
	replicas         map[string]*replica
	expiry           *time.Timer
	// takeovers holds the one that has removed each flow's replica.
	takeovers map[steer.Flow]*takeover
}

type replica struct {
	flow          steer.Flow
	transcript    *transcript.Transcript
	transcriptErr error
	checkpoint    []byte
}

func (s *server) startMoves(ctx context.Context, credentials *pki.Credentials, mux *http.ServeMux, m *monitor.Monitor) {
	s.moves.ctx, s.moves.sets = ctx, map[uint64]*replicaSet{}
	s.moves.proxies = rpc.NewPooledClient(credentials.ClientConfig(pki.RoleProxy))
	s.moves.switches = rpc.NewPooledClient(credentials.ClientConfig(pki.RoleSwitch))
	s.moves.adoptions = m.NewCounterSet("sessions_adopted_total", "Sessions that came from another proxy.", "cause", "drain", "takeover")
	m.AddGauge("sessions_checkpointed", "Sessions that a backup proxy could continue now.", func() float64 { return float64(s.moves.checkpointCount.Load()) })
	m.AddGauge("checkpoints_held", "Checkpoints of other proxies' sessions that this backup has received.", s.moves.countHeldCheckpoints)
	backUpReplicas.Handle(mux, s.receiveBatch)
	migrateReplica.Handle(mux, func(_ context.Context, caller string, encoded []byte) (struct{}, error) {
		return struct{}{}, s.receiveBatch(caller, encoded)
	})
	steer.TakeOver.Handle(mux, s.takeOverSessions)
	reportReturn.Handle(mux, s.moves.handleReturn)
	go s.monitorPauses(context.WithoutCancel(ctx)) // A signal to stop may have arrived during a pause.
	go s.migrateSessions(ctx)
	go s.replicateSessions(ctx)
	go s.maintainReturnPaths(ctx)
}

func (f *replicaFeed) sendBatch(batch replicaBatch, send func(encoded []byte) error) error {
	batch.feed = *f
	f.batchCount++
	encoded, err := snapshot.Encode(&batch)
	if err != nil {
		return err
	}
	return send(encoded)
}

// readEntriesLocked advances offset over the transcript's entries that start before endOffset.
func (r *relay) readEntriesLocked(offset *int64, endOffset int64) (entries []transcript.Entry, _ error) {
	for *offset < min(endOffset, r.transcript.Size()) {
		entry, nextOffset, err := r.transcript.Read(*offset)
		if err != nil {
			return nil, err
		}
		entries, *offset = append(entries, entry), nextOffset
	}
	return entries, nil
}

// buildUpdateLocked returns the result of readEntriesLocked as an update.
func (r *relay) buildUpdateLocked(offset *int64, endOffset int64) (replicaUpdate, error) {
	update := replicaUpdate{sessionID: r.binding.SessionID, flow: r.getFlow()}
	entries, err := r.readEntriesLocked(offset, endOffset)
	if entries != nil {
		update.entries, err = snapshot.Encode(&entries)
	}
	return update, err
}

func (s *server) receiveBatch(caller string, encoded []byte) error {
	var batch replicaBatch
	if err := snapshot.Decode(encoded, &batch); err != nil {
		return err
	}
	adopted, err := s.storeBatch(caller, batch)
	if adopted != nil {
		err = s.adoptSession(caller, adopted, batch.adoptionSwitch)
	}
	return err
}

// storeBatch returns the replica whose migration batch completes, if any.
func (s *server) storeBatch(ownerName string, batch replicaBatch) (*replica, error) {
	s.moves.mutex.Lock()
	defer s.moves.mutex.Unlock()
	set, id := s.moves.sets[batch.feed.id], batch.feed.id
	// A set must outlast the silence after which a switch gives its owner up.
	lifetime := s.settings.Load().deployment.Steering.EvictionTimeout + 2*moveTimeout
	if set == nil {
		set = &replicaSet{ownerName: ownerName, replicas: map[string]*replica{}, takeovers: map[steer.Flow]*takeover{}}
		set.expiry = time.AfterFunc(lifetime, func() { s.moves.removeSet(id) })
		s.moves.sets[id] = set
	}
	if set.batchCount != batch.feed.batchCount {
		return nil, fmt.Errorf("the batch of replicas has index %d, expected %d", batch.feed.batchCount, set.batchCount)
	}
	set.batchCount, set.updateTime = set.batchCount+1, time.Now()
	set.expiry.Reset(lifetime)
	for _, update := range batch.updates {
		if err := s.applyUpdateLocked(set, update); err != nil {
			return nil, err
		}
	}
	if !batch.uncheckedBatches.IsEmpty() {
		set.uncheckedBatches = batch.uncheckedBatches
	}
	if !batch.adoptionSwitch.IsValid() {
		return nil, nil
	}
	set.expiry.Stop()
	delete(s.moves.sets, id)
	return set.replicas[batch.updates[0].sessionID], nil
}

func (s *server) applyUpdateLocked(set *replicaSet, update replicaUpdate) (err error) {
	stored := set.replicas[update.sessionID]
	if stored != nil && update.startsOver {
		stored.transcript.Close()
		delete(set.replicas, update.sessionID)
		stored = nil
	}
	if stored == nil && update.checkpoint == nil && update.entries == nil {
		return nil
	}
	if stored == nil {
		stored = &replica{flow: update.flow, transcript: s.newTranscript()}
		set.replicas[update.sessionID] = stored
	}
	var entries []transcript.Entry
	if update.entries != nil {
		err = snapshot.Decode(update.entries, &entries)
	}
	for _, entry := range entries {
		// Past this proxy's limits, only the session's own transcript is incomplete.
		if stored.transcriptErr == nil {
			stored.transcriptErr = stored.transcript.Append(entry)
		}
	}
	stored.checkpoint = update.checkpoint
	return err
}

func (m *moves) countHeldCheckpoints() (count float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, set := range m.sets {
		for _, stored := range set.replicas {
			if stored.checkpoint != nil {
				count++
			}
		}
	}
	return count
}

func (m *moves) removeSet(id uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if set := m.sets[id]; set != nil {
		for _, stored := range set.replicas {
			stored.transcript.Close()
		}
	}
	delete(m.sets, id)
}
