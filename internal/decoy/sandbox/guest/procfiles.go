package guest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// ProcFilesMount names the mount of package procfiles in control.Boot.MountPoints.
const ProcFilesMount = "procfiles"

// procFilesDirectory is in the old root, which enterRoot hides.
const procFilesDirectory = "/sys"

func stageProcFiles(mounts map[string]int) error {
	tree, ok := mounts[ProcFilesMount]
	if !ok {
		return nil
	}
	return attachTree(tree, procFilesDirectory)
}

// bindProcFile covers target with an inode that no other sandbox has.
func bindProcFile(name, target string) error {
	if err := unix.Mount(fmt.Sprintf("%s/%s.%x", procFilesDirectory, name, rand.Uint64()), target, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("cover %s: %w", target, err)
	}
	return nil
}

// coverProcFiles binds the files of package procfiles, if mounts has them, over
// those in the new root's /proc. It must precede enterRoot.
func (g *guest) coverProcFiles(mounts map[string]int) error {
	if _, ok := mounts[ProcFilesMount]; !ok {
		return nil
	}
	for _, file := range [][2]string{
		{"loadavg", "proc/loadavg"}, {"meminfo", "proc/meminfo"}, {"stat", "proc/stat"}, {"uptime", "proc/uptime"}, {"uuid", "proc/sys/kernel/random/uuid"},
		{"banner", "proc/version"}, {"osrelease", "proc/sys/kernel/osrelease"}, {"version", "proc/sys/kernel/version"},
		{"dev", "proc/1/net/dev"}, {"sockstat", "proc/1/net/sockstat"},
	} {
		if err := bindProcFile(file[0], file[1]); err != nil {
			return err
		}
	}
	for _, name := range control.CounterPaths {
		// A kernel's configuration can omit a file.
		if err := bindProcFile(path.Base(name), "proc/"+name); err != nil && !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
	return g.bindSynthetic(control.NetworkLinkPath, "proc/net")
}
