package shell_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/learn"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

var visitCount = flag.Int("visits", 120, "number of generated visits, each of one to three sessions, whose deltas are compared with a slot")

// describeFiles prints what a slot has in the directories that generated visits change.
const describeFiles = `cd /; set -- tmp root home var/tmp dev/shm; find "$@" -mindepth 1 -printf '%p\t%M %U %G %s %n\n' | LC_ALL=C sort; echo;
	find "$@" -type f -print0 | LC_ALL=C sort -z | xargs -0r sha256sum; find tmp/w -printf '%p %T@\n' | LC_ALL=C sort; cat etc/passwd etc/group`

// runOnEmulator returns the deltas of each step of plan and of what follows the last, after it has removed
// from plan the steps that the emulator refuses.
func runOnEmulator(t *testing.T, plan *sessionPlan, binding protocol.Binding, earlier []protocol.Message) (deltas [][]protocol.Message) {
	l := openLogin(t, getFixture(t).emulator.Open, binding, earlier)
	defer l.Close()
	if l.RunCommand(prepareDirectory); l.conn.lastRefusal.IsRefusal() {
		t.Fatalf("the emulator refuses %q", prepareDirectory)
	}
	for channelIndex, channel := range plan.channels {
		channel.open(l)
		for index, current := range channel.steps {
			reply := current.run(l)
			if reply == nil {
				t.Fatalf("%q has no reply on the emulator: %v", current.description, l.Close())
			} else if l.conn.lastRefusal.IsRefusal() {
				plan.channels[channelIndex].steps = slices.Delete(channel.steps, index, index+1)
				return runOnEmulator(t, plan, binding, earlier)
			}
			deltas, l.conn.deltas = append(deltas, l.conn.deltas), nil
		}
		channel.close(l)
		deltas, l.conn.deltas = append(deltas, l.conn.deltas), nil
	}
	return deltas
}

// runOnFollower replays plan, with its expected deltas, and requires that the state check passes.
func runOnFollower(l *login, plan sessionPlan, deltas [][]protocol.Message) {
	l.t.Helper()
	l.RunCommand(prepareDirectory)
	for _, channel := range plan.channels {
		channel.open(l)
		for _, current := range channel.steps {
			if current.run(l) == nil {
				l.t.Fatalf("%q has no reply: %v", current.description, l.Close())
			}
			if verdict := l.checkState(deltas[0]); verdict != "" {
				l.t.Fatalf("the verdict is %q after %s, expected none", verdict, current.description)
			}
			deltas = deltas[1:]
		}
		channel.close(l)
		if verdict := l.checkState(deltas[0]); verdict != "" {
			l.t.Fatalf("after the end of a channel the verdict is %q, expected none", verdict)
		}
		deltas = deltas[1:]
	}
}

// compareWithEmulator reads each path of listing, a result of describeFiles, on both decoys.
func compareWithEmulator(t *testing.T, emulator, slot *login, listing string) {
	listing, _, _ = strings.Cut(listing, "\n\n")
	var requests [][]byte
	command := "cd /; ls -a tmp root home var/tmp dev/shm"
	for line := range strings.Lines(listing) {
		path, attributes, _ := strings.Cut(line, "\t")
		if strings.HasPrefix(path, "tmp/w") || strings.HasSuffix(path, "/notes") || strings.HasSuffix(path, "_history") {
			requests = append(requests, encodeRequest(sftpLstat, "/"+path))
		}
		if attributes[0] == 'd' {
			command += "; echo '" + path + "'/*; echo '" + path + "'/.*"
		} else if !strings.HasPrefix(path, "root/.") || path == "root/.bash_history" || path == "root/.c" {
			command += "; sha256sum < '" + path + "'"
		}
	}
	for part := range strings.SplitSeq(command, "; ") {
		actual := emulator.RunCommand("cd /; " + part)
		if slices.ContainsFunc(actual, protocol.Message.IsRefusal) {
			unsupportedCount.Add(1)
		} else if expected := slot.RunCommand("cd /; " + part).GetText(shell.KindData); actual.GetText(shell.KindData) != expected {
			t.Fatalf("%q prints %q on the emulator, expected %q", part, actual.GetText(shell.KindData), expected)
		}
		matchCount.Add(1)
	}
	startSFTP(emulator)
	startSFTP(slot)
	for _, request := range requests {
		// Reads change the access time, which precedes the final modification time.
		actual, expected := emulator.RequestSFTP(request).GetText(shell.KindSFTP), slot.RequestSFTP(request).GetText(shell.KindSFTP)
		if len(actual) != len(expected) || actual[:len(actual)-8]+actual[len(actual)-4:] != expected[:len(expected)-8]+expected[len(expected)-4:] {
			t.Fatalf("%q has the reply %q on the emulator, expected %q", request, actual, expected)
		}
	}
}

func listOtherLines(text, other string) []string {
	return slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return strings.Contains("\n"+other, "\n"+line+"\n") })
}

// The reference is a slot that runs every session itself. It takes only times and volatile contents from the deltas.
func TestDeltasGiveTheFilesOfARealSlot(t *testing.T) {
	var sessionCount, stepCount atomic.Int64
	t.Cleanup(func() { t.Logf("%d sessions with %d steps", sessionCount.Load(), stepCount.Load()) })
	f := getFixture(t)
	for seed := range *visitCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sessions, binding := generateVisit(rand.New(rand.NewPCG(uint64(seed), 3))), newBinding("root")
			binding.Login.User, binding.StartTime = sessions[0].user, binding.StartTime.Add(-time.Hour)
			reference, err := f.machine.Acquire(t.Context(), binding)
			testenv.RequireNoError(t, err)
			defer reference.Close()
			openReference := func(binding protocol.Binding) (protocol.Conn, error) { return reference.Open(t.Context(), binding) }
			var log []protocol.Message
			for _, plan := range sessions {
				binding.Login.User, binding.Seed, binding.StartTime = plan.user, binding.Seed+1, binding.StartTime.Add(time.Minute)
				deltas := runOnEmulator(t, &plan, binding, log)
				for _, channel := range plan.channels {
					for _, current := range channel.steps {
						t.Logf("%s: %s", plan.user, current.description)
					}
					stepCount.Add(int64(len(channel.steps)))
				}
				runOnFollower(openLogin(t, openReference, binding, nil), plan, deltas)
				runOnFollower(openLogin(t, f.emulator.Open, binding, log), plan, deltas)
				log = append(log, slices.Concat(deltas...)...)
				sessionCount.Add(1)
			}
			binding.Login.User = "root"
			expected := openLogin(t, openReference, binding, nil).RunCommand(describeFiles).GetText(shell.KindData)
			restored := openLogin(t, learn.NewMachineOpener(t.Context(), f.machine), binding, log)
			if actual := restored.RunCommand(describeFiles).GetText(shell.KindData); actual != expected || !strings.Contains(expected, "tmp/w") {
				t.Fatalf("by deltas a slot has %q, expected %q", listOtherLines(actual, expected), listOtherLines(expected, actual))
			}
			compareWithEmulator(t, openLogin(t, f.emulator.Open, binding, log), restored, expected)
		})
	}
}
