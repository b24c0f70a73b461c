package intercept

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// DiskUsage is the size of a set of files, or the difference of two sizes.
type DiskUsage struct {
	BlockCount int64 `json:"blocks"`
	InodeCount int64 `json:"inodes"`
}

// ComputeDiskUsage returns the size of all files of a file system.
func ComputeDiskUsage(usage unix.Statfs_t) DiskUsage {
	return DiskUsage{int64(usage.Blocks - usage.Bfree), int64(usage.Files - usage.Ffree)}
}

// Subtract returns u without other.
func (u DiskUsage) Subtract(other DiskUsage) DiskUsage {
	return DiskUsage{u.BlockCount - other.BlockCount, u.InodeCount - other.InodeCount}
}

// SetHiddenUsage sets the part of the writable layer that statfs(2) omits, such as a database that seems to predate the visit.
func (h *Handler) SetHiddenUsage(usage DiskUsage) { h.hiddenUsage.Store(&usage) }

// GetHiddenUsage returns the argument of SetHiddenUsage.
func (h *Handler) GetHiddenUsage() DiskUsage { return *cmp.Or(h.hiddenUsage.Load(), &DiskUsage{}) }
