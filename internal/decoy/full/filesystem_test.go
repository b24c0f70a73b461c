package full

import (
	"os"
	"os/exec"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestRootOnlyWritesToSysAreDenied(t *testing.T) {
	requireHostRoot(t)
	client := logIn(t, startMachine(t, Options{}), "root")
	client.expectOutput("chmod 777 /sys 2>/dev/null; stat -c '%A %U %G' /sys; cat /sys/block/vda/ro", "dr-xr-xr-x root root\n0\n")
	client.expectOutput("mkdir /sys/probe 2>&1; ls /sys | grep -cx 'block\\|kernel'", "mkdir: cannot create directory '/sys/probe': Operation not permitted\n2\n")
	client.expectOutput("mkdir /sys/block /sys/devices 2>/dev/null; ls /sys/block; cat /sys/devices/system/cpu/online", "vda\n0-3\n")
	for _, path := range []string{"/sys/probe", "/sys/kernel/probe", "/sys/class/net/probe", "/proc/version"} {
		client.expectOutput("echo x > "+path, "bash: line 1: "+path+": Permission denied\n")
	}
}

// Each sysfs of the host slows the removal of every network namespace.
func TestRootOnlySlotMountsASysfsOnlyForItsInterfaces(t *testing.T) {
	requireHostRoot(t)
	const countMounts = "grep -c ' - sysfs ' /proc/self/mountinfo"
	machine := startMachine(t, Options{Network: recordingNetwork{calls: make(chan string, 8)}})
	client, neighbor := logIn(t, machine, "root"), logIn(t, machine, "root")
	client.expectOutput(countMounts+"; stat -f -c '%T %b' /sys/kernel; cd /sys/class; cat n?t/*/operstate", "0\nsysfs 0\nunknown\n")
	client.expectOutput("flock -n /sys/kernel sh -c 'sleep 600 >/dev/null 2>&1 &'; flock -n /sys/kernel true; echo $?", "1\n")
	neighbor.expectOutput("flock -n /sys/kernel true; echo $?", "0\n")
	const listIdleDevices = "grep -lx 0 /sys/{class,devices/virtual}/net/*/statistics/rx_packets | wc -l; ls /sys/devices/virtual/net"
	client.expectOutput("(: >/dev/tcp/127.0.0.1/1) 2>/dev/null; "+listIdleDevices, "0\nlo\n")
	neighbor.expectOutput(listIdleDevices, "2\nlo\n")
}

func TestEndedSandboxNeedsNoNetworkDevices(t *testing.T) {
	slot := acquireSlot(t, startMachine(t, Options{}), newBinding("ssh", "root"))
	testenv.RequireNoError(t, slot.Close())
	testenv.RequireNoError(t, slot.(*sandboxSlot).sandbox.MountNetworkDevices())
}

func TestRootOnlySysShowsWhatAnUnprivilegedUserOfTheHostSees(t *testing.T) {
	requireHostRoot(t)
	const survey = `exec 2>&1; cd /sys; export LC_ALL=C; find bus/cpu class/mem devices/virtual/mem module/printk -printf '%p %M %s %l\n' | sort; ls -f class/tty
		cat devices/virtual/mem/null/{dev,uevent} bus/cpu/uevent; cat bus/pci/devices/*/config 2>/dev/null | wc -c; test -r bus/cpu/uevent; echo $?`
	const script = `mount -t sysfs sysfs /sys && exec setpriv --reuid=65534 --regid=65534 --clear-groups bash -c "$0"`
	expected, err := exec.CommandContext(t.Context(), "unshare", "--mount", "--net", "sh", "-c", script, survey).Output()
	testenv.RequireNoError(t, err)
	logIn(t, startMachine(t, Options{}), "root").expectOutput(survey, string(expected))
}

// systemd-nspawn gives a container such a /sys.
func TestRootOnlySlotBootsOnAHostWithAPartialSys(t *testing.T) {
	requireHostRoot(t)
	const script = `mount -t tmpfs tmpfs /sys && mkdir /sys/block && exec "$0" -test.run='^TestRootOnlyWritesToSysAreDenied$'`
	if output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", script, os.Args[0]).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestKnownIssueOfARenameOfADirectoryOfTheImage(t *testing.T) {
	logIn(t, startMachine(t, Options{}), "root").expectOutput(
		`perl -e 'rename "/var/log", "/var/log.old" or print $!'; touch /usr/bin/perl; stat -c ' %h' /usr/bin/perl`, "Invalid cross-device link 1\n")
}
