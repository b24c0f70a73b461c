package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// addPrivilegedMounts adds the detached mounts that only the host's root can create
// to mounts, by their names in control.Boot.
func addPrivilegedMounts(mounts map[string]*os.File, userNamespace *os.File, rootHostID int, layers []*Layer) (err error) {
	mounts[control.DeviceMount], err = createDeviceMount(rootHostID)
	if err != nil {
		return err
	}
	shared, err := getSharedMounts()
	if err != nil {
		return err
	}
	return shared.callInNamespace(func() (err error) {
		for _, layer := range layers {
			mounts[layer.path], err = createMappedMount(layer.directory, userNamespace, rootHostID)
			if err != nil {
				return err
			}
		}
		return shared.addProcFilesMount(mounts)
	})
}

// createMappedMount returns a mount of path on which the host's root appears as
// the root of a user namespace.
func createMappedMount(path string, userNamespace *os.File, rootHostID int) (*os.File, error) {
	tree, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("open_tree", err)
	}
	attributes := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY, Propagation: unix.MS_PRIVATE}
	if rootHostID != 0 {
		attributes.Attr_set |= unix.MOUNT_ATTR_IDMAP
		attributes.Userns_fd = uint64(userNamespace.Fd())
	}
	err = unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &attributes)
	if err != nil {
		unix.Close(tree)
		return nil, fmt.Errorf("map ids of %s: %w", path, err)
	}
	return os.NewFile(uintptr(tree), path), nil
}

// createDeviceMount returns a tmpfs with device nodes. Bind mounts of the host's
// nodes would each show in the mount table.
func createDeviceMount(ownerID int) (*os.File, error) {
	context, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(context)
	owner := strconv.Itoa(ownerID)
	for key, value := range map[string]string{"source": "udev", "size": "10m", "nr_inodes": "640", "mode": "755", "uid": owner, "gid": owner} {
		err = errors.Join(err, unix.FsconfigSetString(context, key, value))
	}
	if err := errors.Join(err, unix.FsconfigCreate(context)); err != nil {
		return nil, os.NewSyscallError("fsconfig", err)
	}
	tree, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	for _, device := range control.Devices {
		err = errors.Join(err,
			unix.Mknodat(tree, device.Name, unix.S_IFCHR, int(unix.Mkdev(device.Major, device.Minor))),
			unix.Fchmodat(tree, device.Name, 0o666, 0),
			unix.Fchownat(tree, device.Name, ownerID, ownerID, 0))
	}
	if err != nil {
		unix.Close(tree)
		return nil, fmt.Errorf("create device nodes: %w", err)
	}
	return os.NewFile(uintptr(tree), "/dev"), nil
}
