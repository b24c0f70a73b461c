package full

import (
	"os"
	"os/exec"
	"testing"
)

func TestRootOnlyWritesToSysAreDenied(t *testing.T) {
	requireHostRoot(t)
	client := logIn(t, startMachine(t, Options{}), "root")
	client.expectOutput("chmod 777 /sys 2>/dev/null; stat -c '%A %U %G' /sys; cat /sys/block/vda/ro", "dr-xr-xr-x root root\n0\n")
	client.expectOutput("mkdir /sys/probe 2>&1; ls /sys | grep -cx 'block\\|kernel'", "mkdir: cannot create directory '/sys/probe': Operation not permitted\n2\n")
	for _, path := range []string{"/sys/probe", "/sys/kernel/probe", "/sys/class/net/probe", "/proc/version"} {
		client.expectOutput("echo x > "+path, "bash: line 1: "+path+": Permission denied\n")
	}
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
