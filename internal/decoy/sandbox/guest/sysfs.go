package guest

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// mountSys binds each entry of sysfs into a synthetic directory, because the owner
// and the times of sysfs's own root are those of the host.
func (g *guest) mountSys(mounts map[string]int) error {
	const source = "../sysfs/"
	// The host's root owns its files, so a write fails for lack of permission.
	sysfs := fileSystem{"sysfs", source, "sysfs", kernelMountFlags, ""}
	if g.singleID {
		sysfs.flags |= unix.MS_RDONLY // as it may be on the host
	}
	if err := sysfs.mount(); err != nil {
		return err
	}
	if err := stageProcFiles(mounts); err != nil {
		return err
	}
	var err error
	if g.root.imageSys, err = openPath("sys"); err != nil {
		return err
	}
	entries, err := os.ReadDir(source)
	isSynthetic := map[string]bool{}
	for _, entry := range entries {
		isSynthetic[entry.Name()] = unix.Faccessat(g.root.synthetic, control.SysPath+"/"+entry.Name(), unix.F_OK, 0) == nil
	}
	err = errors.Join(err, g.mountSysRoot(entries, mounts))
	for _, entry := range entries {
		if name := entry.Name(); isSynthetic[name] {
			err = errors.Join(err, g.bindSynthetic(control.SysPath+"/"+name, "sys/"+name))
		} else {
			err = errors.Join(err, unix.Mount(source+name, "sys/"+name, "", unix.MS_BIND, ""))
		}
	}
	if err != nil {
		return fmt.Errorf("mount /sys: %w", err)
	}
	return g.attachSystemDirectory("system")
}

// attachSystemDirectory covers an earlier one, because an unmount waits for all processors of the host.
func (g *guest) attachSystemDirectory(name string) error {
	system, err := cloneTree(g.root.imageSys, name)
	if err != nil {
		return err
	}
	defer unix.Close(system)
	return attachReadOnly(system, "sys/devices/system")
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
