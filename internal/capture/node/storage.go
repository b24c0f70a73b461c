package node

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/archive"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/cluster/config"
)

// warningInterval separates the log entries about a lasting condition.
const warningInterval = 5 * time.Minute

const (
	// adoptionTimeout is how long a scan waits for an adoption that has not failed.
	adoptionTimeout      = 5 * time.Second
	adoptionPollInterval = 10 * time.Millisecond
)

// storageSettings is one immutable version of config.Storage.
type storageSettings struct {
	policy       store.Policy
	archive      config.Archive
	mibPerSecond uint32
}

// assignment determines which archive directories a node serves.
type assignment struct {
	archive      config.Archive
	peers        []config.Node
	removalCount uint64
	// retention is the age from which segments were left out, or 0.
	retention time.Duration
	// directories lists those that the node serves.
	directories []string
}

func (a *assignment) coversSettings(settings *storageSettings) bool {
	retention := settings.policy.Retention
	return a != nil && a.archive == settings.archive && (a.retention == 0 || retention > 0 && retention <= a.retention)
}

// SetStorage replaces the storage settings. On an error the previous ones remain, but delete nothing more.
// A node that has none then answers no scan, since it may have used the archive.
func (n *Node) SetStorage(storage config.Storage) error {
	return n.applyStorage(storage, false)
}

// SetUnconfirmedStorage is SetStorage for settings that may be outdated. It ignores their retention, so nothing expires.
func (n *Node) SetUnconfirmedStorage(storage config.Storage) error {
	storage.Retention = 0
	return n.applyStorage(storage, true)
}

func (n *Node) applyStorage(storage config.Storage, isRetentionUnknown bool) error {
	next := &storageSettings{
		policy:       store.Policy{Retention: storage.Retention, IsRetentionUnknown: isRetentionUnknown, WarningFreePercent: storage.WarningFreePercent},
		mibPerSecond: storage.MiBPerSecond,
	}
	if storage.Archive != nil {
		bucket, err := archive.Open(*storage.Archive)
		if err != nil {
			n.storageErr.Store(&err)
			n.suspendDeletions()
			return err
		}
		next.archive, next.policy.Archive, next.policy.LocalRetention = *storage.Archive, bucket, storage.Archive.LocalRetention
	}
	n.store.SetPolicy(next.policy)
	n.storage.Store(next)
	sendWakeup(n.adoptionRequests)
	return nil
}

// suspendDeletions keeps superseded settings from expiring or evicting what the current ones would keep.
func (n *Node) suspendDeletions() {
	if previous := n.storage.Load(); previous != nil {
		suspended := *previous
		suspended.policy.Retention, suspended.policy.IsRetentionUnknown, suspended.policy.LocalRetention = 0, true, math.MaxInt64
		n.store.SetPolicy(suspended.policy)
		n.storage.Store(&suspended)
		sendWakeup(n.adoptionRequests)
	}
}

func (n *Node) maintainPeriodically(ctx context.Context) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for sleep.For(ctx, n.options.StorageInterval) {
		settings := n.storage.Load()
		if settings == nil {
			continue
		}
		// If the retention has grown, Maintain forgets which batches expired last.
		n.releaseExpired()
		_ = n.saveManifest() // The periodic save reports a failure.
		if err := n.store.Maintain(ctx, newThrottle(ctx, func() uint32 { return settings.mibPerSecond })); err != nil && ctx.Err() == nil {
			n.storageFailureCount.Add(1)
			warnings.Do(func() { slog.Error("sealed segments cannot be maintained", "error", err) })
		}
	}
}

func (n *Node) warnAboutSpace(ctx context.Context) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for sleep.For(ctx, n.options.StorageInterval) {
		if status := n.store.GetStatus(); n.store.IsSpaceLow() {
			warnings.Do(func() {
				slog.Warn("free space is below warning_free_percent", "free_bytes", status.FreeBytes, "total_bytes", status.TotalBytes)
			})
		}
	}
}

// hasAdoptedArchive reports whether the node serves all archived segments that
// are assigned to it.
func (n *Node) hasAdoptedArchive() bool {
	settings, adopted := n.storage.Load(), n.adopted.Load()
	if settings == nil {
		return n.storageErr.Load() == nil
	}
	return settings.policy.Archive == nil ||
		adopted.coversSettings(settings) && slices.Equal(adopted.peers, n.listArchivePeers())
}

// awaitAdoption returns an error if a scan may omit archived segments that no other node serves.
func (n *Node) awaitAdoption(ctx context.Context) error {
	if err := n.storageErr.Load(); err != nil && n.storage.Load() == nil {
		return *err
	}
	ctx, cancel := context.WithTimeout(ctx, adoptionTimeout)
	defer cancel()
	for !n.hasAdoptedArchive() {
		// Only the removal of a node leaves a directory without an owner.
		if adopted := n.adopted.Load(); adopted.coversSettings(n.storage.Load()) && adopted.removalCount == n.removalCount.Load() {
			return nil
		}
		if n.failedAdoption.Load() == n.storage.Load() || !sleep.For(ctx, adoptionPollInterval) {
			return errors.New("the node has not read the archive's indexes")
		}
	}
	return nil
}

func (n *Node) adoptArchivePeriodically(ctx context.Context) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for running := true; running; running = awaitWakeup(ctx, n.adoptionRequests, n.options.StorageInterval) {
		settings := n.storage.Load()
		if adopted := n.adopted.Load(); settings != nil && adopted.coversSettings(settings) {
			// A shorter retention drops segments, which a longer one must adopt again.
			narrowed := *adopted
			narrowed.retention = settings.policy.Retention
			n.adopted.Store(&narrowed)
		}
		if settings == nil || settings.policy.Archive == nil || n.hasAdoptedArchive() {
			continue
		}
		current := &assignment{archive: settings.archive, retention: settings.policy.Retention, removalCount: n.removalCount.Load(), peers: n.listArchivePeers()}
		current.directories = []string{n.options.Self.Name}
		err := n.store.AdoptArchived(ctx, settings.policy, func(directory string) (bool, error) {
			ownerName, err := findOwner(ctx, settings.policy.Archive, directory, append(slices.Clone(current.peers), n.limits.Load().Node))
			if ownerName == n.options.Self.Name && directory != ownerName {
				current.directories = append(current.directories, directory)
			}
			return ownerName == n.options.Self.Name, err
		})
		if err == nil {
			n.adopted.Store(current)
			sendWakeup(n.cellObjectRequests)
			n.failedAdoption.Store(nil)
		} else if ctx.Err() == nil {
			n.failedAdoption.Store(settings)
			n.storageFailureCount.Add(1)
			warnings.Do(func() { slog.Error("the archive's indexes cannot be read", "error", err) })
		}
	}
}
