package full

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol/shell"
)

// readUntil skips the output of the current channel up to a message with text.
func (c *shellClient) readUntil(text string) {
	c.t.Helper()
	for {
		message, err := c.conn.Read()
		testenv.RequireNoError(c.t, err)
		if message.Channel == c.channel && strings.Contains(string(message.Data), text) {
			return
		}
	}
}

// A lease on bash keeps the guest's child in its execve.
func TestSnapshotDuringTheStartOfAProgramKeepsTheSlot(t *testing.T) {
	t.Parallel()
	const holdLease = `cp /usr/bin/bash /usr/bin/copy; mv /usr/bin/copy /usr/bin/bash; exec perl -e '$| = 1; $SIG{IO} = sub { print "opened" };
		open(F, "/usr/bin/bash") && fcntl(F, 1024, 1) or print "$!, not "; print "leased"; <STDIN>'`
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	holder := openShell(t, slot, binding)
	holder.runCommand("true")
	client := openShell(t, slot, binding)
	client.runCommand("true")
	holder.startChannel(shell.Setup{}, shell.KindExec, holdLease)
	holder.readUntil("leased")
	client.startChannel(shell.Setup{}, shell.KindExec, "echo started")
	holder.readUntil("opened")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	expectMatch(t, fmt.Sprint(slot.(decoy.SnapshotSlot).WriteSnapshot(ctx, true, io.Discard)), "do not stop")
	holder.send(shell.KindData, 0, "\n")
	expectMatch(t, client.readExchange()[shell.KindData], "^started\n$")
	takeSnapshot(t, slot)
}

// stopAllThreads does what a snapshot does in a database, or after the threads have woken during an earlier one.
func stopAllThreads(t *testing.T, slot decoy.Slot) {
	t.Helper()
	testenv.RequireNoError(t, slot.(*sandboxSlot).sandbox.RunFrozen(false, func() error { return nil }))
}

// Nothing reads the pipe, so the write would never return.
func TestKnownIssueOfASnapshotThatShortensABlockedWrite(t *testing.T) {
	t.Parallel()
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	client.runCommand(`mkfifo /tmp/pipe; perl -e 'open(F, "+<", "/tmp/pipe"); print syswrite(F, "x" x 1e6)' &>/tmp/result & head -c 1 /tmp/pipe`)
	stopAllThreads(t, slot)
	expectMatch(t, client.runCommand("until [ -s /tmp/result ]; do sleep 0.01; done; cat /tmp/result"), `^\d{4,6}$`)
}
