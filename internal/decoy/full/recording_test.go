package full

import (
	"slices"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

func TestFilesAreRecordedWhenTheyRunAndKeepTheirMountPoint(t *testing.T) {
	testenv.RequireRoot(t)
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
		return audit.Destination{GetOrigin: func() (event.Origin, bool) { return event.Origin{}, false }, Report: reportPath}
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

func TestFilesAreRecordedWithTheirCommands(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	var commandIDs sync.Map // by path
	storeCommandID := func(activity event.Activity) bool {
		switch details := activity.(type) {
		case event.Program:
			commandIDs.Store(details.Path, details.CommandID)
		case event.FileChange:
			commandIDs.Store(details.Path, details.CommandID)
		}
		return true
	}
	machine, binding := startMachine(t, Options{NewDestination: func(string) audit.Destination {
		return audit.Destination{GetOrigin: func() (event.Origin, bool) { return event.Origin{}, false }, Report: storeCommandID}
	}}), newBinding("ssh", "root")
	binding.Leg = 3
	slot, err := machine.Acquire(t.Context(), binding)
	testenv.RequireNoError(t, err)
	submitCommand := func(client *shellClient, command string) {
		client.channel++
		client.sendJSON(shell.KindSetup, shell.Setup{})
		client.send(shell.KindExec, protocol.Submit, command)
		client.readExchange()
	}
	client := openShell(t, slot, binding)
	submitCommand(client, "uname > /tmp/first; echo a > /tmp/changed; echo b > /tmp/appended")
	submitCommand(client, "sleep 0.1; chmod +x /tmp/changed; echo c >> /tmp/appended; factor 6 > /tmp/second") // The sleep exceeds a tick of the file clock.
	testenv.WaitUntil(t, "/tmp/second is reported", func() bool {
		_, isReported := commandIDs.Load("/tmp/second")
		return isReported
	})
	submitCommand(openShell(t, slot, binding), "nproc")
	slot.Close()
	for path, expected := range map[string][]event.CommandID{
		"/usr/bin/uname": {{Leg: 3, Number: 1}}, "/tmp/first": {{Leg: 3, Number: 1}, {}},
		"/tmp/changed": {{Leg: 3, Number: 1}, {}}, "/tmp/appended": {{Leg: 3, Number: 1}, {}},
		"/usr/bin/factor": {{Leg: 3, Number: 2}}, "/tmp/second": {{Leg: 3, Number: 2}}, "/usr/bin/nproc": {{}},
	} {
		if actual, isReported := commandIDs.Load(path); !isReported || !slices.Contains(expected, actual.(event.CommandID)) {
			t.Errorf("%s has the command %v, expected one of %v", path, actual, expected)
		}
	}
}

// BenchmarkRecording covers the life of a slot like an escalated one of the peak: 16
// commands, which start 32 programs, and one file.
func BenchmarkRecording(b *testing.B) {
	encodeEvents := func(string) audit.Destination {
		return audit.Destination{GetOrigin: func() (event.Origin, bool) { return event.Origin{}, false }, Report: func(activity event.Activity) bool {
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
