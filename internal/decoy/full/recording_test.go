package full

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

func TestFilesAreRecordedWhenTheyRunAndKeepTheirMountPoint(t *testing.T) {
	requireHostRoot(t)
	t.Parallel()
	var mutex sync.Mutex
	var paths []string
	reportPath := func(activity event.Activity) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if change, ok := activity.(event.FileChange); ok {
			paths = append(paths, change.Path)
		}
		return true
	}
	machine, binding := startMachine(t, Options{NewDestination: func(string) audit.Destination {
		return audit.Destination{Report: reportPath}
	}}), newBinding("ssh", "root")
	slot, err := machine.Acquire(t.Context(), binding)
	testenv.RequireNoError(t, err)
	client, expected := openShell(t, slot, binding), []string{"/dev/a", "/dev/shm/b", "/run/c", "/run/\xff/c", "/tmp/d"}
	const versionLimit = 8
	for index := range versionLimit {
		client.runCommand("echo '#!/bin/true' >> /tmp/d")
		expected = append(expected, "/tmp/d")
		testenv.WaitUntil(t, "the version is reported", func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			return len(paths) > index
		})
	}
	// The report of /dev/a shows that the recorder has dropped the further version.
	client.runCommand("echo >> /tmp/d; echo a > /dev/a; rm /dev/a")
	testenv.WaitUntil(t, "/dev/a is reported", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Contains(paths, "/dev/a")
	})
	client.runCommand("chmod +x /tmp/d; /tmp/d; rm /tmp/d; echo b > /dev/shm/b; echo c > /run/c")
	// Only a scan finds a file that is never closed after a write under this name.
	client.runCommand(`mkdir $'/run/\xff'; ln /run/c $'/run/\xff/c'`)
	slot.Close()
	if slices.Sort(paths); !slices.Equal(paths, expected) {
		t.Errorf("the recorded files are %q, expected %q", paths, expected)
	}
}

// startRecordedSlot returns a slot whose first session is on leg 3, and the event.Origin of each report by its path.
func startRecordedSlot(t *testing.T) (decoy.Slot, protocol.Binding, *sync.Map) {
	requireHostRoot(t)
	t.Parallel()
	var origins sync.Map
	storeOrigin := func(activity event.Activity) bool {
		switch details := activity.(type) {
		case event.Program:
			origins.Store(details.Path, details.Origin)
		case event.FileChange:
			origins.Store(details.Path, details.Origin)
		}
		return true
	}
	machine := startMachine(t, Options{NewDestination: func(string) audit.Destination { return audit.Destination{Report: storeOrigin} }})
	binding := newBinding("ssh", "root")
	binding.SessionID, binding.Leg = "first", 3
	slot, err := machine.Acquire(t.Context(), binding)
	testenv.RequireNoError(t, err)
	return slot, binding, &origins
}

func (c *shellClient) submitCommand(flags protocol.Flags, command string) {
	c.channel++
	c.sendJSON(shell.KindSetup, shell.Setup{})
	c.send(shell.KindExec, protocol.Submit|flags, command)
	c.readExchange()
}

// expectOrigins takes the zero value for a path without a report.
func expectOrigins(t *testing.T, origins *sync.Map, expectedByPath map[string]event.Origin) {
	t.Helper()
	for path, expected := range expectedByPath {
		if actual, _ := origins.LoadOrStore(path, event.Origin{}); actual != expected {
			t.Errorf("%s has the origin %+v, expected %+v", path, actual, expected)
		}
	}
}

func newOrigin(sessionID string, leg, input int) event.Origin {
	return event.Origin{SessionID: sessionID, Cause: event.Cause{Leg: leg, Input: input}}
}

// The job waits until a later command opens /tmp/start, and that command until the job opens /tmp/end.
const (
	waitingJob = "mkfifo /tmp/start /tmp/end; (: < /tmp/start; factor 6 > /tmp/job; : > /tmp/end) > /dev/null 2>&1 &"
	jobRelease = ": > /tmp/start; : < /tmp/end; nproc > /tmp/last"
)

func TestReportsNameTheInputThatStartedTheirAncestor(t *testing.T) {
	slot, binding, origins := startRecordedSlot(t)
	client := openShell(t, slot, binding)
	client.submitCommand(protocol.Emulated, "uname > /tmp/replayed")
	client.submitCommand(0, "echo a > /tmp/changed; "+waitingJob)
	client.submitCommand(0, "tac /etc/hostname >> /tmp/changed")
	binding.SessionID, binding.Leg = "second", 0
	testenv.WaitUntil(t, "/tmp/changed is reported", func() bool {
		origin, _ := origins.Load("/tmp/changed")
		return origin == newOrigin("first", 3, 3)
	})
	openShell(t, slot, binding).submitCommand(0, jobRelease)
	slot.Close()
	expectOrigins(t, origins, map[string]event.Origin{
		"/usr/bin/uname": {}, "/usr/bin/mkfifo": newOrigin("first", 3, 2), "/usr/bin/tac": newOrigin("first", 3, 3),
		"/usr/bin/factor": newOrigin("first", 3, 2), "/tmp/job": newOrigin("first", 3, 2),
		"/usr/bin/nproc": newOrigin("second", 0, 1), "/tmp/last": newOrigin("second", 0, 1),
	})
}

func TestFilesAreRecordedOnlyOnceTheyAreComplete(t *testing.T) {
	slot, binding, origins := startRecordedSlot(t)
	client := openShell(t, slot, binding)
	// The sleep exceeds a tick of the file clock.
	client.submitCommand(0, "sleep 0.02; mkfifo /tmp/end; exec 3> /tmp/open; echo part >&3; cat /tmp/end > /dev/null 2>&1 &")
	for _, path := range []string{"/tmp/first", "/tmp/second"} { // The first scan ends between their reports.
		client.submitCommand(0, "echo > "+path)
		testenv.WaitUntil(t, path+" is reported", func() bool {
			_, isReported := origins.Load(path)
			return isReported
		})
	}
	expectOrigins(t, origins, map[string]event.Origin{"/tmp/open": {}})
	slot.Close()
	if origin, _ := origins.Load("/tmp/open"); origin == (event.Origin{}) {
		t.Error("/tmp/open has no report after the end of the slot")
	}
}

func TestJobOfAShellKeepsItsLineAndAReplayedLoginHasNoPrograms(t *testing.T) {
	for name, setup := range map[string]shell.Setup{"script": {}, "terminal": {Terminal: &shell.Terminal{Term: "xterm"}}} {
		t.Run(name, func(t *testing.T) {
			slot, binding, origins := startRecordedSlot(t)
			client := openShell(t, slot, binding)
			client.channel++
			client.sendJSON(shell.KindSetup, setup)
			client.send(shell.KindShell, protocol.Emulated, "")
			// A line follows the end of the previous one, as in a replay.
			endOfLine := regexp.MustCompile(`(?m)(^|\r|# )42\r?$`)
			const marker = "echo $((6*7))"
			for index, line := range []string{marker, "sh -c '" + marker + "; exec bash'", waitingJob + marker, jobRelease + ";" + marker} {
				flags := protocol.Submit | protocol.Continue
				if index == 0 {
					flags |= protocol.Emulated
				}
				client.send(shell.KindData, flags, line+"\n")
				for text := ""; !endOfLine.MatchString(text); {
					output, err := client.conn.Read()
					testenv.RequireNoError(t, err)
					text += string(output.Data)
				}
			}
			slot.Close()
			expectOrigins(t, origins, map[string]event.Origin{
				"/usr/bin/mesg": {}, "/usr/bin/id": {}, "/usr/bin/factor": newOrigin("first", 3, 3), "/usr/bin/nproc": newOrigin("first", 3, 4),
			})
		})
	}
}

// BenchmarkRecording covers the life of a slot like an escalated one of the peak: 16
// commands, which start 32 programs, and one file.
func BenchmarkRecording(b *testing.B) {
	encodeEvents := func(string) audit.Destination {
		return audit.Destination{Report: func(activity event.Activity) bool {
			_, err := record.EncodeEvent(activity)
			return err == nil
		}}
	}
	for name, newDestination := range map[string]func(string) audit.Destination{"off": nil, "on": encodeEvents} {
		b.Run(name, func(b *testing.B) {
			machine, binding := startMachine(b, Options{NewDestination: newDestination}), newBinding("ssh", "root")
			before := measureCPUTime()
			for b.Loop() {
				slot, err := machine.Acquire(b.Context(), binding)
				testenv.RequireNoError(b, err)
				client := openShell(b, slot, binding)
				client.runCommand("uname > /tmp/file")
				for range 15 {
					client.runCommand("stat -c %n /tmp")
				}
				slot.Close()
			}
			b.ReportMetric(float64(measureCPUTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func TestRealOpenSSHReportsOnlyTheProgramsOfItsSessions(t *testing.T) {
	requireHostRoot(t)
	t.Parallel()
	var mutex sync.Mutex
	var reports []string
	addReport := func(activity event.Activity) bool {
		mutex.Lock()
		defer mutex.Unlock()
		switch details := activity.(type) {
		case event.Program:
			reports = append(reports, strings.Join(details.Arguments, " "))
		case event.FileChange:
			reports = append(reports, details.Path)
		}
		return true
	}
	machine := startMachine(t, Options{
		Protocols: []string{"ssh"}, Real: true, Adapters: adapters.New(nil),
		NewDestination: func(string) audit.Destination { return audit.Destination{Report: addReport} },
	})
	binding := newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	openShell(t, slot, binding).submitCommand(0, "nproc")
	openShell(t, slot, binding).submitCommand(0, "uname -snrvm")
	slot.Close()
	if expected := []string{"bash -c nproc", "nproc", "bash -c uname -snrvm", "uname -snrvm"}; !slices.Equal(reports, expected) {
		t.Errorf("the reports are %q, expected %q", reports, expected)
	}
}

// BenchmarkRecordedProgram reports the time of one program of a script.
func BenchmarkRecordedProgram(b *testing.B) {
	const programCount = 20
	discardEvents := func(string) audit.Destination {
		return audit.Destination{Report: func(event.Activity) bool { return true }}
	}
	for name, newDestination := range map[string]func(string) audit.Destination{"off": nil, "on": discardEvents} {
		b.Run(name, func(b *testing.B) {
			binding := newBinding("ssh", "root")
			slot, err := startMachine(b, Options{Protocols: []string{"ssh"}, NewDestination: newDestination}).Acquire(b.Context(), binding)
			testenv.RequireNoError(b, err)
			defer slot.Close()
			client := openShell(b, slot, binding)
			for b.Loop() {
				client.runCommand(strings.Repeat("expr 1 + 0;", programCount))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*programCount), "µs/program")
		})
	}
}
