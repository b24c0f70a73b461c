// Package privilege irrevocably reduces what the running process may do.
package privilege

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const cgoWarning = "keeping all privileges, because the executable was not built with CGO_ENABLED=0"

// Policy lists what the process still needs.
type Policy struct {
	Capabilities []int
	// ReadablePaths must stay readable. Other files are not hidden.
	ReadablePaths []string
	// WritableDirectories must exist. Nothing outside them can be changed.
	WritableDirectories []string
	// SysctlDirectory holds kernel parameters that stay writable too.
	SysctlDirectory string
}

// Restrict applies policy to all threads, sets no_new_privs and forbids running
// programs. A build with cgo cannot reach all threads, and only logs a warning.
func Restrict(policy Policy) error {
	switch _, _, errno := syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0, 0); {
	case errno == unix.ENOTSUP:
		slog.Warn(cgoWarning)
		return nil
	case errno != 0:
		return fmt.Errorf("set no_new_privs: %w", errno)
	}
	if err := dropCapabilities(policy); err != nil {
		return fmt.Errorf("drop capabilities: %w", err)
	}
	if err := restrictFiles(append([]string{policy.SysctlDirectory}, policy.WritableDirectories...)); err != nil {
		return fmt.Errorf("restrict file access: %w", err)
	}
	return nil
}

// dropCapabilities leaves the bounding set, which no_new_privs makes irrelevant.
func dropCapabilities(policy Policy) error {
	current, err := getCapabilities()
	if err != nil {
		return err
	}
	permitted, kept := uint64(current[1].Permitted)<<32|uint64(current[0].Permitted), uint64(0)
	for _, capability := range policy.Capabilities {
		kept |= 1 << capability
	}
	if err := setCapabilities(kept, permitted); err != nil {
		return err
	}
	// This happens to root in another user's home directory.
	if err := checkAccess(policy); errors.Is(err, fs.ErrPermission) && permitted&(1<<unix.CAP_DAC_OVERRIDE) != 0 {
		slog.Warn("keeping CAP_DAC_OVERRIDE", "cause", err)
		kept |= 1 << unix.CAP_DAC_OVERRIDE
	}
	return setCapabilities(kept, kept)
}

// DropCapability removes capability from all threads, and from the programs that they start.
func DropCapability(capability int) error {
	sets, err := getCapabilities()
	if err != nil {
		return err
	}
	word, mask := &sets[capability/32], uint32(1)<<(capability%32)
	word.Effective, word.Permitted, word.Inheritable = word.Effective&^mask, word.Permitted&^mask, word.Inheritable&^mask
	if err = applyCapabilities(&sets); errors.Is(err, unix.ENOTSUP) {
		slog.Warn(cgoWarning)
		return nil
	}
	return err
}

func getCapabilities() (sets [2]unix.CapUserData, err error) {
	err = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return sets, err
}

func setCapabilities(effective, permitted uint64) error {
	return applyCapabilities(&[2]unix.CapUserData{
		{Effective: uint32(effective), Permitted: uint32(permitted)},
		{Effective: uint32(effective >> 32), Permitted: uint32(permitted >> 32)},
	})
}

func applyCapabilities(sets *[2]unix.CapUserData) error {
	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_CAPSET, uintptr(unsafe.Pointer(header)), uintptr(unsafe.Pointer(sets)), 0); errno != 0 {
		return errno
	}
	return nil
}

func checkAccess(policy Policy) error {
	var failures []error
	for mode, paths := range map[uint32][]string{unix.R_OK: policy.ReadablePaths, unix.W_OK | unix.X_OK: policy.WritableDirectories} {
		for _, path := range paths {
			if err := unix.Faccessat2(unix.AT_FDCWD, path, mode, unix.AT_EACCESS); err != nil {
				failures = append(failures, &fs.PathError{Op: "access", Path: path, Err: err})
			}
		}
	}
	return errors.Join(failures...)
}
