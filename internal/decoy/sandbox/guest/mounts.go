package guest

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/image"
)

const (
	dataMountFlags   = unix.MS_NOSUID | unix.MS_NODEV
	kernelMountFlags = dataMountFlags | unix.MS_NOEXEC
)

type fileSystem struct {
	source  string
	target  string
	kind    string
	flags   uintptr
	options string
}

func (f fileSystem) mount() error {
	if err := os.MkdirAll(f.target, 0o755); err != nil {
		return err
	}
	if err := unix.Mount(f.source, f.target, f.kind, f.flags, f.options); err != nil {
		return fmt.Errorf("mount %s on %s: %w", f.source, f.target, err)
	}
	return nil
}

// formatTmpfsOptions also limits inodes, which take kernel memory.
func formatTmpfsOptions(mode string, sizeBytes uint64) string {
	const bytesPerInode = 16 << 10
	return fmt.Sprintf("mode=%s,size=%d,nr_inodes=%d", mode, sizeBytes, sizeBytes/bytesPerInode)
}

// buildRoot assembles the new root, except for /proc, and makes it the working
// directory. images holds the archive and the index of each image, and mounts
// those that the machine has prepared.
func buildRoot(boot control.Boot, images []int, mounts map[string]int) error {
	const stagingDirectory = "/tmp"
	defer unix.Umask(0o022)
	unix.Umask(0)
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	root := fileSystem{"/dev/vda1", stagingDirectory, "tmpfs", dataMountFlags, formatTmpfsOptions("755", boot.Limits.DiskBytes)}
	if err := root.mount(); err != nil {
		return err
	}
	if err := os.Chdir(stagingDirectory); err != nil {
		return err
	}
	if err := mountDevices(mounts); err != nil {
		return err
	}
	terminalOptions := "newinstance,mode=620,ptmxmode=666,max=32"
	if !boot.SingleID {
		terminalOptions += ",gid=5"
	}
	for _, system := range []fileSystem{
		{"sysfs", "sys", "sysfs", kernelMountFlags | unix.MS_RDONLY, ""},
		{"devpts", "dev/pts", "devpts", unix.MS_NOSUID | unix.MS_NOEXEC, terminalOptions},
		{"tmpfs", "run", "tmpfs", dataMountFlags, formatTmpfsOptions("755", 50<<20)},
		{"tmpfs", "dev/shm", "tmpfs", dataMountFlags, formatTmpfsOptions("1777", 64<<20)},
	} {
		if err := system.mount(); err != nil {
			return err
		}
	}
	// Every sysfs has these same files, but only the host's has their inodes cached.
	if err := bindReadOnly("/sys/devices/system", "sys/devices/system"); err != nil {
		return err
	}
	sharedDirectories := slices.DeleteFunc(slices.Clone(boot.MountPoints), func(name string) bool { return name == "dev" || name == "usr" || name == ProcFilesMount })
	for layer := range slices.Chunk(images, 2) {
		if err := image.Extract(layer[0], layer[1], !boot.SingleID, sharedDirectories); err != nil {
			return err
		}
	}
	for _, directory := range sharedDirectories {
		if err := mountSharedDirectory(mounts[directory], directory); err != nil {
			return err
		}
	}
	// The mount table is in order of creation, so a prepared /usr is cloned too.
	if prepared, ok := mounts["usr"]; ok {
		if err := attachTree(prepared, "/usr"); err != nil {
			return err
		}
	}
	return mountBelowEntries("usr", func([]string) error { return bindReadOnly("/usr", "usr") })
}

// mountSharedDirectory makes any directory but proc writable through an overlay,
// which covers its own upper layer in the root file system.
func mountSharedDirectory(tree int, directory string) error {
	if directory == "proc" {
		return attachTree(tree, directory)
	}
	lower, upper, work := directory+"/lower", directory+"/upper", directory+"/work"
	var status unix.Stat_t
	if err := unix.Fstat(tree, &status); err != nil {
		return fmt.Errorf("stat shared %s: %w", directory, err)
	}
	if err := errors.Join(unix.Mkdir(lower, 0o700), unix.Mkdir(work, 0o700), unix.Mkdir(upper, status.Mode&^unix.S_IFMT),
		unix.Chown(upper, int(status.Uid), int(status.Gid)), attachTree(tree, lower)); err != nil {
		return fmt.Errorf("prepare an overlay on %s: %w", directory, err)
	}
	options := fmt.Sprintf("userxattr,xino=off,lowerdir=%s,upperdir=%s,workdir=%s", lower, upper, work)
	return fileSystem{"/dev/vdb1", directory, "overlay", dataMountFlags, options}.mount()
}

// mountDevices binds the host's device nodes unless the machine has prepared a mount.
func mountDevices(mounts map[string]int) error {
	if prepared, ok := mounts["dev"]; ok {
		return errors.Join(os.Mkdir("dev", 0o755), attachTree(prepared, "dev"))
	}
	if err := (fileSystem{"udev", "dev", "tmpfs", unix.MS_NOSUID, formatTmpfsOptions("755", 10<<20)}).mount(); err != nil {
		return err
	}
	for _, device := range image.Devices {
		target := "dev/" + device.Name
		if err := errors.Join(unix.Mknod(target, unix.S_IFREG, 0), unix.Mount("/"+target, target, "", unix.MS_BIND, "")); err != nil {
			return fmt.Errorf("mount %s: %w", target, err)
		}
	}
	return nil
}

// mountBelowEntries calls mount, which covers directory, and then puts the
// directory's former entries back on top of the entries of the same names.
func mountBelowEntries(directory string, mount func(names []string) error) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	names, trees := make([]string, len(entries)), make([]int, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
		if trees[index], err = cloneTree(path.Join(directory, entry.Name())); err != nil {
			return err
		}
		defer unix.Close(trees[index])
	}
	if err := mount(names); err != nil {
		return err
	}
	for index, tree := range trees {
		if err := attachTree(tree, path.Join(directory, names[index])); err != nil {
			return err
		}
	}
	return nil
}

func cloneTree(source string) (int, error) {
	tree, err := unix.OpenTree(unix.AT_FDCWD, source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return -1, fmt.Errorf("clone mount of %s: %w", source, err)
	}
	return tree, nil
}

// attachTree covers target itself, even if that is a symbolic link.
func attachTree(tree int, target string) error {
	if err := unix.MoveMount(tree, "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return fmt.Errorf("attach mount on %s: %w", target, err)
	}
	return nil
}

func attachReadOnly(tree int, target string) error {
	attributes := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV}
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &attributes); err != nil {
		return fmt.Errorf("make %s read-only: %w", target, err)
	}
	return attachTree(tree, target)
}

func bindReadOnly(source, target string) error {
	tree, err := cloneTree(source)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	return attachReadOnly(tree, target)
}

// enterRoot makes the working directory the root and detaches the host's mounts.
func enterRoot() error {
	if err := unix.PivotRoot(".", "."); err != nil {
		return os.NewSyscallError("pivot_root", err)
	}
	if err := unix.Unmount(".", unix.MNT_DETACH); err != nil {
		return fmt.Errorf("detach the host's root: %w", err)
	}
	return os.Chdir("/")
}
