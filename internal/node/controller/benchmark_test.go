package controller

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
)

const (
	// The members run in memberProcessCount copies of the test binary.
	memberCount, memberProcessCount = 1000, 10
	switchCount                     = 10
	configVariable                  = "DECOYSPLICE_TEST_MEMBER_CONFIG"
	processIndexVariable            = "DECOYSPLICE_TEST_MEMBER_PROCESS_INDEX"
	// stateLineFormat holds a member's settings version and count of registered proxies.
	stateLineFormat = "state %d %d\n"
)

// buildLargeInventory extends the example to 10 switches, 100 proxies, 120 capture
// nodes and 770 agents with 4,618 decoys.
func buildLargeInventory() string {
	source := string(config.ExampleFile)
	for sectionIndex, section := range []struct {
		key, details string
		addedCount   int
	}{
		{"switches", "uplink: eth1", switchCount - 1},
		{"proxies", "weight: 1", 98},
		{"captures", "machine: NAME", 117},
		{"agents", "hosts: [{name: NAME-host, interface: decoy0, address: 10.11.0.2, port: 7500, decoys: [" + buildDecoyList(6) + "]}]", 769},
	} {
		var entries strings.Builder
		for index := range section.addedCount {
			name := fmt.Sprint(section.key, "-", index)
			fmt.Fprintf(&entries, "  - {name: %s, address: \"127.%d.%d.%d:1\", %s}\n",
				name, 251+sectionIndex, index/256, index%256, strings.ReplaceAll(section.details, "NAME", name))
		}
		header := "\n" + section.key + ":\n"
		source = strings.Replace(source, header, header+entries.String(), 1)
	}
	return source
}

func buildDecoyList(count int) string {
	var list strings.Builder
	for index := range count {
		fmt.Fprintf(&list, "{name: NAME-%d, tier: cheap, persona: debian, protocols: [ssh]},", index)
	}
	return list.String()
}

// BenchmarkMemberProcess is the child process of BenchmarkConvergence. It prints
// each state of its members until its standard input is closed.
func BenchmarkMemberProcess(b *testing.B) {
	processIndex, err := strconv.Atoi(os.Getenv(processIndexVariable))
	if err != nil {
		b.Skip("only BenchmarkConvergence starts it")
	}
	c := &testCluster{t: b}
	c.deployment, err = config.Load(os.Getenv(configVariable))
	testenv.RequireNoError(c.t, err)
	nodes := c.deployment.ListNodes()[len(c.deployment.Controllers):]
	for index := processIndex; index < len(nodes); index += memberProcessCount {
		c.joinNode(nodes[index].Name).Watch(func(state control.State) {
			registeredCount := 0
			for _, proxy := range state.Table.Proxies {
				if proxy.Registered {
					registeredCount++
				}
			}
			fmt.Printf(stateLineFormat, state.Version, registeredCount)
		})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}

type memberState struct{ version, registeredCount int64 }

func startMemberProcesses(c *testCluster) <-chan memberState {
	testenv.RequireNoError(c.t, os.WriteFile(c.deployment.Path, c.deployment.Source, 0o600))
	states := make(chan memberState, 10*memberCount)
	for index := range memberProcessCount {
		command := exec.CommandContext(c.t.Context(), os.Args[0], "-test.run=^$", "-test.bench=MemberProcess", "-test.benchtime=1x")
		command.Env = append(os.Environ(), configVariable+"="+c.deployment.Path, fmt.Sprint(processIndexVariable, "=", index), "GOMAXPROCS=4")
		_, err := command.StdinPipe()
		testenv.RequireNoError(c.t, err)
		output, err := command.StdoutPipe()
		testenv.RequireNoError(c.t, err)
		testenv.RequireNoError(c.t, command.Start())
		c.t.Cleanup(func() { _ = command.Wait() })
		go func() {
			for lines := bufio.NewScanner(output); lines.Scan(); {
				var state memberState
				if _, err := fmt.Sscanf(lines.Text(), stateLineFormat, &state.version, &state.registeredCount); err == nil {
					states <- state
				}
			}
		}()
	}
	return states
}

// BenchmarkConvergence times changes in a cluster of 1,000 members. A change of
// settings ends when a controller has each member's report that it is applied.
// A registration ends when each switch has the proxy in its table.
func BenchmarkConvergence(b *testing.B) {
	c := startCluster(b, buildLargeInventory())
	states := startMemberProcesses(c)
	c.waitForReports(1)
	longest := map[string]time.Duration{}
	measureChange := func(name string, change control.Change) int64 {
		start := time.Now()
		version, err := callController(c, 0, config.OperatorName, control.ApplyChange, change)
		testenv.RequireNoError(c.t, err)
		c.waitForReports(version)
		longest[name] = max(longest[name], time.Since(start))
		return version
	}
	for index := 0; b.Loop(); index++ {
		measureChange("rules", control.Change{Rules: fmt.Appendf(nil, "version: 1\nescalate: {ssh: [pattern%d]}\n", index)})
		name := fmt.Sprint("added-", index)
		extended := bytes.Replace(c.deployment.Source, []byte("\nproxies:\n"), []byte("\nproxies:\n  - {name: "+name+", address: \"127.255.0.1:1\"}\n"), 1)
		version := measureChange("add", control.Change{Inventory: extended})

		joined := newCluster(b, c.deployment.Path, extended)
		start := time.Now()
		joined.joinNode(name)
		expected := memberState{version: version, registeredCount: int64(len(joined.deployment.Proxies))}
		for count := 0; count < switchCount; {
			if <-states == expected {
				count++
			}
		}
		longest["register"] = max(longest["register"], time.Since(start))
		measureChange("remove", control.Change{Inventory: c.deployment.Source})
	}
	for name, duration := range longest {
		b.ReportMetric(duration.Seconds(), name+"-max-s")
	}
}

func (c *testCluster) waitForReports(version int64) {
	testenv.WaitUntil(c.t, "all members have applied the version", func() bool {
		count := 0
		for _, report := range c.waitForStatus(0).Members {
			if report.SettingsVersion == version {
				count++
			}
		}
		return count >= memberCount
	})
}

// BenchmarkDecodeInventory measures what one node spends on a changed inventory.
func BenchmarkDecodeInventory(b *testing.B) {
	settings, err := control.ReadSettings(&config.Deployment{Source: []byte(buildLargeInventory())})
	testenv.RequireNoError(b, err)
	compiled, err := settings.CompileInventory()
	testenv.RequireNoError(b, err)
	b.Logf("%d bytes of text, %d compressed, %d compiled", len(buildLargeInventory()), len(settings.Inventory), len(compiled))
	for name, input := range map[string][]byte{"text": nil, "compiled": compiled} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := settings.DecodeInventory(config.FileName, input)
				testenv.RequireNoError(b, err)
			}
		})
	}
}
