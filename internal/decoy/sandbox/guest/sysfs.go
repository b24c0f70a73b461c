package guest

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// mountSys prefers the directory of package procfiles, which relays the machine's sysfs.
func (g *guest) mountSys(boot control.Boot, mounts map[string]int) (err error) {
	if g.root.imageSys, err = openPath("sys"); err != nil {
		return err
	}
	if _, isPrepared := mounts[ProcFilesMount]; !isPrepared || boot.OwnsKernel {
		err = g.bindSysfsEntries(mounts)
	} else {
		err = errors.Join(stageProcFiles(mounts), bindProcFile("sys", "sys"))
	}
	for _, name := range syntheticSysNames {
		err = errors.Join(err, g.bindSynthetic(control.SysPath+"/"+name, "sys/"+name))
	}
	if err != nil {
		return fmt.Errorf("mount /sys: %w", err)
	}
	return g.attachSystemDirectory("system")
}

// syntheticSysNames lists the entries of /sys that package layout supplies.
var syntheticSysNames = []string{"block", "dev"}

// bindSysfsEntries binds each entry of a new sysfs into a synthetic directory, because the
// owner and the times of sysfs's own root are those of the host.
func (g *guest) bindSysfsEntries(mounts map[string]int) error {
	const source = "../sysfs/"
	// The host's root owns its files, so a write fails for lack of permission.
	sysfs := fileSystem{"sysfs", source, "sysfs", kernelMountFlags, ""}
	if g.singleID {
		sysfs.flags |= unix.MS_RDONLY // as it may be on the host
	}
	if err := errors.Join(sysfs.mount(), stageProcFiles(mounts)); err != nil {
		return err
	}
	entries, err := os.ReadDir(source)
	err = errors.Join(err, g.mountSysRoot(entries, mounts))
	for _, entry := range entries {
		if name := entry.Name(); !slices.Contains(syntheticSysNames, name) {
			err = errors.Join(err, unix.Mount(source+name, "sys/"+name, "", unix.MS_BIND, ""))
		}
	}
	return err
}

func (g *guest) attachSystemDirectory(name string) error {
	system, err := cloneTree(g.root.imageSys, name)
	if err != nil {
		return err
	}
	defer unix.Close(system)
	return attachReadOnly(system, "sys/devices/system")
}

// detachSystemDirectory removes that of a binding, which the next session would find in its mount table.
func (g *guest) detachSystemDirectory() error {
	if !g.hasBoundSystemDirectory {
		return nil
	}
	g.hasBoundSystemDirectory = false
	return os.NewSyscallError("umount2", unix.Unmount("/sys/devices/system", unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW))
}

// mountSysRoot prefers the directory of package procfiles, in which a write fails as in sysfs.
func (g *guest) mountSysRoot(entries []os.DirEntry, mounts map[string]int) (err error) {
	if _, isPrepared := mounts[ProcFilesMount]; isPrepared {
		return bindProcFile("sys", "sys")
	}
	for _, entry := range entries {
		if mkdirErr := unix.Mkdirat(g.root.synthetic, control.SysPath+"/"+entry.Name(), 0o755); !errors.Is(mkdirErr, unix.EEXIST) {
			err = errors.Join(err, mkdirErr)
		}
	}
	return errors.Join(err, g.bindSynthetic(control.SysPath, "sys"))
}
