package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"decoysplice/internal/lab"
)

func TestSSHChannelsBehaveAsWithSSHD(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*target){
		"a close that overtakes the exit": func(g *target) {
			g.runParamiko("early_close", "")
			g.expectSession("full", "committed")
		},
		"a half-close on an emulator": func(g *target) {
			expectEqual(g.t, g.shareMaster(g.openMaster())("sleep 0.15; echo done"), "done")
			g.expectSession("cheap", "none")
		},
		"a client that stops reading": checkClosedStdoutEndsProgram,
		"an oversized command":        func(g *target) { g.runParamiko("oversized_command", "") },
		"stdin after a close":         func(g *target) { g.runParamiko("stdin_after_close", "") },
		"unread stdin":                checkUnreadStdin,
		"local forwarding":            checkLocalForwarding,
		"remote forwarding":           checkRemoteForwarding,
	}
	runWithEachServer(t, lab.Options{CheapCounts: map[string]int{"ssh": len(tests)}}, func(t *testing.T, c *cluster) {
		for name, check := range tests {
			t.Run(name, func(t *testing.T) { check(c.takeTarget(t, "ssh")) })
		}
	})
}

// checkClosedStdoutEndsProgram keeps stdin open, or ssh would close the whole channel.
func checkClosedStdoutEndsProgram(g *target) {
	const script = `{ { timeout 30 ssh -F /dev/null "$1" "$2" 'yes; exit $?' </dev/ptmx; echo $? >&2; } | head -1; } 2>&1`
	expectEqual(g.t, g.run(g.Command(lab.AttackerNamespace, "sh", "-c", script, "sh", g.openMaster(), g.Address.String()), nil), "y\n141")
}

// checkUnreadStdin starts the reader of a FIFO once its writer has used up the channel's window.
func checkUnreadStdin(g *target) {
	const script = `mkfifo "$3"; { head -c 4500000 /dev/zero; echo > "$3"; head -c 25500000 /dev/zero; } | timeout 60 ssh -F /dev/null "$1" "$2" 'cat > /tmp/fifo' &
		timeout 60 cat "$3" > /dev/null; timeout 60 ssh -F /dev/null "$1" "$2" 'wc -c < /tmp/fifo' < /dev/null`
	master := g.openMaster()
	g.shareMaster(master)("mkfifo /tmp/fifo")
	command := g.Command(lab.AttackerNamespace, "sh", "-c", script, "sh", master, g.Address.String(), filepath.Join(g.t.TempDir(), "sent"))
	expectEqual(g.t, g.run(command, nil), "30000000")
}

func checkLocalForwarding(g *target) {
	master := g.openMaster()
	g.expectOutput(g.newSSHCommand("ssh", master, "-W", "files.example.test:80", "target"), "GET /a HTTP/1.0\r\n\r\n", `^HTTP/1\.\d \d+ (?s:.*)status 0$`)
	const server = `perl -MIO::Socket::INET -e '$s = IO::Socket::INET->new(LocalPort => 4444, Listen => 1); fork and exit; $c = $s->accept; print $c reverse <$c>' >/dev/null 2>&1`
	g.shareMaster(master)(server)
	g.expectOutput(g.newSSHCommand("ssh", master, "-W", "localhost:4444", "target"), "a\nb\n", `^b\na\nstatus 0$`)
	g.expectOutput(g.newSSHCommand("ssh", "-oLogLevel=INFO", "-W", "127.0.0.1:4445", "target"), "", `connect failed: Connection refused`)
}

func checkRemoteForwarding(g *target) {
	forward := func(specification, command string) *exec.Cmd {
		return g.newSSHCommand("ssh", "-oLogLevel=INFO", "-oExitOnForwardFailure=yes", "-R", specification, "target", command)
	}
	g.expectOutput(forward("0:127.0.0.1:9", "true"), "", `Allocated port \d{5} (?s:.*)status 0$`)
	g.expectOutput(forward("22:127.0.0.1:9", "true"), "", `forwarding failed for listen port 22\s+status 255$`)
}
