package sandbox

import (
	"context"
	"log/slog"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// The writable layer holds Limits.DiskBytes of the visit's files. Three larger bounds, each above the previous one,
// keep a full disk from failing the machine's own work: maxHiddenBytes, control.DiskReserveBytes, and that of a restore.

// The quota includes this much of GetHiddenUsage, which suffices for the templates of both databases.
const maxHiddenBytes, maxHiddenInodeCount = control.DiskReserveBytes / 2, control.DiskReserveInodeCount / 2

// diskReserve counts the calls of GrantDiskReserve that have not ended.
type diskReserve struct {
	mutex      sync.Mutex
	grantCount int
}

// GrantDiskReserve raises the quota for the start, flush or stop of a server, until the result is called.
// The files that were written meanwhile remain, also if they exceed the quota, and the server keeps a little free space.
func (s *Sandbox) GrantDiskReserve(ctx context.Context) (endGrant func()) {
	s.updateDiskQuota(ctx, 1, true)
	return func() { s.updateDiskQuota(ctx, -1, true) }
}

// ApplyDiskQuota ends the larger quota with which Restore returns. It follows SetHiddenUsage.
func (s *Sandbox) ApplyDiskQuota(ctx context.Context, hasDatabase bool) {
	s.updateDiskQuota(ctx, 0, hasDatabase)
}

// updateDiskQuota only logs an error, after which the previous bound still applies.
func (s *Sandbox) updateDiskQuota(ctx context.Context, addedGrantCount int, leavesFreeSpace bool) {
	s.reserve.mutex.Lock()
	defer s.reserve.mutex.Unlock()
	request := &control.SetDiskQuota{ExtraBytes: control.DiskReserveBytes, ExtraInodeCount: control.DiskReserveInodeCount, LeavesFreeSpace: leavesFreeSpace}
	if s.reserve.grantCount += addedGrantCount; s.reserve.grantCount == 0 {
		hidden, pageSize := s.GetHiddenUsage(), int64(os.Getpagesize())
		request.ExtraBytes = uint64(min(max(hidden.BlockCount, 0), maxHiddenBytes/pageSize) * pageSize)
		request.ExtraInodeCount = uint64(min(max(hidden.InodeCount, 0), maxHiddenInodeCount))
	}
	if _, err := s.call(ctx, request, 0); err != nil && s.ctx.Err() == nil {
		slog.Warn("a slot keeps its previous disk quota", "error", err)
	}
}

// ReadFreeDiskSpace returns what remains of the quota, or zeros once the guest has exited.
func (s *Sandbox) ReadFreeDiskSpace() (sizeBytes, inodeCount uint64) {
	var usage unix.Statfs_t
	_ = unix.Statfs(s.getProcPath("root"), &usage)
	return usage.Bfree * uint64(usage.Bsize), usage.Ffree
}
