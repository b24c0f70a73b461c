package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/session/transcript"
)

const (
	// backupTimeout is how long a reply waits for a silent proxy, which then gets no backups until it answers a probe.
	backupTimeout       = 500 * time.Millisecond
	backupProbeInterval = 2 * time.Second
)

var (
	// changeBackup carries a snapshot of a backupChange.
	changeBackup  = rpc.Method[rpc.RawRequest, struct{}]{Path: "/v1/backups/change", Roles: []pki.Role{pki.RoleProxy}}
	restoreBackup = rpc.Method[restoreRequest, struct{}]{Path: "/v1/backups/restore", Roles: []pki.Role{pki.RoleProxy}}
)

// backupChange appends frame at position, or removes that backup if frame is empty. The zero value is a probe.
type backupChange struct {
	position backupPosition
	frame    []byte
}

// backups holds the transcripts of sessions whose writes may be in no slot.
type backups struct {
	store   *transcript.Store
	proxies *rpc.Client
	// silentNames has the proxies that are being probed as keys.
	silentNames sync.Map
	// restorations maps the id of a backup to the func() error that starts its restoration once.
	restorations sync.Map
	// orphanCount is the number of visits that depend on the store alone. It is nil until a sweep of a drained proxy.
	orphanCount atomic.Pointer[int]
}

func (s *server) startBackups(ctx context.Context, credentials *pki.Credentials, mux *http.ServeMux, m *monitor.Monitor) {
	s.backups.proxies = rpc.NewPooledClient(credentials.ClientConfig(pki.RoleProxy))
	m.AddGauge("transcript_backup_bytes", "Size of the backups of sessions that have written on an emulator.", func() float64 { return float64(s.backups.store.GetUsedSize()) })
	changeBackup.Handle(mux, func(_ context.Context, _ string, encoded rpc.RawRequest) (struct{}, error) {
		var change backupChange
		if err := snapshot.Decode(encoded, &change); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, s.applyBackupChange(change)
	})
	restoreBackup.Handle(mux, func(_ context.Context, _ string, request restoreRequest) (struct{}, error) {
		return struct{}{}, s.ensureRestoration(ctx, request)
	})
	go s.sweepBackups(ctx)
}

func (s *server) applyBackupChange(change backupChange) error {
	switch position := change.position; {
	case position.ID == 0:
		return nil
	case len(change.frame) == 0:
		return s.backups.store.Remove(position.ID, position.fileSize)
	default:
		return s.backups.store.Append(position.ID, position.fileSize, change.frame, int64(s.settings.Load().deployment.Sessions.TranscriptTotalMiB)<<20)
	}
}

// listBackupHolders returns the proxies to try for a new backup, this one last.
func (s *server) listBackupHolders() (names []string) {
	for _, node := range flowtable.ListBackups(s.settings.Load().deployment.Proxies, s.node.Name) {
		if _, isSilent := s.backups.silentNames.Load(node.Name); !isSilent {
			names = append(names, node.Name)
		}
	}
	return append(names, s.node.Name)
}

func (s *server) appendToBackup(ctx context.Context, position backupPosition, frame []byte) error {
	if _, isSilent := s.backups.silentNames.Load(position.Proxy); isSilent {
		return fmt.Errorf("%s is %w", position.Proxy, rpc.ErrUnavailable)
	}
	err := s.sendBackupChange(ctx, position.Proxy, backupChange{position, frame})
	if errors.Is(err, rpc.ErrUnavailable) && ctx.Err() == nil {
		if _, isKnown := s.backups.silentNames.LoadOrStore(position.Proxy, nil); !isKnown {
			slog.Warn("a proxy takes no backups of transcripts", "proxy", position.Proxy, "error", err)
			go s.probeBackupHolder(position.Proxy)
		}
	}
	return errors.Join(err, ctx.Err())
}

func (s *server) discardBackup(position backupPosition) {
	_ = s.sendBackupChange(context.Background(), position.Proxy, backupChange{position: position}) // sweepBackups removes the rest.
}

func (s *server) sendBackupChange(ctx context.Context, proxyName string, change backupChange) error {
	if proxyName == s.node.Name {
		return s.applyBackupChange(change)
	}
	node, nodeErr := config.Find(s.settings.Load().deployment.Proxies, proxyName)
	encoded, err := snapshot.Encode(&change)
	if err := errors.Join(nodeErr, err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	_, err = changeBackup.Call(ctx, s.backups.proxies, node.Address.String(), encoded)
	return err
}

func (s *server) probeBackupHolder(proxyName string) {
	defer s.backups.silentNames.Delete(proxyName)
	for isSilent := true; isSilent && sleep.For(s.moves.ctx, backupProbeInterval); {
		isSilent = errors.Is(s.sendBackupChange(s.moves.ctx, proxyName, backupChange{}), rpc.ErrUnavailable)
	}
}
