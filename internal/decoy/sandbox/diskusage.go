package sandbox

import (
	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/intercept"
)

// DiskUsage is as in package intercept.
type DiskUsage = intercept.DiskUsage

// readDiskUsage returns the size of the writable layer, or zeros once the guest has exited.
func (s *Sandbox) readDiskUsage() DiskUsage {
	var usage unix.Statfs_t
	_ = unix.Statfs(s.getProcPath("root"), &usage)
	return intercept.ComputeDiskUsage(usage)
}

// GetHiddenUsage returns the part of the writable layer that df omits.
func (s *Sandbox) GetHiddenUsage() DiskUsage { return s.interceptor.GetHiddenUsage() }

// SetHiddenUsage replaces the result of GetHiddenUsage.
func (s *Sandbox) SetHiddenUsage(usage DiskUsage) { s.interceptor.SetHiddenUsage(usage) }

// ReadShownUsage returns what df adds to the disk use of the address.
func (s *Sandbox) ReadShownUsage() DiskUsage { return s.readDiskUsage().Subtract(s.GetHiddenUsage()) }

// SetShownUsage hides the rest of the writable layer.
func (s *Sandbox) SetShownUsage(usage DiskUsage) { s.SetHiddenUsage(s.readDiskUsage().Subtract(usage)) }
