package cgroup

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ownerID is in the name of each cgroup of this process, which also locks the byte at that offset of
// their parents. Other processes so skip those cgroups: even a refused removal takes a machine-wide lock.
var ownerID = rand.Int64N(1 << 62)

func formatName(owner int64, number uint64) string {
	return fmt.Sprintf("%s%x-%d", NamePrefix, owner, number)
}

func describeLock(lockType int16, owner int64) *unix.Flock_t {
	return &unix.Flock_t{Type: lockType, Start: owner, Len: 1}
}

// lockOwnership returns the descriptor that holds the lock, or -1.
func lockOwnership(directory string, owner int64) int {
	descriptor, err := unix.Open(directory, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err == nil {
		err = unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, describeLock(unix.F_RDLCK, owner))
	}
	if err != nil {
		slog.Debug("other processes will try to remove the cgroups of this one", "directory", directory, "error", err)
	}
	return descriptor
}

// isOwnerRunning takes the owner's id as it is in a name.
func isOwnerRunning(directory *os.File, ownerText string) bool {
	owner, err := strconv.ParseInt(ownerText, 16, 64)
	if err != nil || owner == ownerID {
		return err == nil
	}
	lock := describeLock(unix.F_WRLCK, owner)
	return unix.FcntlFlock(directory.Fd(), unix.F_OFD_GETLK, lock) == nil && lock.Type != unix.F_UNLCK
}

// RemoveUnused removes the cgroups that exited processes have left in this one's cgroup.
func RemoveUnused() error {
	parents, err := findParents()
	removeUnused(parents)
	return err
}

// removeUnused ignores errors, since its next call tries again.
func removeUnused(parents []parent) {
	for _, p := range parents {
		directory, err := os.Open(p.directory)
		if err != nil {
			continue
		}
		names, _ := directory.Readdirnames(0)
		isRunning := map[string]bool{}
		for _, name := range names {
			suffix, isSlot := strings.CutPrefix(name, NamePrefix)
			owner, _, _ := strings.Cut(suffix, "-")
			if _, isKnown := isRunning[owner]; isSlot && !isKnown {
				isRunning[owner] = isOwnerRunning(directory, owner)
			}
			if isSlot && !isRunning[owner] {
				_ = unix.Rmdir(filepath.Join(p.directory, name)) // The kernel keeps a cgroup that has a process.
			}
		}
		directory.Close()
	}
}
