package namespace

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// NamedDirectory holds the namespaces that `ip netns` lists.
const NamedDirectory = "/run/netns"

// OpenPersistent opens the network namespace at path. If there is none, it mounts a
// new one there, which then outlives the process.
func OpenPersistent(path string) (*os.File, error) {
	var fileSystem unix.Statfs_t
	if unix.Statfs(path, &fileSystem) != nil || fileSystem.Type != unix.NSFS_MAGIC {
		if err := createPersistent(path); err != nil {
			return nil, fmt.Errorf("create the network namespace %s, which needs root: %w", path, err)
		}
	}
	return os.Open(path)
}

func createPersistent(path string) error {
	if err := createSharedDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	// O_EXCL would reject the mount point of an interrupted call.
	mountPoint, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o444)
	if err != nil {
		return err
	}
	defer mountPoint.Close()
	return runOnThread(unshareNetwork, func() error { return os.NewSyscallError("mount", unix.Mount(currentPath, path, "", unix.MS_BIND, "")) })
}

// createSharedDirectory makes directory a shared mount, as `ip netns add` does. That
// command would otherwise cover it later, after which its namespaces cannot be deleted.
func createSharedDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	shareMount := func() error {
		return os.NewSyscallError("mount", unix.Mount("", directory, "", unix.MS_SHARED|unix.MS_REC, ""))
	}
	if err := shareMount(); !errors.Is(err, unix.EINVAL) {
		return err
	}
	return errors.Join(os.NewSyscallError("mount", unix.Mount(directory, directory, "", unix.MS_BIND|unix.MS_REC, "")), shareMount())
}
