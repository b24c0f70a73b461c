package image

import (
	"fmt"
	"strings"
)

// daemon describes a process of an idle Debian server. It does not run: the
// guest mounts its directory over that of a zombie with the same PID.
type daemon struct {
	pid         int
	name        string
	executable  string
	commandLine string
	cgroup      string
	user        string
	startTicks  int
	virtualKiB  int
	residentKiB int
}

// MinimumZombieCount excludes process 1, and sshd, which may be real.
const MinimumZombieCount = len(daemons) - 2

var daemons = [...]daemon{
	{1, "systemd", "/usr/lib/systemd/systemd", "/sbin/init", "init.scope", "root", 4, 167684, 12236},
	{214, "systemd-journal", "/usr/lib/systemd/systemd-journald", "/lib/systemd/systemd-journald", "system.slice/systemd-journald.service", "root", 41, 49456, 16820},
	{241, "systemd-udevd", "/usr/bin/udevadm", "/lib/systemd/systemd-udevd", "system.slice/systemd-udevd.service", "root", 48, 26204, 6124},
	{468, "cron", "/usr/sbin/cron", "/usr/sbin/cron -f", "system.slice/cron.service", "root", 77, 6612, 2672},
	{469, "dbus-daemon", "/usr/bin/dbus-daemon", "/usr/bin/dbus-daemon --system --address=systemd: --nofork --nopidfile --systemd-activation --syslog-only", "system.slice/dbus.service", "messagebus", 78, 9128, 4856},
	{473, "systemd-logind", "/usr/lib/systemd/systemd-logind", "/lib/systemd/systemd-logind", "system.slice/systemd-logind.service", "root", 80, 17028, 7844},
	{517, "sshd", "/usr/sbin/sshd", "sshd: /usr/sbin/sshd -D [listener] 0 of 10-100 startups", "system.slice/ssh.service", "root", 93, 15432, 9340},
}

const statusFormat = `Name:	%[1]s
Umask:	0022
State:	S (sleeping)
Tgid:	%[2]d
Ngid:	0
Pid:	%[2]d
PPid:	%[3]d
TracerPid:	0
Uid:	%[4]d	%[4]d	%[4]d	%[4]d
Gid:	%[5]d	%[5]d	%[5]d	%[5]d
FDSize:	128
VmPeak:	%8[6]d kB
VmSize:	%8[6]d kB
VmLck:	       0 kB
VmHWM:	%8[7]d kB
VmRSS:	%8[7]d kB
VmSwap:	       0 kB
Threads:	1
NoNewPrivs:	0
Seccomp:	0
`

func (b *builder) addDaemons(options Options) {
	const pageKiB = 4
	for _, d := range daemons {
		if d.name == "sshd" && options.RunsSSHD {
			continue
		}
		account, parentPID := ResolveAccount(d.user), min(d.pid-1, 1)
		directory := fmt.Sprintf("proc/%d", d.pid)
		b.addDirectory(directory, 0o555, "root")
		b.addDirectory(directory+"/fd", 0o500, "root")
		b.addFile(directory+"/cgroup", 0o444, "0::/"+d.cgroup+"\n")
		b.addFile(directory+"/cmdline", 0o444, strings.ReplaceAll(d.commandLine, " ", "\x00")+"\x00")
		b.addFile(directory+"/comm", 0o444, d.name+"\n")
		b.addFile(directory+"/environ", 0o400, "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin\x00")
		b.addFile(directory+"/stat", 0o444, fmt.Sprintf(
			"%[1]d (%[2]s) S %[3]d %[1]d %[1]d 0 -1 4194560 %[6]d 0 0 0 31 24 0 0 20 0 1 0 %[4]d %[5]d %[6]d 18446744073709551615 1 1 0 0 0 0 0 4096 0 0 0 0 17 0 0 0 0 0 0 0 0 0 0 0 0 0 0\n",
			d.pid, d.name, parentPID, d.startTicks, d.virtualKiB<<10, d.residentKiB/pageKiB))
		b.addFile(directory+"/statm", 0o444, fmt.Sprintf("%d %d %d 11 0 %[3]d 0\n", d.virtualKiB/pageKiB, d.residentKiB/pageKiB, d.residentKiB/pageKiB/2))
		b.addFile(directory+"/status", 0o444, fmt.Sprintf(statusFormat, d.name, d.pid, parentPID, account.UID, account.GID, d.virtualKiB, d.residentKiB))
		b.addSymlink(directory+"/cwd", "/")
		b.addSymlink(directory+"/root", "/")
		b.addSymlink(directory+"/exe", d.executable)
		b.addSymlink(directory+"/mounts", "../mounts")
		b.addSymlink(fmt.Sprintf("%s/task/%d", directory, d.pid), "..")
	}
}
