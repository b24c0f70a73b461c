package guest

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// bytesPerInode gives a tmpfs its limit on inodes, which take kernel memory.
const bytesPerInode = 16 << 10

// setDiskQuota answers control.SetDiskQuota.
func (g *guest) setDiskQuota(extraBytes, extraInodeCount uint64) (err error) {
	const attemptLimit = 8
	for range attemptLimit { // The kernel refuses a limit below the current use, which a program can raise meanwhile.
		if err = g.reconfigureUpperLayer(g.diskBytes+extraBytes, g.diskBytes/bytesPerInode+extraInodeCount); !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	return err
}

func (g *guest) reconfigureUpperLayer(sizeBytes, inodeCount uint64) error {
	configuration, err := unix.Fspick(g.root.upper, "..", unix.FSPICK_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fspick", err)
	}
	defer unix.Close(configuration)
	var usage unix.Statfs_t
	if err := unix.Fstatfs(g.root.upper, &usage); err != nil {
		return os.NewSyscallError("fstatfs", err)
	}
	return os.NewSyscallError("fsconfig", errors.Join(
		unix.FsconfigSetString(configuration, "size", strconv.FormatUint(max(sizeBytes, (usage.Blocks-usage.Bfree)*uint64(usage.Bsize)), 10)),
		unix.FsconfigSetString(configuration, "nr_inodes", strconv.FormatUint(max(inodeCount, usage.Files-usage.Ffree), 10)),
		unix.FsconfigReconfigure(configuration)))
}
