package sandbox

import (
	"errors"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/guest"
	"decoysplice/internal/decoy/sandbox/procfiles"
)

func (s *sharedMounts) mountProcFiles() {
	err := s.callInNamespace(func() error {
		return errors.Join(os.Mkdir(guest.ProcFilesMount, 0o755), procfiles.Mount(guest.ProcFilesMount))
	})
	s.hasProcFiles = err == nil
	if err != nil {
		slog.Warn("sandboxes show the load and the memory use of this machine", "error", err)
	}
}

// addProcFilesMount must run in the mount namespace of s.
func (s *sharedMounts) addProcFilesMount(mounts map[string]*os.File) error {
	if !s.hasProcFiles {
		return nil
	}
	tree, err := unix.OpenTree(unix.AT_FDCWD, guest.ProcFilesMount, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	mounts[guest.ProcFilesMount] = os.NewFile(uintptr(tree), guest.ProcFilesMount)
	return nil
}
