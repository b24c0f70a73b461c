package guest

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// bytesPerInode gives a tmpfs its limit on inodes, which take kernel memory.
const bytesPerInode = 16 << 10

// After a start, PostgreSQL refuses each login until it has written a catalog cache of 160 KiB for that database.
const serverFreeBytes, serverFreeInodeCount = 2 << 20, 32

// setDiskQuota answers control.SetDiskQuota.
func (g *guest) setDiskQuota(request control.SetDiskQuota) (err error) {
	const attemptLimit = 8
	for range attemptLimit { // The kernel refuses a limit below the current use, which a program can raise meanwhile.
		if err = g.reconfigureUpperLayer(request); !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	return err
}

func (g *guest) reconfigureUpperLayer(request control.SetDiskQuota) error {
	configuration, err := unix.Fspick(g.root.upper, "..", unix.FSPICK_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fspick", err)
	}
	defer unix.Close(configuration)
	var usage unix.Statfs_t
	if err := unix.Fstatfs(g.root.upper, &usage); err != nil {
		return os.NewSyscallError("fstatfs", err)
	}
	formatLimit := func(base, extra, reserve, used, free uint64) string {
		if request.LeavesFreeSpace {
			used = max(used, min(used+free, base+reserve))
		}
		return strconv.FormatUint(max(base+extra, used), 10)
	}
	size := formatLimit(g.diskBytes, request.ExtraBytes, control.DiskReserveBytes, (usage.Blocks-usage.Bfree)*uint64(usage.Bsize), serverFreeBytes)
	inodeCount := formatLimit(g.diskBytes/bytesPerInode, request.ExtraInodeCount, control.DiskReserveInodeCount, usage.Files-usage.Ffree, serverFreeInodeCount)
	return os.NewSyscallError("fsconfig", errors.Join(
		unix.FsconfigSetString(configuration, "size", size),
		unix.FsconfigSetString(configuration, "nr_inodes", inodeCount),
		unix.FsconfigReconfigure(configuration)))
}
