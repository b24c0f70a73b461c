package full

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

// measureCPUTime includes the sandboxes that have been closed.
func measureCPUTime() time.Duration {
	return measureCPUTimeOf(syscall.RUSAGE_SELF) + measureCPUTimeOf(syscall.RUSAGE_CHILDREN)
}

func measureCPUTimeOf(who int) time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func runForEachService(b *testing.B, run func(*testing.B, *sandboxService, string, string)) {
	for _, login := range [][2]string{{"ssh", "root"}, {"postgres", "postgres"}, {"mysql", "root"}} {
		name, user := login[0], login[1]
		b.Run(name, func(b *testing.B) {
			var options Options
			if name != "ssh" {
				options = newDatabaseOptions(b, name)
			}
			run(b, startMachine(b, options).services[name].(*sandboxService), name, user)
		})
	}
}

func BenchmarkStartAndClose(b *testing.B) {
	runForEachService(b, func(b *testing.B, service *sandboxService, _, _ string) {
		before := measureCPUTime()
		for b.Loop() {
			slot, err := service.startSlot(b.Context(), service.options)
			testenv.RequireNoError(b, err)
			slot.Close()
		}
		b.ReportMetric(float64(measureCPUTime()-before)/float64(b.N), "cpu-ns/op")
	})
}

func BenchmarkAcquireAndOpen(b *testing.B) {
	runForEachService(b, func(b *testing.B, service *sandboxService, name, user string) {
		binding := newBinding(name, user)
		for b.Loop() {
			slot, err := service.Acquire(b.Context(), binding)
			testenv.RequireNoError(b, err)
			conn, err := slot.Open(b.Context(), binding)
			testenv.RequireNoError(b, err)
			b.StopTimer()
			conn.Close()
			slot.Close()
			testenv.WaitUntil(b, "a slot is ready", func() bool { return len(service.pool.ready) > 0 })
			b.StartTimer()
		}
	})
}

// BenchmarkFollower covers the whole life of a slot that replays one session.
func BenchmarkFollower(b *testing.B) {
	content := strings.Repeat("x", 3_000_000)
	for _, replay := range []struct {
		name  string
		flags protocol.Flags
		run   func(*shellClient)
	}{
		{"destroyed", 0, func(client *shellClient) { client.runCommand("uname -a") }},
		{"reset", protocol.Emulated, func(client *shellClient) { client.runCommand("uname -a") }},
		{"commands", protocol.Emulated, func(client *shellClient) {
			for range 10 {
				client.runCommand("uname -a")
			}
		}},
		{"upload", protocol.Emulated, func(client *shellClient) { client.uploadFile("/tmp/replayed", content) }},
	} {
		b.Run(replay.name, func(b *testing.B) {
			machine, binding := startMachine(b, Options{}), newBinding("ssh", "root")
			before := measureCPUTime()
			for b.Loop() {
				slot, client := openFollower(b, machine, binding)
				client.flags = replay.flags
				replay.run(client)
				slot.Close()
			}
			machine.Close()
			b.ReportMetric(float64(measureCPUTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func BenchmarkExec(b *testing.B) {
	client := logIn(b, startMachine(b, Options{}), "root")
	for b.Loop() {
		client.runCommand("echo a")
	}
}

func BenchmarkTerminalLine(b *testing.B) {
	client := logIn(b, startMachine(b, Options{}), "root")
	client.startTerminal()
	for b.Loop() {
		client.typeLine("echo line >> /tmp/lines")
	}
}

// BenchmarkReplayedLine pauses between the lines of a follower, so that each wakes idle CPUs.
func BenchmarkReplayedLine(b *testing.B) {
	const line, flags = "echo line >> /tmp/lines", protocol.Interactive | protocol.Stream | protocol.Emulated
	machine, content := startMachine(b, Options{}), ""
	slot, client := openFollower(b, machine, newBinding("ssh", "root"))
	client.startTerminal()
	before := measureCPUTime()
	for b.Loop() {
		testenv.RequireNoError(b, client.conn.Write(
			protocol.Message{Channel: client.channel, Kind: shell.KindData, Flags: flags, Data: []byte(line)},
			protocol.Message{Channel: client.channel, Kind: shell.KindData, Flags: flags | protocol.Submit, Data: []byte("\r"), Command: line}))
		client.readExchange()
		b.StopTimer()
		content += "line\n"
		client.expectDelta(statedelta.Operation{Kind: statedelta.SetAttributes, Path: "/tmp/lines", Attributes: describeContent(content)})
		time.Sleep(2 * time.Millisecond)
		b.StartTimer()
	}
	client.expectVerdict("")
	slot.Close()
	machine.Close()
	b.ReportMetric(float64(measureCPUTime()-before)/float64(b.N), "cpu-ns/op")
}

func BenchmarkUpload(b *testing.B) {
	client, content := logIn(b, startMachine(b, Options{}), "root"), strings.Repeat("x", 50_000_000)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		client.uploadFile("/tmp/upload", content)
	}
}

// BenchmarkExecUnderLoad runs commands while three slots per core replay others.
// It also reports how late this process wakes from a sleep.
func BenchmarkExecUnderLoad(b *testing.B) {
	machine, binding := startMachine(b, Options{}), newBinding("ssh", "root")
	var replays sync.WaitGroup
	var isDone atomic.Bool
	for range 3 * runtime.NumCPU() {
		_, replay := openFollower(b, machine, binding)
		replays.Go(func() {
			for !isDone.Load() {
				replay.runCommand("ps aux | grep -c bash")
			}
		})
	}
	client := logIn(b, machine, "root")
	client.runCommand("sleep 1")
	var wakeDelay time.Duration
	for b.Loop() {
		client.runCommand("uname -a")
		b.StopTimer()
		wakeTime := time.Now().Add(2 * time.Millisecond)
		time.Sleep(time.Until(wakeTime))
		wakeDelay += time.Since(wakeTime)
		b.StartTimer()
	}
	isDone.Store(true)
	replays.Wait()
	b.ReportMetric(float64(wakeDelay)/float64(b.N), "wake-ns/op")
}

// BenchmarkPacedReplay replays with pauses, in which CPUs go idle and their caches
// cold. It reports the CPU time of a command in this process and in the sandboxes.
func BenchmarkPacedReplay(b *testing.B) {
	const followerCount, thinkTime = 8, 20 * time.Millisecond
	commands := []string{"uname -a", "id", "uptime", "echo a >/tmp/a", "free | head -n 2", "df", "ls -l /tmp", "mktemp", "w", "echo a"}
	machine, binding := startMachine(b, Options{}), newBinding("ssh", "root")
	totalBefore, ownBefore := measureCPUTime(), measureCPUTimeOf(syscall.RUSAGE_SELF)
	for b.Loop() {
		var followers sync.WaitGroup
		for index := range followerCount {
			followers.Go(func() {
				time.Sleep(thinkTime * time.Duration(index) / followerCount)
				slot, client := openFollower(b, machine, binding)
				for _, command := range commands {
					client.runCommand(command)
					time.Sleep(thinkTime)
				}
				slot.Close()
			})
		}
		followers.Wait()
	}
	machine.Close()
	own, commandCount := measureCPUTimeOf(syscall.RUSAGE_SELF)-ownBefore, float64(b.N*followerCount*len(commands))
	b.ReportMetric(float64(own.Microseconds())/commandCount, "host-µs/command")
	b.ReportMetric(float64((measureCPUTime()-totalBefore-own).Microseconds())/commandCount, "sandbox-µs/command")
}

// BenchmarkExecBesideBusySlots runs commands beside nine busy loops per core.
func BenchmarkExecBesideBusySlots(b *testing.B) {
	machine := startMachine(b, Options{})
	client := logIn(b, machine, "root")
	for range 9 * runtime.NumCPU() {
		logIn(b, machine, "root").runCommand("(sleep 2; while :; do :; done) &>/dev/null &")
	}
	client.runCommand("sleep 5")
	for b.Loop() {
		client.runCommand("ls -l /etc | sort | wc -l")
	}
}

// BenchmarkCatchUp times a follower that opens late: from its acquisition, through a replay and a
// claim, to the reply to its trigger. Its CPU time includes the start and the end of its sandbox.
func BenchmarkCatchUp(b *testing.B) {
	commands := []string{
		"uname -a", "whoami", "grep -c ^processor /proc/cpuinfo", "free -m | grep Mem", "lscpu | grep -i model", "ls -lh $(which ls)", "crontab -l", "w",
		"df -h | head -n 2", "cat /proc/mounts | head -n 3", "echo YQ== | base64 -d", "uptime", "echo 1", "uptime", "echo 2", "id",
	}
	content := strings.Repeat("x", 3_000_000)
	for _, replay := range []struct {
		name string
		run  func(*shellClient)
	}{
		{"nothing", func(*shellClient) {}},
		{"serial", func(client *shellClient) { client.replayCommands(commands, 1) }},
		{"parallel", func(client *shellClient) { client.replayCommands(commands, 8) }},
		{"upload", func(client *shellClient) { client.uploadFile("/run/utmp", content) }},
	} {
		b.Run(replay.name, func(b *testing.B) {
			discardEvents := func(string) audit.Destination {
				return audit.Destination{Report: func(event.Activity) bool { return true }}
			}
			machine, binding := startMachine(b, Options{WarmSlotCount: 2, NewDestination: discardEvents}), newBinding("ssh", "root")
			pool, before := machine.services["ssh"].(*sandboxService).pool, measureCPUTime()
			for b.Loop() {
				slot, client := openFollower(b, machine, binding)
				replay.run(client)
				testenv.RequireNoError(b, slot.Claim())
				client.expectVerdict("")
				client.flags = 0
				client.runCommand("chmod +x /tmp")
				b.StopTimer()
				slot.Close()
				for pool.refill(); pool.countReady() < 3; {
					time.Sleep(time.Millisecond)
				}
				b.StartTimer()
			}
			b.ReportMetric(float64(measureCPUTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func (p *warmPool[Slot]) countReady() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.ready)
}

// replayCommands runs groupSize commands at once, which originally were a second apart.
func (c *shellClient) replayCommands(commands []string, groupSize int) {
	for group := range slices.Chunk(commands, groupSize) {
		var inputs []protocol.Message
		for _, command := range group {
			c.channel++
			input := protocol.Message{Channel: c.channel, Kind: shell.KindExec, Flags: c.flags | protocol.Submit, Data: []byte(command), Command: command}
			protocol.SetOriginalTime(&input, time.Duration(c.channel)*time.Second)
			inputs = append(inputs, protocol.Message{Channel: c.channel, Kind: shell.KindSetup, Flags: c.flags | protocol.Continue, Data: []byte("{}")}, input)
		}
		testenv.RequireNoError(c.t, c.conn.Write(inputs...))
		for closedCount := 0; closedCount < len(group); {
			output, err := c.conn.Read()
			testenv.RequireNoError(c.t, err)
			if output.Has(protocol.End) {
				closedCount++
			}
		}
	}
}

// BenchmarkVariety replays one command for a new address each time.
func BenchmarkVariety(b *testing.B) {
	roles := (&persona.Persona{Roles: persona.ListShippedRoles()}).ListRoles()
	for _, isVaried := range []bool{false, true} {
		b.Run(fmt.Sprint(isVaried), func(b *testing.B) {
			machine, binding := startMachine(b, Options{}), newBinding("ssh", "root")
			before := measureCPUTime()
			for index := 0; b.Loop(); index++ {
				if binding.Hostname, binding.IsVaried = fmt.Sprint("web-", index), isVaried; isVaried {
					binding.Role = roles[index%len(roles)]
				}
				slot, client := openFollower(b, machine, binding)
				client.runCommand("uname -a")
				slot.Close()
			}
			machine.Close()
			b.ReportMetric(float64(measureCPUTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkLateServer measures the first session of a database in a shell's slot, and what a role's seed adds to it.
func BenchmarkLateServer(b *testing.B) {
	machine := startMachine(b, Options{Protocols: []string{"ssh", "postgres", "mysql"}, Adapters: map[string]protocol.Adapter{"postgres": driverAdapter{}, "mysql": driverAdapter{}}})
	seeded := (&persona.Persona{Roles: []persona.Role{{Name: "database"}}}).ListRoles()[0]
	for _, login := range [][2]string{{"postgres", "postgres"}, {"mysql", "root"}} {
		for _, role := range []*persona.Role{nil, seeded} {
			b.Run(fmt.Sprint(login[0], "/", role != nil), func(b *testing.B) {
				binding := newServerBinding("ssh", "root")
				binding.IsVaried, binding.Role = true, role
				for b.Loop() {
					b.StopTimer()
					slot := acquireSlot(b, machine, binding)
					b.StartTimer()
					conn, err := slot.Open(b.Context(), newServerBinding(login[0], login[1]))
					b.StopTimer()
					testenv.RequireNoError(b, errors.Join(err, conn.Close(), slot.Close()))
					b.StartTimer()
				}
			})
		}
	}
}
