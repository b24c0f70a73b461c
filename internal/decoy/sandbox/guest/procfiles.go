package guest

import (
	"fmt"
	"math/rand/v2"
	"path"

	"golang.org/x/sys/unix"
)

// ProcFilesMount names the mount of package procfiles in control.Boot.MountPoints.
const ProcFilesMount = "procfiles"

// coverProcFiles binds the files of package procfiles, if mounts has them, over
// those in the new root's /proc. It must precede enterRoot.
func coverProcFiles(mounts map[string]int) error {
	const stagingDirectory = "/sys" // in the old root, which enterRoot hides
	tree, ok := mounts[ProcFilesMount]
	if !ok {
		return nil
	}
	if err := attachTree(tree, stagingDirectory); err != nil {
		return err
	}
	suffix := fmt.Sprintf(".%x", rand.Uint64())
	for _, file := range [][2]string{
		{"loadavg", "proc/loadavg"}, {"meminfo", "proc/meminfo"}, {"stat", "proc/stat"}, {"uptime", "proc/uptime"}, {"uuid", "proc/sys/kernel/random/uuid"},
		{"banner", "proc/version"}, {"osrelease", "proc/sys/kernel/osrelease"}, {"version", "proc/sys/kernel/version"},
	} {
		name, target := file[0], file[1]
		if err := unix.Mount(path.Join(stagingDirectory, name+suffix), target, "", unix.MS_BIND, ""); err != nil {
			return fmt.Errorf("cover %s: %w", target, err)
		}
	}
	return nil
}
