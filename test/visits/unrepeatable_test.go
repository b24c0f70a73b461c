package visits

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// unrepeatableCases run while no slot is free. Each returns its check for when one is.
var unrepeatableCases = map[string]func(v visitor) (check func(v visitor)){
	"a refusal inside a loop that has written": func(v visitor) func(visitor) {
		expectContains(v.t, v.runOnce("for i in 1; do echo content >> /tmp/f; echo written; sleep 0.05; "+trigger+"; done"), "written")
		return func(v visitor) { v.expectOnce("cat /tmp/f", "content") }
	},
	"a close truncates a long output": func(v visitor) func(visitor) {
		connection := v.openMultiplexer()
		connection.runCommand("cd /tmp; echo " + strings.Repeat("x", 99) + " > a; for i in 1 2 3 4; do cat a a a a a a a a a > b; mv b a; done")
		session, err := connection.client.NewSession()
		testenv.RequireNoError(v.t, err)
		stdout, err := session.StdoutPipe()
		testenv.RequireNoError(v.t, err)
		testenv.RequireNoError(v.t, session.Start("echo content >> /tmp/f;"+strings.Repeat("cat /tmp/a;", 12)))
		_, err = stdout.Read(make([]byte, 1))
		testenv.RequireNoError(v.t, err)
		testenv.RequireNoError(v.t, session.Close())
		_ = session.Wait() // The program has no exit status.
		expectEqual(v.t, connection.runCommand("cat /tmp/f"), "content")
		return func(v visitor) {
			connection.t = v.t
			expectEqual(v.t, connection.runCommand(trigger), triggerReply)
			v.expectOnce("cat /tmp/f", "content")
		}
	},
	"a time in a name":        newStoredTimeCase("", "echo kept > backup.$(date +%s)", "ls"),
	"a time in a binary file": newStoredTimeCase(`printf 'a\0b' > f`, "date >> f", "cat f"),
	"a time in a large file": newStoredTimeCase("echo "+strings.Repeat("x", 99)+" > f; for i in 1 2 3; do cat f f f f f f f f f > g; mv g f; done",
		"date >> f", "tail -1 f"),
}

// newStoredTimeCase requires that the reply to read is the same in the visit's slot.
func newStoredTimeCase(prepare, store, read string) func(visitor) func(visitor) {
	return func(v visitor) func(visitor) {
		connection := v.openMultiplexer()
		expectEqual(v.t, connection.runCommand("echo content > /tmp/f; "+prepare), "")
		connection.runCommand(store)
		expected := connection.runCommand(read)
		connection.socket.Close()
		endTime := time.Now().Unix()
		testenv.WaitUntil(v.t, "the clock has advanced", func() bool { return time.Now().Unix() > endTime })
		return func(v visitor) {
			v.expectOnce(read, expected)
			v.expectOnce(store+"; cat /tmp/f", "content")
		}
	}
}

func TestWritesSurviveInputsThatNoReplayRepeats(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.drainFullMachine()
	checks := map[string]func(*testing.T){}
	for name, run := range unrepeatableCases {
		source := v.withSource(len(checks))
		check := run(source)
		checks[name] = func(t *testing.T) {
			source.t = t
			check(source)
		}
	}
	c.RunCLI(t, "drain", "full-1", "--undo")
	for name, check := range checks {
		t.Run(name, check)
	}
}
