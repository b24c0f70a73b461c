package full

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

func TestSlotShowsTheKernelOfItsPersona(t *testing.T) {
	binding := newBinding("ssh", "root")
	binding.Kernel = &protocol.Kernel{Release: "6.1.0-99-amd64", Version: "#1 SMP Debian", Banner: "Linux version 6.1.0-99-amd64 (builder) #1 SMP Debian"}
	client := openShell(t, acquireSlot(t, startMachine(t, Options{}), binding), binding)
	client.expectOutput("uname -snrv; grep -ao 6.1.0-99 /var/log/wtmp | wc -l", "Linux web-07 6.1.0-99-amd64 #1 SMP Debian\n2\n")
	if sandbox.HasIDRanges() {
		client.expectOutput("cat /proc/sys/kernel/{osrelease,version} /proc/version; dmesg | grep -c builder", "6.1.0-99-amd64\n#1 SMP Debian\n"+binding.Kernel.Banner+"\n1\n")
		client.runCommand("hostname changed")
		expectMatch(t, openShell(t, acquireSlot(t, startMachine(t, Options{}), binding), binding).startTerminal(), "^Linux web-07 6.1.0-99-amd64 ")
		client.expectOutput("uname -nr", "changed 6.1.0-99-amd64\n")
	}
}

// The banner's form is that of Debian 12's kernel.
func TestSlotWithoutAPersonaShowsTheKernelOfItsImage(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	client.expectOutput(`cd /boot; [[ $(file -b vmlinuz-$(uname -r)) == *"$(uname -v), "* && $(</proc/version) == *" $(uname -r) "*") $(uname -v)" ]]; echo $?`, "0\n")
	expectMatch(t, client.runCommand("cat /proc/version"),
		`^Linux version 6\.1\.\S+ \(debian-kernel@lists.debian.org\) \(gcc-12 \(Debian \S+\) 12\.2\.0, GNU ld \(GNU Binutils for Debian\) 2\.40\) #1 SMP `)
}

func TestRootOnlySocketCountersExcludeOtherSlots(t *testing.T) {
	requireHostRoot(t)
	machine := startMachine(t, Options{})
	logIn(t, machine, "root").runCommand(`perl -e 'socket $s[$_], 2, 1, 0 for 1 .. 1000; fork and exit; sleep 600' &>/dev/null`)
	expectMatch(t, logIn(t, machine, "root").runCommand("ss -s"), `(?m)^TCP: +\d \(estab 0, closed 0, orphaned 0, timewait 0\)$`)
}

// The first slot has a terminal, 1,000 descriptors and 1,000 files. The formats are those of proc(5).
func TestRootOnlyGlobalCountersExcludeOtherSlots(t *testing.T) {
	requireHostRoot(t)
	machine := startMachine(t, Options{})
	client := logIn(t, machine, "root")
	const readConstants = "cd /proc; cat zoneinfo buddyinfo cgroups sys/fs/{inode-nr,inode-state,dentry-state} | cksum"
	constants := client.runCommand(readConstants)
	other := logIn(t, machine, "root")
	other.runCommand(`perl -e 'open $f[$_], ">", "/tmp/$_" for 1 .. 1000; fork and exit; sleep 600' &>/dev/null`)
	other.startTerminal()
	client.expectOutput(readConstants, constants)
	for command, expected := range map[string]string{
		"cat /proc/sys/kernel/pty/nr":                                 `^0\n$`,
		"echo $(($(cut -f1 /proc/sys/fs/file-nr) < 1500))":            `^1\n$`,
		"head -1 /proc/interrupts; head -2 /proc/softirqs":            `^ {11}CPU0 .*CPU3 +\n {20}CPU0 .*CPU3 +\n +HI:( +0){4}\n$`,
		"awk '{ print $3, NF }' /proc/diskstats; vmstat -d | wc -l":   `^vda 20\nvda1 20\n3\n$`,
		"grep -hsv 'avg10=0.00' /proc/pressure/*":                     `^$`,
		"grep '^nr_free_pages ' /proc/vmstat; vmstat -s | grep paged": `^nr_free_pages 1\d{6}\n +[1-9]\d* K paged in\n +[1-9]\d* K paged out\n$`,
	} {
		expectMatch(t, client.runCommand(command), expected)
	}
}

func TestRootOnlySysinfoAgreesWithProc(t *testing.T) {
	requireHostRoot(t)
	client := logIn(t, startMachine(t, Options{}), "root")
	client.expectOutput("echo MemTotal: $(($(getconf _PHYS_PAGES) * 4)) kB", client.runCommand("echo $(grep MemTotal /proc/meminfo)"))
	// The fields are uptime, loads[0] and procs. The model keeps the load below 1 and the threads between 200 and 400.
	client.expectOutput(fmt.Sprintf(`perl -e 'syscall %d, $info = "\0" x 128, 0; ($uptime, $load, $count) = unpack "q Q x64 S", $info; `+
		`print int($uptime / 86400), " ", $load >> 16, " ", int($count / 200)'`, unix.SYS_SYSINFO), "34 0 1")
	// The call that imitates that of bash gets no counters.
	client.expectOutput(fmt.Sprintf(`perl -e 'print syscall %d, $info = "\0" x 128, 76'`, unix.SYS_SYSINFO), "-1")
	client.expectOutput("cd /usr/bin; LC_ALL=C; diff <(printf '%s\\n' *) <(ls); enable | head -2", "enable .\nenable :\n")
}

func TestKnownIssueOfKernelCountersThatIncludeOtherSlots(t *testing.T) {
	machine := startMachine(t, Options{})
	logIn(t, machine, "root").runCommand(`perl -e 'socket $s[$_], 2, 1, 0 for 1 .. 1000; fork and exit; sleep 600' &>/dev/null`)
	output := logIn(t, machine, "root").runCommand(`awk '/^TCP:/ { print ($9 >= 1000 ? "shared" : "private") }' /proc/self/net/sockstat`)
	if strings.TrimSpace(output) != "shared" {
		t.Errorf("the counter is %q; delete the known issue", output)
	}
}
