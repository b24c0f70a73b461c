package full

import (
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestRootOnlyWritesToSysAreDenied(t *testing.T) {
	testenv.RequireRoot(t)
	client := logIn(t, startMachine(t, Options{}), "root")
	client.expectOutput("chmod 777 /sys 2>/dev/null; stat -c '%A %U %G' /sys; cat /sys/block/vda/ro", "dr-xr-xr-x root root\n0\n")
	client.expectOutput("mkdir /sys/probe 2>&1; ls /sys | grep -cx 'block\\|kernel'", "mkdir: cannot create directory '/sys/probe': Operation not permitted\n2\n")
	for _, path := range []string{"/sys/probe", "/sys/kernel/probe", "/sys/class/net/probe", "/proc/version"} {
		client.expectOutput("echo x > "+path, "bash: line 1: "+path+": Permission denied\n")
	}
}

func TestKnownIssueOfARenameOfADirectoryOfTheImage(t *testing.T) {
	logIn(t, startMachine(t, Options{}), "root").expectOutput(
		`perl -e 'rename "/var/log", "/var/log.old" or print $!'; touch /usr/bin/perl; stat -c ' %h' /usr/bin/perl`, "Invalid cross-device link 1\n")
}
