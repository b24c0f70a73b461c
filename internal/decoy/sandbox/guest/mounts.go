package guest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

const (
	dataMountFlags   = unix.MS_NOSUID | unix.MS_NODEV
	kernelMountFlags = dataMountFlags | unix.MS_NOEXEC
)

// stagingDirectory has the layers until the guest enters its root.
const stagingDirectory = "/tmp"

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

func formatTmpfsOptions(mode string, sizeBytes uint64) string {
	return fmt.Sprintf("mode=%s,size=%d,nr_inodes=%d", mode, sizeBytes, sizeBytes/bytesPerInode)
}

// rootDescriptors holds directories that no path in the sandbox reaches.
type rootDescriptors struct {
	// upper is the upper layer of the root's overlay.
	upper int
	// synthetic and readOnlySynthetic are two mounts of the synthetic files.
	synthetic, readOnlySynthetic int
	// imageSys is the image's /sys, which has the files of package hardware.
	imageSys int
}

// buildRoot assembles the new root, except for /proc, and makes it the working
// directory. mounts holds the mounts that the machine has prepared. archive is nil
// unless the sandbox is restored.
func (g *guest) buildRoot(boot control.Boot, mounts map[string]int, archive io.Reader) error {
	unix.Umask(0o022)
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	archive, err := g.mountOverlay(boot, mounts, archive)
	if err != nil {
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
		{"devpts", "dev/pts", "devpts", unix.MS_NOSUID | unix.MS_NOEXEC, terminalOptions},
		{"tmpfs", "run", "tmpfs", dataMountFlags, formatTmpfsOptions("755", 50<<20)},
		{"tmpfs", "dev/shm", "tmpfs", dataMountFlags, formatTmpfsOptions("1777", 64<<20)},
		// Only an attached mount can be cloned, so the synthetic files lie below procfs.
		{"proc", "proc", "tmpfs", kernelMountFlags, "mode=755,size=0"},
	} {
		if err := system.mount(); err != nil {
			return err
		}
	}
	var errs [4]error
	g.root.upper, errs[0] = openPath("../upper")
	g.root.synthetic, errs[1] = openPath("proc")
	errs[2] = bindReadOnly("proc", "proc")
	g.root.readOnlySynthetic, errs[3] = openPath("proc")
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if err := g.createFiles(boot.Skeleton); err != nil {
		return err
	}
	if archive != nil {
		for _, name := range archivedMounts {
			if err := g.restoreTree(archive, name); err != nil {
				return err
			}
		}
	}
	if boot.HasChanges {
		if err := os.RemoveAll(nodeDirectory); err != nil {
			return err
		}
	}
	return g.mountSys(boot, mounts)
}

// mountOverlay makes a writable overlay of boot.Layers the working directory. It returns the rest of archive.
func (g *guest) mountOverlay(boot control.Boot, mounts map[string]int, archive io.Reader) (_ io.Reader, err error) {
	for _, layer := range boot.Layers {
		if _, isPrepared := mounts[layer]; isPrepared {
			continue
		}
		mounts[layer], err = cloneTree(unix.AT_FDCWD, layer) // before stagingDirectory is covered
		if err != nil {
			return nil, err
		}
		defer unix.Close(mounts[layer])
	}
	sizeBytes := boot.Limits.DiskBytes
	if archive != nil {
		// An archive can have a full reserve and a template. Its servers then need space to recover, and an overlay
		// becomes read-only if its upper layer is full when it is mounted. The machine lowers this quota afterwards.
		sizeBytes = 2 * (sizeBytes + control.DiskReserveBytes)
	}
	staging := fileSystem{"tmpfs", stagingDirectory, "tmpfs", unix.MS_NODEV, formatTmpfsOptions("755", sizeBytes)}
	if err := staging.mount(); err != nil {
		return nil, err
	}
	if err := os.Chdir(stagingDirectory); err != nil {
		return nil, err
	}
	var names []string
	for index, layer := range boot.Layers {
		name := fmt.Sprint("lower", index)
		names = append(names, name)
		err = errors.Join(err, os.Mkdir(name, 0o755), attachReadOnly(mounts[layer], name))
	}
	features := "userxattr"
	if boot.OwnsKernel && archive == nil {
		// These let a directory of the image be renamed, and keep its hard links. They need the
		// machine's own root, and attributes that an archive lacks.
		features = "redirect_dir=on,index=on"
	}
	options := features + ",xino=off,upperdir=upper,workdir=work,lowerdir=" + strings.Join(names, ":")
	overlay := fileSystem{"/dev/vda1", "root", "overlay", unix.MS_NODEV, options}
	if err = errors.Join(err, os.Mkdir("upper", 0o755), os.Mkdir("work", 0o755)); err == nil && boot.HasChanges {
		archive, err = convertChanges(archive)
	}
	if err == nil && archive != nil {
		err = g.restoreTree(archive, "upper")
	}
	return archive, errors.Join(err, overlay.mount(), os.Chdir("root"))
}

func (g *guest) bindSynthetic(source, target string) error {
	tree, err := cloneTree(g.root.readOnlySynthetic, source)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	return attachTree(tree, target)
}

// mountDevices binds the host's device nodes unless the machine has prepared a mount.
func mountDevices(mounts map[string]int) error {
	if prepared, ok := mounts[control.DeviceMount]; ok {
		return attachTree(prepared, "dev")
	}
	if err := (fileSystem{"udev", "dev", "tmpfs", unix.MS_NOSUID, formatTmpfsOptions("755", 10<<20)}).mount(); err != nil {
		return err
	}
	for _, device := range control.Devices {
		target := "dev/" + device.Name
		if err := errors.Join(unix.Mknod(target, unix.S_IFREG, 0), unix.Mount("/"+target, target, "", unix.MS_BIND, "")); err != nil {
			return fmt.Errorf("mount %s: %w", target, err)
		}
	}
	return nil
}

func cloneTree(directory int, source string) (int, error) {
	tree, err := unix.OpenTree(directory, source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE|getFollowFlag(directory))
	if err != nil {
		return -1, fmt.Errorf("clone mount of %s: %w", source, err)
	}
	return tree, nil
}

// getFollowFlag lets a synthetic symbolic link be cloned itself.
func getFollowFlag(directory int) uint {
	if directory == unix.AT_FDCWD {
		return 0
	}
	return unix.AT_SYMLINK_NOFOLLOW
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
	tree, err := cloneTree(unix.AT_FDCWD, source)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	return attachReadOnly(tree, target)
}

// EnterEmptyRoot replaces the root of a privileged launcher's own mount namespace, of
// which each guest gets a copy. The kernel lets a guest mount procfs and sysfs only
// if it has them already.
func EnterEmptyRoot() error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	for _, system := range []fileSystem{
		{"tmpfs", "/tmp", "tmpfs", kernelMountFlags, "mode=755"},
		{"proc", "/tmp/proc", "proc", kernelMountFlags, "hidepid=invisible,gid=65534"},
		{"sysfs", "/tmp/sys", "sysfs", kernelMountFlags, ""},
	} {
		if err := system.mount(); err != nil {
			return err
		}
	}
	if err := errors.Join(os.Mkdir("/tmp/tmp", 0o755), os.Chdir("/tmp")); err != nil {
		return err
	}
	return pivotRoot()
}

// enterRoot makes the working directory the root. pivot_root stops every fork and exit
// of the host while it visits all threads, so an empty root is only covered instead.
func enterRoot(boot control.Boot) error {
	if boot.SingleID || boot.OwnsKernel { // the launcher has kept the host's root
		return pivotRoot()
	}
	if err := unix.Mount(".", "/", "", unix.MS_MOVE, ""); err != nil {
		return fmt.Errorf("cover the empty root: %w", err)
	}
	return errors.Join(os.NewSyscallError("chroot", unix.Chroot(".")), os.Chdir("/"))
}

// pivotRoot makes the working directory the root and detaches the host's mounts.
func pivotRoot() error {
	if err := unix.PivotRoot(".", "."); err != nil {
		return os.NewSyscallError("pivot_root", err)
	}
	if err := unix.Unmount(".", unix.MNT_DETACH); err != nil {
		return fmt.Errorf("detach the host's root: %w", err)
	}
	return os.Chdir("/")
}
