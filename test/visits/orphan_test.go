package visits

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// openGuest returns a PID descriptor of process 1 of the slot of hostName that has the file at path.
func (c *cluster) openGuest(t *testing.T, hostName, path string) (guest int) {
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	hostPID := status.Nodes[slices.IndexFunc(status.Nodes, func(node lab.Node) bool { return node.Name == hostName })].PID
	processes, err := procfs.AllProcs()
	testenv.RequireNoError(t, err)
	index := slices.IndexFunc(processes, func(process procfs.Proc) bool {
		stat, err := process.Stat()
		return err == nil && stat.PPID == hostPID && isPresent(fmt.Sprint("/proc/", process.PID, "/root", path))
	})
	if index < 0 {
		t.Fatalf("no slot of %s has %s", hostName, path)
	}
	guest, err = unix.PidfdOpen(processes[index].PID, 0)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() {
		_ = unix.PidfdSendSignal(guest, unix.SIGKILL, nil, 0) // It has exited, unless the test has failed.
		unix.Close(guest)
	})
	return guest
}

// The stopped guest serves the login's request only after the crash, when nobody answers its intercepted calls.
func TestCrashDuringADatabaseLoginStopsNeitherTheHostNorTheSlot(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	const hostName = "full-host-1"
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 1, "mysql": 1}})
	shell, database := c.newVisitor(t, "ssh"), c.newVisitor(t, "mysql")
	shell.expectOnce("echo kept > /tmp/f; "+trigger, triggerReply)
	database.expectOnce("CREATE TABLE scratch.t ENGINE=MEMORY SELECT 7", "")
	c.waitForArchives(t, c.findFullMachine(t, hostName).agent)

	guest := c.openGuest(t, hostName, "/var/lib/mysql/scratch/t.frm")
	controlSocket, err := unix.PidfdGetfd(guest, unix.Stdin, 0)
	testenv.RequireNoError(t, err)
	defer unix.Close(controlSocket)
	testenv.RequireNoError(t, unix.PidfdSendSignal(guest, unix.SIGSTOP, nil, 0))
	database.openClient()
	testenv.WaitUntil(t, "the login's request waits for the guest", func() bool {
		size, _ := unix.IoctlGetInt(controlSocket, unix.SIOCINQ) // 0 after an error
		return size > 0
	})
	testenv.RequireNoError(t, c.Restart(hostName))

	testenv.WaitUntil(t, "the host serves another visit", func() bool { return shell.runOnce("cat /tmp/f") == "kept" })
	testenv.RequireNoError(t, unix.PidfdSendSignal(guest, unix.SIGCONT, nil, 0))
	testenv.WaitUntil(t, "the guest has been saved, and has exited", func() bool { return unix.PidfdSendSignal(guest, 0, nil, 0) != nil })
	database.expectOnce("SELECT * FROM scratch.t", "7")
}
