package full

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/control"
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

// A stop would add a context switch, and start the timeout of a call such as epoll_wait again.
func TestSnapshotStopsOnlyTheSleepersThatHaveWoken(t *testing.T) {
	t.Parallel()
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	const readSwitches = "grep ctxt /proc/$(pgrep -x sleep)/status"
	client.runCommand(`sleep 999 &>/dev/null & until grep -q '(sleep) S ' /proc/$!/stat && grep -q nanosleep /proc/$!/wchan; do :; done`)
	expected := client.runCommand(readSwitches)
	var readers []*shellClient
	for range 3 {
		reader := openShell(t, slot, binding)
		reader.startChannel(shell.Setup{}, shell.KindExec, "echo $$ >/tmp/pid; echo ready; read; echo woken; read")
		reader.readUntil("ready")
		client.runCommand(`until grep -q pipe_read /proc/$(</tmp/pid)/wchan; do :; done`)
		readers = append(readers, reader)
	}
	for _, reader := range readers {
		err := slot.(*sandboxSlot).sandbox.RunFrozen(t.Context(), nil, func() error {
			reader.send(shell.KindData, 0, "\n")
			reader.readUntil("woken")
			return nil
		})
		expectMatch(t, fmt.Sprint(err), "has woken")
	}
	takeSnapshot(t, slot)
	client.expectOutput(readSwitches, expected)
}

// An open that waits for a lease takes 45 s.
func TestLeasesFailASnapshotAtOnce(t *testing.T) {
	t.Parallel()
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	holder := openShell(t, slot, binding)
	holder.startChannel(shell.Setup{}, shell.KindExec, `exec perl -e '$| = 1; $SIG{IO} = "IGNORE";
		open($files[$_], ">", "/dev/shm/$_") && fcntl($files[$_], 1024, 1) or die for 0 .. 2; print "leased"; <STDIN>;
		print "leases ", join "", map { 0 + fcntl($_, 1025, 0) } @files'`)
	holder.readUntil("leased")
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	err := decoy.ErrSnapshotTorn
	for errors.Is(err, decoy.ErrSnapshotTorn) {
		err = slot.(decoy.SnapshotSlot).WriteSnapshot(ctx, true, io.Discard)
	}
	expectMatch(t, fmt.Sprint(err), "holds a lease")
	holder.send(shell.KindData, 0, "\n")
	expectMatch(t, holder.readExchange()[shell.KindData], "^leases 000$") // Each is being downgraded to a read lease.
	takeSnapshot(t, slot)
}

// blockGuest makes the guest wait for the output of a snapshot while whileBlocked runs, and returns the snapshot's result.
func blockGuest(ctx context.Context, box *sandbox.Sandbox, whileBlocked func()) error {
	if err := box.Run(ctx, sandbox.Command{Script: "head -c 1M /dev/urandom >/run/data", User: "root"}, nil); err != nil { // It exceeds the pipe.
		return err
	}
	return box.Snapshot(ctx, sandbox.ScanRequest{}, wakingWriter{sync.OnceFunc(whileBlocked)})
}

// A request whose context has ended closes the control socket after a second, which ends the slot.
func TestTimeoutOfASnapshotOrOfItsDialKeepsTheSlot(t *testing.T) {
	t.Parallel()
	const guestDelay = 2 * time.Second
	machine := startMachine(t, Options{})
	for name, expire := range map[string]func(box *sandbox.Sandbox, cancelSnapshot func()){
		"snapshot": func(_ *sandbox.Sandbox, cancelSnapshot func()) { cancelSnapshot() },
		"dial": func(box *sandbox.Sandbox, _ func()) {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			address := netip.MustParseAddr("127.0.0.1")
			if _, err := box.Dial(ctx, control.Dial{Source: netip.AddrPortFrom(address, 0), Target: netip.AddrPortFrom(address, 22)}); err == nil {
				t.Error("a busy guest has answered a dial")
			}
		},
	} {
		box := acquireSlot(t, machine, newBinding("ssh", "root")).(*sandboxSlot).sandbox
		ctx, cancel := context.WithCancel(t.Context())
		err := blockGuest(ctx, box, func() {
			expire(box, cancel)
			time.Sleep(guestDelay)
		})
		if cancel(); (err != nil) != (name == "snapshot") || box.Probe(t.Context()) != nil {
			t.Errorf("%s: the snapshot has returned %v and a probe %v, expected a working slot", name, err, box.Probe(t.Context()))
		}
	}
}
