package layout

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/hardware"
)

// process describes a process of an idle Debian server. It does not run: the guest
// mounts its directory over that of a zombie with the same PID. A kernel thread
// has no executable.
type process struct {
	pid         int
	name        string
	executable  string
	commandLine string
	unit        string
	user        string
	startTicks  int
	virtualKiB  int
	residentKiB int
}

var initProcess = process{1, "systemd", "/usr/lib/systemd/systemd", "/sbin/init", "", "root", 4, 167684, 12236}

// cronPID is the base of the PIDs in daemons, which each address shifts. The image's
// systemctl has the same table.
const cronPID, sshdPID = 468, 517

var daemons = []process{
	{214, "systemd-journal", "/usr/lib/systemd/systemd-journald", "/lib/systemd/systemd-journald", "systemd-journald", "root", 41, 49456, 16820},
	{241, "systemd-udevd", "/usr/bin/udevadm", "/lib/systemd/systemd-udevd", "systemd-udevd", "root", 48, 26204, 6124},
	{389, "systemd-timesyn", "/usr/lib/systemd/systemd-timesyncd", "/lib/systemd/systemd-timesyncd", "systemd-timesyncd", "systemd-timesync", 62, 90104, 6668},
	{412, "dhclient", "/usr/sbin/dhclient", "dhclient -4 -v -i -pf /run/dhclient.eth0.pid -lf /var/lib/dhcp/dhclient.eth0.leases -I -df /var/lib/dhcp/dhclient6.eth0.leases eth0", "ifup@eth0", "root", 69, 5872, 3528},
	{cronPID, "cron", "/usr/sbin/cron", "/usr/sbin/cron -f", "cron", "root", 77, 6612, 2672},
	{469, "dbus-daemon", "/usr/bin/dbus-daemon", "/usr/bin/dbus-daemon --system --address=systemd: --nofork --nopidfile --systemd-activation --syslog-only", "dbus", "messagebus", 78, 9128, 4856},
	{473, "systemd-logind", "/usr/lib/systemd/systemd-logind", "/lib/systemd/systemd-logind", "systemd-logind", "root", 80, 17028, 7844},
	{502, "agetty", "/usr/sbin/agetty", `/sbin/agetty -o -p -- \u --noclear - linux`, "system-getty.slice/getty@tty1", "root", 88, 5876, 1040},
	{sshdPID, "sshd", "/usr/sbin/sshd", "sshd: /usr/sbin/sshd -D [listener] 0 of 10-100 startups", "ssh", "root", 93, 15432, 9340},
}

// listKernelThreads gives a workqueue's thread the suffix "!" at normal and "<" at high priority.
func listKernelThreads(machine hardware.Machine) (threads []process) {
	for _, thread := range machine.ListKernelThreads() {
		name := thread.Name + map[string]string{"I": "!", "I<": "<"}[thread.State]
		threads = append(threads, process{pid: thread.PID, name: name, user: "root", startTicks: initProcess.startTicks})
	}
	return threads
}

// Imitations describes the servers that do not run in a sandbox.
type Imitations struct {
	HasSSH  bool
	Servers []hostmodel.ServerProcess
	// Sockets holds the inodes of their listeners by protocol.
	Sockets map[string][]uint64
}

// FindPIDs returns the range of the processes that imitate the server of protocolName, or zeros.
func (i Imitations) FindPIDs(host hostmodel.Host, protocolName string) (firstPID, lastPID int) {
	if protocolName == "ssh" && i.HasSSH {
		firstPID = sshdPID + host.DeriveCronPID() - cronPID
		return firstPID, firstPID
	}
	return hostmodel.FindDatabasePIDs(protocolName)
}

// ListProcesses returns the files of each synthetic process but process 1.
func (l *Layout) ListProcesses(host hostmodel.Host, imitations Imitations) (files []control.File) {
	for _, p := range slices.Concat(listKernelThreads(host.DeriveHardware()), daemons) {
		isSSH := p.pid == sshdPID
		if p.executable != "" {
			p.pid += host.DeriveCronPID() - cronPID
		}
		switch {
		case !isSSH:
			files = append(files, l.describeProcess(p)...)
		case imitations.HasSSH:
			files = slices.Concat(files, l.describeProcess(p), describeSockets(p.pid, imitations.Sockets["ssh"]))
		}
	}
	for _, server := range imitations.Servers {
		files = append(files, l.describeServer(server)...)
		if server.ParentPID == 1 {
			files = append(files, describeSockets(server.PID, imitations.Sockets[server.Protocol])...)
		}
	}
	return files
}

func describeSockets(pid int, inodes []uint64) (files []control.File) {
	for index, inode := range inodes {
		files = append(files, newSymlink(fmt.Sprintf("%d/fd/%d", pid, 3+index), fmt.Sprintf("socket:[%d]", inode)))
	}
	return files
}

func (l *Layout) describeServer(server hostmodel.ServerProcess) []control.File {
	const tick, serverThreadCount = 10 * time.Millisecond, 9
	p := process{server.PID, server.Name, server.Executable, server.CommandLine, server.Unit, server.User, int(hostmodel.ServerStartDelay / tick), server.VirtualKiB, server.ResidentKiB}
	if _, exists := control.FindAccount(l.passwd, p.user); !exists {
		p.user = "root"
	}
	relations := processRelations{parentPID: server.ParentPID, sessionID: server.ParentPID, threadCount: 1}
	if strings.Contains(server.State, "s") {
		relations.sessionID = server.PID
	}
	if strings.Contains(server.State, "l") {
		relations.threadCount = serverThreadCount
	}
	return l.listProcessFiles(p, relations)
}

const statusFormat = `Name:	%[1]s
Umask:	0022
State:	%[6]s
Tgid:	%[2]d
Ngid:	0
Pid:	%[2]d
PPid:	%[3]d
TracerPid:	0
Uid:	%[4]d	%[4]d	%[4]d	%[4]d
Gid:	%[5]d	%[5]d	%[5]d	%[5]d
FDSize:	64
%[7]sThreads:	%[8]d
NoNewPrivs:	0
Seccomp:	0
`

const memoryStatusFormat = `VmPeak:	%8[1]d kB
VmSize:	%8[1]d kB
VmLck:	       0 kB
VmHWM:	%8[2]d kB
VmRSS:	%8[2]d kB
VmSwap:	       0 kB
`

type processRelations struct{ parentPID, sessionID, threadCount int }

func (l *Layout) describeProcess(p process) []control.File {
	return l.listProcessFiles(p, processRelations{parentPID: min(p.pid-1, 1), sessionID: p.pid, threadCount: 1})
}

func (l *Layout) listProcessFiles(p process, relations processRelations) []control.File {
	const pageKiB, daemonFlags, threadFlags = 4, 4194560, 2129984
	account, name := l.ResolveAccount(p.user), strings.TrimRight(p.name, "!<")
	parentPID, sessionID, flags, cpuTicks, nice, state := relations.parentPID, relations.sessionID, daemonFlags, 27, 0, "S (sleeping)"
	commandLine, memoryStatus := strings.ReplaceAll(p.commandLine, " ", "\x00")+"\x00", fmt.Sprintf(memoryStatusFormat, p.virtualKiB, p.residentKiB)
	if p.executable == "" {
		parentPID, sessionID, flags, cpuTicks, commandLine, memoryStatus = min(2*(p.pid-2), 2), 0, threadFlags, 0, "", ""
	}
	if name != p.name {
		state = "I (idle)"
	}
	if strings.HasSuffix(p.name, "<") {
		nice = -20
	}
	path := strconv.Itoa(p.pid)
	directory := newDirectory(path, 0o555)
	directory.UID, directory.GID = account.UID, account.GID
	files := []control.File{
		directory,
		newFile(path+"/cmdline", 0o444, 0, commandLine),
		newFile(path+"/comm", 0o444, 0, name+"\n"),
		newFile(path+"/stat", 0o444, 0, fmt.Sprintf(
			"%d (%s) %c %d %d %[5]d 0 -1 %d %d 0 0 0 %d %[8]d 0 0 %d %d %d 0 %d %d %[7]d 18446744073709551615 1 1 0 0 0 0 0 4096 0 0 0 0 17 0 0 0 0 0 0 0 0 0 0 0 0 0 0\n",
			p.pid, name, state[0], parentPID, sessionID, flags, p.residentKiB/pageKiB, cpuTicks, 20+nice, nice, relations.threadCount, p.startTicks, p.virtualKiB<<10)),
		newFile(path+"/statm", 0o444, 0, fmt.Sprintf("%d %d %d 0 0 %[3]d 0\n", p.virtualKiB/pageKiB, p.residentKiB/pageKiB, p.residentKiB/pageKiB/2)),
		newFile(path+"/status", 0o444, 0, fmt.Sprintf(statusFormat, name, p.pid, parentPID, account.UID, account.GID, state, memoryStatus, relations.threadCount)),
		newDirectory(path+"/task", 0o555),
		newSymlink(path+"/task/"+path, ".."),
	}
	if p.executable == "" {
		return files
	}
	cgroup := "init.scope"
	if p.unit != "" {
		cgroup = "system.slice/" + p.unit + ".service"
	}
	return append(files,
		newDirectory(path+"/fd", 0o700),
		newFile(path+"/cgroup", 0o444, 0, "0::/"+cgroup+"\n"),
		newFile(path+"/environ", 0o400, 0, "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin\x00"),
		newSymlink(path+"/cwd", "/"),
		newSymlink(path+"/root", "/"),
		newSymlink(path+"/exe", p.executable),
		newSymlink(path+"/mounts", "../mounts"))
}
