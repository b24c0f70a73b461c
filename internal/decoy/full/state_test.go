package full

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

var deltaTime = time.Unix(1_700_000_000, 0)

func describeContent(content string) statedelta.Attributes {
	return statedelta.Attributes{
		Mode: statedelta.TypeRegular | 0o644, ModTime: deltaTime,
		Comparison: statedelta.CompareChecksum, Size: int64(len(content)), Checksum: statedelta.UpdateChecksum(0, []byte(content)),
	}
}

// describeNewFile returns the operations of a command that creates a small file.
func describeNewFile(path, content string) []statedelta.Operation {
	return []statedelta.Operation{
		{Kind: statedelta.Create, Path: path, Attributes: describeContent("")},
		{Kind: statedelta.Write, Path: path, Data: []byte(content)},
		{Kind: statedelta.SetAttributes, Path: path, Attributes: describeContent(content)},
	}
}

func encodeOperations(t testing.TB, operations ...statedelta.Operation) (encoded []byte) {
	for _, operation := range operations {
		var err error
		encoded, err = statedelta.Append(encoded, operation)
		testenv.RequireNoError(t, err)
	}
	return encoded
}

func (c *shellClient) applyDelta(payload string, operations ...statedelta.Operation) {
	c.t.Helper()
	testenv.RequireNoError(c.t, c.conn.Write(protocol.NewDelta(protocol.Delta{Operations: encodeOperations(c.t, operations...), Payload: []byte(payload)})))
}

func (c *shellClient) expectDelta(operations ...statedelta.Operation) {
	c.t.Helper()
	testenv.RequireNoError(c.t, c.conn.Write(protocol.NewExpectedDelta(encodeOperations(c.t, operations...))))
}

func (c *shellClient) checkState() (difference string) {
	c.t.Helper()
	written := make(chan error, 1)
	go func() { written <- c.conn.Write(protocol.NewStateCheck()) }()
	for {
		output, err := c.conn.Read()
		if testenv.RequireNoError(c.t, err); output.Kind == protocol.KindStateCheck {
			testenv.RequireNoError(c.t, <-written)
			return string(output.Data)
		}
	}
}

func (c *shellClient) expectVerdict(expected string) {
	c.t.Helper()
	if actual := c.checkState(); actual != expected {
		c.t.Errorf("the verdict is %q, expected %q", actual, expected)
	}
}

// runForEachShell gives test a function that opens the first session of a new slot.
func runForEachShell(t *testing.T, test func(t *testing.T, openSession func(user string) *shellClient)) {
	t.Parallel()
	t.Run("claimed", func(t *testing.T) {
		machine := startMachine(t, Options{})
		test(t, func(user string) *shellClient { return logIn(t, machine, user) })
	})
	t.Run("speculative", func(t *testing.T) {
		machine := startMachine(t, Options{})
		test(t, func(user string) *shellClient {
			_, client := openFollower(t, machine, newBinding("ssh", user))
			return client
		})
	})
	t.Run("OpenSSH", func(t *testing.T) {
		machine := startRealMachine(t, "ssh", adapters.New(nil)["ssh"])
		test(t, func(user string) *shellClient { return logIn(t, machine, user) })
	})
}

func TestDeltasPrecedeLaterInputs(t *testing.T) {
	runForEachShell(t, func(_ *testing.T, openSession func(string) *shellClient) {
		client := openSession("root")
		client.applyDelta("", statedelta.Operation{Kind: statedelta.Create, Path: "/tmp/d", Attributes: statedelta.Attributes{Mode: statedelta.TypeDirectory | 0o700}})
		client.applyDelta("", slices.Concat(describeNewFile("/tmp/d/a", "one\n"), describeNewFile("/dev/shm/b", "two\n"))...)
		client.applyDelta("payload\n",
			statedelta.Operation{Kind: statedelta.WritePayload, Path: "/dev/shm/b", Offset: 4, Length: 8},
			statedelta.Operation{Kind: statedelta.CopyRange, Path: "/tmp/d/a", Source: "/dev/shm/b", Offset: 4, Length: 12},
			statedelta.Operation{Kind: statedelta.Rename, Path: "/tmp/e", Source: "/tmp/d"},
			statedelta.Operation{Kind: statedelta.Remove, Path: "/etc/issue"},
			statedelta.Operation{Kind: statedelta.SetAttributes, Path: "/tmp/e/a", Attributes: statedelta.Attributes{Mode: statedelta.TypeRegular | 0o4751, ModTime: deltaTime}})
		client.expectVerdict("")
		client.expectOutput("cat /tmp/e/a; stat -c '%a %Y' /tmp/e/a; stat -c %a /tmp/e; test -e /etc/issue || echo removed", "one\ntwo\npayload\n4751 1700000000\n700\nremoved\n")
		client.applyDelta("", append(describeNewFile("/run/c", "three\n"), statedelta.Operation{Kind: statedelta.Rename, Path: "/tmp/f", Source: "/tmp/e"})...)
		client.expectOutput("cat /run/c; ls /tmp/f", "three\na\n")
		client.expectVerdict("")
	})
}

func TestDeltasCreateEarlierAccountsAndLoginRecords(t *testing.T) {
	requireHostRoot(t)
	runForEachShell(t, func(t *testing.T, openSession func(string) *shellClient) {
		client := openSession("second")
		client.applyDelta("",
			statedelta.Operation{Kind: statedelta.AddAccount, User: "first", StartTime: deltaTime},
			statedelta.Operation{Kind: statedelta.AddLogin, User: "first", StartTime: deltaTime, EndTime: deltaTime.Add(2 * time.Minute)})
		client.expectOutput("id -u first; id -u; stat -c '%U %Y' /home/first", "1000\n1001\nfirst 1700000000\n")
		expectMatch(t, client.runCommand("last first"), `^first +pts/0 +198\.51\.100\.7 +Tue Nov 14 22:13 - 22:15  \(00:02\)`)
		client.applyDelta("", statedelta.Operation{Kind: statedelta.AddAccount, User: "third", StartTime: deltaTime})
		client.startTerminal()
		client.expectVerdict("")
	})
}

func TestStateCheckDescribesEachKindOfDifference(t *testing.T) {
	runForEachShell(t, func(t *testing.T, openSession func(string) *shellClient) {
		for command, expected := range map[string]string{
			"cat <<<x; t=$(mktemp -p /var/tmp); rm $t": "",
			"echo other > /tmp/a":                      `"/tmp/a" has 6 bytes, expected 4`,
			"echo two > /tmp/a":                        `"/tmp/a" has checksum 96170874, expected f817a89f`,
			"chmod 600 /tmp/a":                         `"/tmp/a" has mode 100600 and owner 0:0, expected 100644 and 0:0`,
			"rm /tmp/a":                                `"/tmp/a" is missing`,
			"mv /tmp/a /tmp/b; ln -s b /tmp/a":         `"/tmp/a" cannot be compared: too many levels of symbolic links; "/tmp/b" was written, but not on the emulator`,
			"mkdir /dev/shm/d":                         `"/dev/shm/d" was written, but not on the emulator`,
			"echo >> /etc/issue":                       `"/etc/issue" was written, but not on the emulator`,
			"rm /etc/issue /tmp/earlier":               `"/etc/issue" was removed, but not on the emulator; "/tmp/earlier" was removed, but not on the emulator`,
			"echo new > /tmp/earlier":                  `"/tmp/earlier" was changed, but not on the emulator`,
			"touch /tmp/gone":                          `"/tmp/gone" exists, but was removed on the emulator`,
		} {
			client := openSession("root")
			client.applyDelta("", describeNewFile("/tmp/earlier", "old\n")...)
			client.runCommand("echo one > /tmp/a; touch /tmp/gone; rm /tmp/gone")
			client.expectDelta(append(describeNewFile("/tmp/a", "one\n"), statedelta.Operation{Kind: statedelta.Remove, Path: "/tmp/gone"})...)
			client.runCommand(command)
			if actual := client.checkState(); actual != expected {
				t.Errorf("%s: the verdict is %q, expected %q", command, actual, expected)
			}
		}
	})
}

func TestFollowerTakesTimesAndVolatileContentsBeforeItsNextCommand(t *testing.T) {
	runForEachShell(t, func(_ *testing.T, openSession func(string) *shellClient) {
		client := openSession("root")
		client.runCommand("date +%s > /tmp/time; echo one > /tmp/a")
		client.expectDelta(append(describeNewFile("/tmp/a", "one\n"),
			statedelta.Operation{Kind: statedelta.Replace, Path: "/tmp/time", Data: []byte("17\n")},
			statedelta.Operation{Kind: statedelta.SetAttributes, Path: "/tmp/time", Attributes: describeContent("17\n")})...)
		client.expectOutput("cat /tmp/time; stat -c %Y /tmp/a /tmp/time", "17\n1700000000\n1700000000\n")
		client.expectVerdict("")
	})
}

func TestReplayedPlainWritesKeepTimesContentsAndPIDs(t *testing.T) {
	machine := startMachine(t, Options{})
	_, follower := openFollower(t, machine, newBinding("ssh", "root"))
	live, content := logIn(t, machine, "root"), ""
	follower.startTerminal()
	live.startTerminal()
	typeLine := func(line string, operations ...statedelta.Operation) {
		live.typeLine(line)
		follower.typeLine(line)
		follower.expectDelta(operations...)
	}
	for index := range 100 {
		content += fmt.Sprintln(index)
		typeLine(fmt.Sprint("echo ", index, " >> /tmp/a"), describeNewFile("/tmp/a", content)...)
	}
	typeLine("date +%s > /tmp/time", statedelta.Operation{Kind: statedelta.Replace, Path: "/tmp/time", Data: []byte("17\n")},
		statedelta.Operation{Kind: statedelta.SetAttributes, Path: "/tmp/time", Attributes: describeContent("17\n")})
	typeLine("echo a >> /tmp/time", describeNewFile("/tmp/time", "17\na\n")...)
	expectMatch(t, follower.typeLine("stat -c %Y /tmp/a /tmp/time; cat /tmp/time"), `\n1700000000\r\n1700000000\r\n17\r\na\r\n`)
	live.typeLine("true")
	if actual, expected := follower.typeLine("readlink /proc/self"), live.typeLine("readlink /proc/self"); actual != expected {
		t.Errorf("the follower printed %q, expected %q", actual, expected)
	}
	follower.expectVerdict("")
	typeLine("echo b > /tmp/b", describeNewFile("/tmp/b", "other\n")...)
	typeLine("echo c > /tmp/c", describeNewFile("/tmp/c", "c\n")...)
	follower.expectVerdict(`"/tmp/b" has 2 bytes, expected 6`)
}

func TestAccountThatALateReplayBackdatesIsNoDifference(t *testing.T) {
	requireHostRoot(t)
	runForEachShell(t, func(t *testing.T, openSession func(string) *shellClient) {
		client := openSession("admin")
		for _, originalTime := range []time.Duration{-time.Hour, -time.Minute} {
			client.channel++
			setup := protocol.Message{Channel: client.channel, Kind: shell.KindSetup, Flags: protocol.Continue, Data: []byte("{}")}
			command := protocol.Message{Channel: client.channel, Kind: shell.KindExec, Flags: client.flags | protocol.Submit, Data: []byte("id"), Command: "id"}
			protocol.SetOriginalTime(&setup, originalTime)
			protocol.SetOriginalTime(&command, originalTime)
			testenv.RequireNoError(t, client.conn.Write(setup, command))
			client.readExchange()
		}
		client.expectVerdict("")
	})
}

func TestStateCheckWaitsForASilentWrite(t *testing.T) {
	runForEachShell(t, func(_ *testing.T, openSession func(string) *shellClient) {
		client := openSession("root")
		client.startTerminal()
		client.send(shell.KindData, protocol.Interactive|protocol.Stream|protocol.Submit, "for ((i = 0; i < 30000; i++)); do :; done; echo $i > /tmp/a; sleep 600\r")
		client.expectDelta(describeNewFile("/tmp/a", "30000\n")...)
		client.expectVerdict("")
	})
}

// A kernel worker delivers a pty's input. It is late only on a busy host, and then for about 2% of the lines.
func TestStateCheckWaitsForATerminalsPendingInput(t *testing.T) {
	runForEachShell(t, func(_ *testing.T, openSession func(string) *shellClient) {
		client := openSession("root")
		client.startTerminal()
		client.send(shell.KindData, protocol.Interactive|protocol.Stream|protocol.Submit, "stty -echo; while read line; do echo $line > /tmp/a; done\r")
		client.expectVerdict("")
		for index := range 200 {
			client.send(shell.KindData, protocol.Interactive|protocol.Stream, fmt.Sprint(index, "\r"))
			client.expectDelta(describeNewFile("/tmp/a", fmt.Sprint(index, "\n"))...)
			client.expectVerdict("")
		}
	})
}

func TestStateCheckComparesTheDirectoryOfAnOpenShell(t *testing.T) {
	runForEachShell(t, func(t *testing.T, openSession func(string) *shellClient) {
		client := openSession("root")
		client.runCommand("cd /usr")
		client.expectDelta(statedelta.Operation{Kind: statedelta.ReportDirectory, Channel: client.channel, Path: "/usr"})
		client.startTerminal()
		client.typeLine("cd /var/tmp")
		client.expectDelta(statedelta.Operation{Kind: statedelta.ReportDirectory, Channel: client.channel, Path: "/var/tmp"})
		client.expectVerdict("")
		client.typeLine("cd /etc")
		expectMatch(t, client.checkState(), `^no shell has the working directory "/var/tmp", but only ".*/etc"$`)
	})
}

func TestDeltaCannotLeaveTheFilesOfItsSandbox(t *testing.T) {
	t.Parallel()
	machine := startMachine(t, Options{})
	for _, operation := range []statedelta.Operation{
		{Kind: statedelta.Write, Path: "/proc/sys/kernel/ns_last_pid", Data: []byte("9")},
		{Kind: statedelta.Write, Path: "/tmp/proc/sys/kernel/ns_last_pid", Data: []byte("9")},
		{Kind: statedelta.CopyRange, Path: "/tmp/a", Source: "/proc/1/exe", Length: 4},
		{Kind: statedelta.CopyRange, Path: "/tmp/a", Source: "/dev/zero", Length: 4},
		{Kind: statedelta.Write, Path: "/tmp/fifo", Data: []byte("x")},
		{Kind: statedelta.SetAttributes, Path: "/dev/null", Attributes: describeContent("")},
		{Kind: statedelta.Rename, Path: "/tmp/moved", Source: "/proc"},
	} {
		client := logIn(t, machine, "root")
		client.runCommand("ln -s /proc /tmp/proc; mkfifo /tmp/fifo; touch /tmp/a")
		_ = client.conn.Write(protocol.NewDelta(protocol.Delta{Operations: encodeOperations(t, operation)})) // Read has the error too
		if _, err := client.conn.Read(); err == nil || !strings.HasPrefix(err.Error(), "apply a delta: ") {
			t.Errorf("the operation of kind %d on %s has the error %v", operation.Kind, operation.Path, err)
		}
	}
}

func TestResetSlotHasNoEarlierExpectation(t *testing.T) {
	t.Parallel()
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot, client := openFollower(t, machine, binding)
	client.applyDelta("", describeNewFile("/tmp/applied", "one\n")...)
	client.runCommand("true")
	client.expectDelta(describeNewFile("/tmp/expected", "one\n")...)
	client.expectVerdict(`"/tmp/expected" is missing`)
	box, err := slot.slot.sandbox.Reset(t.Context())
	testenv.RequireNoError(t, err)
	next := slot.service.newSlot(box)
	testenv.RequireNoError(t, next.bindIdentity(t.Context(), binding))
	client = openShell(t, next, binding)
	client.expectOutput("ls /tmp", "")
	client.expectVerdict("")
}

func TestFilesOfDeltasAreNotRecorded(t *testing.T) {
	requireHostRoot(t)
	t.Parallel()
	var paths sync.Map
	machine, binding := startMachine(t, Options{NewDestination: func(string) audit.Destination {
		return audit.Destination{Report: func(activity event.Activity) bool {
			if change, ok := activity.(event.FileChange); ok {
				paths.Store(change.Path, nil)
			}
			return true
		}}
	}}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	client.applyDelta("", describeNewFile("/tmp/first", "one\n")...)
	client.runCommand("echo two > /tmp/own")
	client.applyDelta("", describeNewFile("/tmp/later", "three\n")...)
	slot.Close()
	for path, isExpected := range map[string]bool{"/tmp/first": false, "/tmp/own": true, "/tmp/later": false} {
		if _, isRecorded := paths.Load(path); isRecorded != isExpected {
			t.Errorf("%s is recorded: %t, expected %t", path, isRecorded, isExpected)
		}
	}
}

func TestDatabaseAnswersTheStateCheck(t *testing.T) {
	t.Parallel()
	binding := newBinding("postgres", "postgres")
	slot := acquireSlot(t, startMachine(t, Options{Protocols: []string{"postgres"}, Adapters: adapters.New(nil)}), binding)
	openShell(t, slot, binding).expectVerdict("")
}

// BenchmarkStateCheck times only the check that follows a replay.
func BenchmarkStateCheck(b *testing.B) {
	const uploadSize, deltaSize = 50_000_000, 1_000_000
	upload := make([]byte, uploadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(upload)
	machine := startMachine(b, Options{})
	for _, workload := range []struct {
		name   string
		replay func(client *shellClient)
	}{
		{"no writes", func(client *shellClient) { client.typeLine("uname") }},
		{"2000 files", func(client *shellClient) {
			for index := range 2000 {
				client.typeLine(fmt.Sprintf("echo %d > /tmp/f%[1]d", index))
				client.expectDelta(describeNewFile(fmt.Sprint("/tmp/f", index), fmt.Sprintln(index))...)
			}
		}},
		{"50 MB", func(client *shellClient) {
			client.startChannel(shell.Setup{}, shell.KindExec, "cat > /tmp/upload")
			attributes := describeContent("")
			for piece := range slices.Chunk(upload, deltaSize) {
				client.send(shell.KindData, protocol.Continue|protocol.Stream, string(piece))
				attributes.Size, attributes.Checksum = attributes.Size+deltaSize, statedelta.UpdateChecksum(attributes.Checksum, piece)
				client.expectDelta(statedelta.Operation{Kind: statedelta.SetAttributes, Path: "/tmp/upload", Attributes: attributes})
			}
			client.send(shell.KindEOF, protocol.Continue, "")
			client.readExchange()
		}},
	} {
		b.Run(workload.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				binding := newBinding("ssh", "root")
				slot := acquireSlot(b, machine, binding)
				client := openShell(b, slot, binding)
				client.startTerminal()
				workload.replay(client)
				b.StartTimer()
				client.expectVerdict("")
				b.StopTimer()
				slot.Close()
				b.StartTimer()
			}
		})
	}
}

// BenchmarkApplyDeltas times what a returning visit's slot does before its first input.
func BenchmarkApplyDeltas(b *testing.B) {
	const deltaSize = 500_000
	var small, large []protocol.Message
	for index := range 2000 {
		small = append(small, protocol.NewDelta(protocol.Delta{Operations: encodeOperations(b, describeNewFile(fmt.Sprint("/tmp/f", index), "text\n")...)}))
	}
	for offset := int64(0); offset < 50_000_000; offset += deltaSize {
		operations := encodeOperations(b, statedelta.Operation{Kind: statedelta.WritePayload, Path: "/tmp/f0", Offset: offset, Length: deltaSize})
		large = append(large, protocol.NewDelta(protocol.Delta{Operations: operations, Payload: make([]byte, deltaSize)}))
	}
	machine := startMachine(b, Options{})
	for name, deltas := range map[string][]protocol.Message{"2000 files": small, "50 MB": append(small[:1:1], large...)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				binding := newBinding("ssh", "root")
				slot := acquireSlot(b, machine, binding)
				client := openShell(b, slot, binding)
				for batch := range slices.Chunk(deltas, 16) {
					testenv.RequireNoError(b, client.conn.Write(batch...))
				}
				b.StopTimer()
				slot.Close()
				b.StartTimer()
			}
		})
	}
}

func TestDeltaCreatesAFileInTheRootDirectory(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	client.applyDelta("", describeNewFile("/applied", "one\n")...)
	client.expectOutput("cat /applied", "one\n")
}
