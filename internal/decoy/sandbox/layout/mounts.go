package layout

import (
	"fmt"
	"strings"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/hardware"
)

// mountTable is that of a virtual machine with one disk. The ids are the indexes
// plus firstMountID.
var mountTable = []struct {
	parentIndex                                      int
	device, source, target, kind, flags, typeOptions string
}{
	{5, "0:20", "sysfs", "/sys", "sysfs", "rw,nosuid,nodev,noexec,relatime", ""},
	{5, "0:21", "proc", "/proc", "proc", "rw,nosuid,nodev,noexec,relatime", ""},
	{5, "0:5", "udev", "/dev", "devtmpfs", "rw,nosuid,relatime", ",size=10240k,mode=755,inode64"},
	{2, "0:22", "devpts", "/dev/pts", "devpts", "rw,nosuid,noexec,relatime", ",gid=5,mode=620,ptmxmode=000"},
	{5, "0:23", "tmpfs", "/run", "tmpfs", "rw,nosuid,nodev,relatime", ",size=51200k,mode=755,inode64"},
	{-21, "254:1", "/dev/vda1", "/", "ext4", "rw,relatime", ",errors=remount-ro"},
	{0, "0:6", "securityfs", "/sys/kernel/security", "securityfs", "rw,nosuid,nodev,noexec,relatime", ""},
	{2, "0:24", "tmpfs", "/dev/shm", "tmpfs", "rw,nosuid,nodev", ",inode64"},
	{0, "0:26", "cgroup2", "/sys/fs/cgroup", "cgroup2", "rw,nosuid,nodev,noexec,relatime", ",nsdelegate,memory_recursiveprot"},
}

// formatMountTables returns the contents of /proc/PID/mounts and /proc/PID/mountinfo.
func formatMountTables() (mounts, mountInfo string) {
	const firstMountID = 22
	var short, long strings.Builder
	for index, m := range mountTable {
		fmt.Fprintf(&short, "%s %s %s %s%s 0 0\n", m.source, m.target, m.kind, m.flags, m.typeOptions)
		fmt.Fprintf(&long, "%d %d %s / %s %s shared:%d - %s %s rw%s\n",
			firstMountID+index, firstMountID+m.parentIndex, m.device, m.target, m.flags, index+1, m.kind, m.source, m.typeOptions)
	}
	return short.String(), long.String()
}

const blockDirectory = control.SysPath + "/block/"

var diskNames = []string{"vda", "vda/vda1"}

// listDiskFiles returns the constant part of /sys that lsblk reads.
func listDiskFiles() []control.File {
	const block, numbers = blockDirectory, control.SysPath + "/dev/block/"
	files := []control.File{newDirectory(block, 0o755), newDirectory(control.SysPath+"/dev", 0o755), newDirectory(numbers, 0o755)}
	for minor, name := range diskNames {
		number := fmt.Sprint("254:", minor)
		files = append(files, newDirectory(block+name, 0o755), newSymlink(numbers+number, "../../block/"+name),
			newFile(block+name+"/dev", 0o444, 0, number+"\n"), newFile(block+name+"/ro", 0o444, 0, "0\n"))
	}
	return append(files, newFile(block+"vda/removable", 0o444, 0, "0\n"),
		newFile(block+"vda/vda1/partition", 0o444, 0, "1\n"), newFile(block+"vda/vda1/start", 0o444, 0, "2048\n"))
}

// ListHardwareFiles returns the synthetic files that depend on machine.
func ListHardwareFiles(machine hardware.Machine) []control.File {
	files := []control.File{newFile("cpuinfo", 0o444, 0, machine.FormatCPUInfo()), newFile("partitions", 0o444, 0, machine.FormatPartitions())}
	for minor, name := range diskNames {
		files = append(files, newFile(blockDirectory+name+"/size", 0o444, 0, fmt.Sprintln(machine.CountSectors(minor))))
	}
	return files
}
