package full

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
)

func TestStatShowsNoTimeOfTheSlot(t *testing.T) {
	requireHostRoot(t)
	t.Parallel()
	const printTimes = `stat -c '%Y %Z %W' `
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	readTimes := func(client *shellClient, command string) (modTime, changeTime, birthTime int64) {
		t.Helper()
		_, err := fmt.Sscan(client.runCommand(command), &modTime, &changeTime, &birthTime)
		testenv.RequireNoError(t, err)
		return modTime, changeTime, birthTime
	}
	initialTime, _, _ := readTimes(client, printTimes+"/etc/passwd")
	initial := fmt.Sprintln(initialTime, initialTime, initialTime)
	client.expectOutput(printTimes+"/etc/passwd; cd /etc; "+printTimes+"passwd; su nobody -s /bin/sh -c \""+printTimes+"/etc/passwd\"", initial+initial+initial)
	client.expectOutput("stat -c '%U %G %a %Z' /etc/shadow | cut -d' ' -f1-3", client.runCommand("stat -c '%U %G %a' /etc/shadow"))
	expectMatch(t, client.runCommand("chmod 700 /etc; su nobody -s /bin/sh -c 'stat /etc/passwd' 2>&1; chmod 755 /etc"), "Permission denied")

	startTime := time.Now().Unix() - 1
	if _, changeTime, birthTime := readTimes(client, "echo >> /etc/passwd; "+printTimes+"/etc/passwd"); changeTime < startTime || birthTime != initialTime {
		t.Errorf("a changed system file has the change time %d and the birth time %d, expected at least %d and %d", changeTime, birthTime, startTime, initialTime)
	}
	if _, changeTime, birthTime := readTimes(client, "touch -r /etc/shadow /tmp/backdated; "+printTimes+"/tmp/backdated"); min(changeTime, birthTime) < startTime {
		t.Errorf("a backdated file has the change time %d and the birth time %d, expected at least %d", changeTime, birthTime, startTime)
	}

	const preciseTimes = "stat -c '%y %z' /tmp/f"
	expected := client.runCommand("echo > /tmp/f; " + preciseTimes)
	openShell(t, restoreSnapshot(t, machine, binding, takeSnapshot(t, slot)), binding).expectOutput(preciseTimes, expected)
}

// A real server's files were last changed when they were last modified.
func TestProgramsThatCallFstatShowNoTimeOfTheSlot(t *testing.T) {
	testenv.Require(t, runtime.GOARCH == "amd64", "only the C library for x86-64 is patched")
	t.Parallel()
	for _, user := range []string{"root", "admin"} {
		machine, binding := startMachine(t, Options{}), newBinding("ssh", user)
		slot := acquireSlot(t, machine, binding)
		client := openShell(t, slot, binding)
		client.expectOutput("find /etc/{hostname,hosts,machine-id} /var/tmp /proc/cpuinfo -cmin -60", "")
		expectChangeTime(client, "/etc/hostname", client.runCommand("stat -c %.9Y /etc/hostname"))
		expectChangeTime(client, "../../etc/hostname", client.runCommand("stat -c %.9Y /etc/hostname"))

		// The user's own change of a modification time is a change.
		client.expectOutput(`touch -r /etc/hostname backdated; find backdated -cmin -60; perl -e 'print -C "backdated" < 1'`, "backdated\n1")
		client.expectOutput(`perl -e 'stat "/missing" or print $!'`, "No such file or directory")

		expected := client.runCommand("chmod 700 .; echo > written; stat -c %.9Z written")
		expectChangeTime(openShell(t, restoreSnapshot(t, machine, binding, takeSnapshot(t, slot)), binding), "written", expected)
	}
}

// expectChangeTime takes a line of seconds with nine decimals.
func expectChangeTime(client *shellClient, path, expected string) {
	client.t.Helper()
	seconds, nanoseconds, _ := strings.Cut(strings.TrimSpace(expected), ".")
	for command, output := range map[string]string{
		"stat -c %.9Z PATH":     expected,
		"find PATH -printf %C@": seconds + "." + nanoseconds + "0",
		`perl -e 'open F, $ARGV[0]; print join " ", (stat F)[10], (stat $ARGV[0])[10], (lstat $ARGV[0])[10]' PATH`: seconds + " " + seconds + " " + seconds,
		`python3 -c 'import os, sys; print(os.stat(sys.argv[1]).st_ctime_ns)' PATH`:                                seconds + nanoseconds + "\n",
	} {
		client.expectOutput(strings.Replace(command, "PATH", path, 1), output)
	}
}

// du stands for an uploaded program: nothing patches its C library.
func TestKnownIssueOfAChangeTimeThatIsTheSlots(t *testing.T) {
	logIn(t, startMachine(t, Options{}), "root").expectOutput(
		`echo $(($(du --time=ctime --time-style=+%s /etc/hostname | cut -f2) > $(stat -c %Z /etc/hostname)))`, "1\n")
}
