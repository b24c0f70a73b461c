package full

import (
	"fmt"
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
