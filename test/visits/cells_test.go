package visits

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"go.yaml.in/yaml/v4"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
)

// cellLab has two cells of three front machines, and six shared agents.
type cellLab struct {
	*cluster
	t          *testing.T
	deployment *config.Deployment
	nodes      []lab.Node
	// writers has one visit for each cell on an emulator, and then one for each in a slot.
	writers []*cellWriter
}

// cellWriter appends numbered lines to a file.
type cellWriter struct {
	visitor
	homeCell  string
	lineCount int
}

func (w *cellWriter) buildAppend() (line, expected string) {
	w.lineCount++
	return fmt.Sprintf("echo %d >> /tmp/lines; wc -l < /tmp/lines", w.lineCount), fmt.Sprint(w.lineCount)
}

func TestCells(t *testing.T) {
	t.Parallel()
	c := &cellLab{t: t, cluster: startCluster(t, lab.Options{CellCount: 2, FullCount: 6, CheapCounts: map[string]int{"ssh": 6}})}
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	c.deployment, err = c.LoadDeployment()
	testenv.RequireNoError(t, err)
	c.nodes = status.Nodes
	c.waitForAgentRecovery()
	c.addSecondCell()
	c.failOneMachineInEachCell()
	c.loseSecondCell()
	c.dissolveSecondCell()
}

// newWriters returns a visit for each cell on an emulator, and then one for each in a slot.
func (c *cellLab) newWriters() (writers []*cellWriter) {
	v, homes := c.newVisitor(c.t, "ssh"), flowtable.NewHomes(c.deployment.ListCellShares())
	for sourceIndex := 0; len(writers) < 4; sourceIndex++ {
		w := &cellWriter{visitor: v.withSource(sourceIndex), homeCell: fmt.Sprint("cell-", 1+len(writers)%2)}
		if !homes.IsHome(flowtable.FindShard(w.source, w.Address), w.homeCell) {
			continue
		}
		if writers = append(writers, w); len(writers) > 2 {
			w.expectOnce(trigger, triggerReply)
		}
		w.expectOnce(w.buildAppend())
	}
	return writers
}

// openClients waits until each is in its home cell, which a switch avoids while its proxies stall.
func (c *cellLab) openClients(hasSecondCell bool) (writers []*cellWriter, clients []*client) {
	writers = c.newWriters()
	for _, w := range writers {
		testenv.WaitUntil(c.t, "a connection reaches "+w.homeCell, func() bool {
			open := w.openClient()
			if open.expectLine(w.buildAppend()); hasSecondCell && c.findProxy(w).Cell != w.homeCell {
				open.logOut()
				return false
			}
			clients = append(clients, open)
			return true
		})
	}
	return writers, clients
}

func expectAppends(writers []*cellWriter, clients []*client) {
	for index, w := range writers {
		clients[index].expectLine(w.buildAppend())
	}
}

// runUnderLoad has each of c.writers write through one connection after the other, before, during and after change.
func (c *cellLab) runUnderLoad(change func()) {
	var isDone atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer isDone.Store(true)
	for _, w := range c.writers {
		load.Go(func() {
			for isLast := false; !isLast; {
				isLast = isDone.Load()
				line, expected := w.buildAppend()
				if reply := w.runOnce(line); reply != expected {
					c.t.Errorf("the visit of %s has %q lines, expected %s", w.source, reply, expected)
					return
				}
			}
		})
	}
	change()
}

func (c *cellLab) applyFault(action func(string) error, isSelected func(lab.Node) bool) {
	var faults sync.WaitGroup
	defer faults.Wait()
	for _, node := range c.nodes {
		if isSelected(node) {
			faults.Go(func() {
				if err := action(node.Name); err != nil {
					c.t.Error(err)
				}
			})
		}
	}
}

func isInSecondCell(node lab.Node) bool { return node.Cell == "cell-2" }

func (c *cellLab) applyInventory(source []byte) (output string, err error) {
	testenv.RequireNoError(c.t, os.WriteFile(c.deployment.Path, source, 0o600))
	return c.runCLI("config", "apply")
}

func (c *cellLab) requireSuccess(output string, err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
}

func (c *cellLab) runCLI(arguments ...string) (string, error) {
	output, err := exec.CommandContext(c.t.Context(), c.Binary, append(arguments, "--dir", c.Directory)...).CombinedOutput()
	return string(output), err
}

func (c *cellLab) buildFirstCellInventory() []byte {
	var document map[string]any
	testenv.RequireNoError(c.t, yaml.Load(c.deployment.Source, &document))
	for _, section := range []string{"proxies", "captures", "agents"} {
		document[section] = slices.DeleteFunc(document[section].([]any), func(entry any) bool { return entry.(map[string]any)["cell"] == "cell-2" })
	}
	source, err := yaml.Dump(document)
	testenv.RequireNoError(c.t, err)
	return source
}

// waitForShares waits until exactly the proxies whose names match pattern are ready and get new flows.
func (c *cellLab) waitForShares(pattern string) {
	testenv.WaitUntil(c.t, "the switch uses "+pattern, func() bool {
		var report struct {
			Proxies []struct {
				Name, Health string
				BucketCount  int `json:"bucket_count"`
			}
		}
		testenv.RequireNoError(c.t, json.Unmarshal(c.RunCLI(c.t, "flows", "--json"), &report))
		for _, proxy := range report.Proxies {
			if isExpected := regexp.MustCompile(pattern).MatchString(proxy.Name); isExpected != (proxy.BucketCount > 0) || isExpected && proxy.Health != "ready" {
				return false
			}
		}
		return true
	})
}

// waitForCaptures waits until the capture nodes whose names match pattern have caught up, and have two copies of each batch.
func (c *cellLab) waitForCaptures(pattern string, count int) {
	healthy := regexp.MustCompile(`(?m)^` + pattern + ` +\S+ +ready .* 0 +0 +0$`)
	testenv.WaitUntil(c.t, pattern+" have caught up", func() bool {
		output, _ := c.runCLI("capture", "status") // It fails while any node is down.
		return len(healthy.FindAllString(output, -1)) == count
	})
}

// addSecondCell first removes it, since a lab cannot get further nodes.
func (c *cellLab) addSecondCell() {
	output, _ := c.applyInventory(c.buildFirstCellInventory())
	expectContains(c.t, output, `all capture nodes of the cell "cell-2" would be removed`)
	c.applyFault(c.EraseDisk, isInSecondCell)
	testenv.WaitUntil(c.t, "the stopped cell is removed", func() bool {
		_, err := c.applyInventory(c.buildFirstCellInventory())
		return err == nil
	})
	c.waitForShares("proxy-[123]")
	c.writers = c.newWriters()
	writers, clients := c.openClients(false)
	c.runUnderLoad(func() {
		c.requireSuccess(c.applyInventory(c.deployment.Source))
		// With only its own file, a new proxy would not ask the former owners of a visit.
		isController := func(node lab.Node) bool { return node.Role == "controller" }
		c.applyFault(c.Pause, isController)
		testenv.RequireNoError(c.t, os.Truncate(filepath.Join(c.Directory, lab.LogDirectoryName, "proxy-4.log"), 0))
		c.applyFault(c.Restart, isInSecondCell)
		writers[0].waitForNodeLog("proxy-4", "the proxy has settings version 0")
		c.applyFault(c.Resume, isController)
		c.waitForShares("proxy-[1-6]")
	})
	expectAppends(writers, clients)
	for _, open := range clients {
		open.logOut()
	}
	c.waitForCaptures("capture-[1-6]", 6)
}

// findProxy returns that of the open connection of w.
func (c *cellLab) findProxy(w *cellWriter) lab.Node {
	pattern := regexp.MustCompile(regexp.QuoteMeta(w.source.String()) + `:\d+ +` + regexp.QuoteMeta(w.Address.String()) + `:22 +(\S+)`)
	var matches [][]string
	testenv.WaitUntil(c.t, "the visit has one flow", func() bool {
		matches = pattern.FindAllStringSubmatch(string(c.RunCLI(c.t, "flows", "--connections")), -1)
		return len(matches) == 1
	})
	return c.nodes[slices.IndexFunc(c.nodes, func(node lab.Node) bool { return node.Name == matches[0][1] })]
}

func (c *cellLab) failOneMachineInEachCell() {
	writers, clients := c.openClients(true)
	failed := []lab.Node{c.findProxy(writers[0]), c.findProxy(writers[1])}
	for _, proxy := range failed {
		testenv.WaitUntil(c.t, "all sessions of "+proxy.Name+" have a standby", func() bool {
			metrics := c.RunCLI(c.t, "metrics", proxy.Name)
			activeCount, activeErr := monitor.SumGauge(metrics, "sessions_active")
			protectedCount, protectedErr := monitor.SumGauge(metrics, "sessions_checkpointed")
			return activeErr == nil && protectedErr == nil && protectedCount == activeCount
		})
	}
	c.applyFault(c.Kill, func(node lab.Node) bool {
		return node.Machine == failed[0].Machine || node.Machine == failed[1].Machine
	})
	expectAppends(writers, clients)
	for index, w := range writers {
		clients[index].expectLine(trigger, triggerReply)
		expectEqual(c.t, c.findProxy(w).Cell, w.homeCell)
		clients[index].logOut()
	}
	c.waitForCaptures("capture-[1-6]", 4)
	c.RunCLI(c.t, "sessions", "list")
	c.applyFault(c.EraseDisk, func(node lab.Node) bool { return node.Machine == failed[0].Machine })
	c.applyFault(c.Restart, func(node lab.Node) bool { return node.Machine == failed[0].Machine })
	c.waitForCaptures("capture-[123]", 3)
	c.applyFault(c.Restart, func(node lab.Node) bool { return node.Machine == failed[1].Machine })
	c.waitForCaptures("capture-[1-6]", 6)
	c.waitForShares("proxy-[1-6]")
}

func (c *cellLab) loseSecondCell() {
	writers, clients := c.openClients(true)
	c.applyFault(c.Kill, isInSecondCell)
	for index, w := range writers {
		if w.homeCell == "cell-1" {
			clients[index].expectLine(w.buildAppend())
		} else if clients[index].runLine("echo open") == "open" {
			c.t.Error("a session of the lost cell answers")
		}
		clients[index].logOut()
		w.expectOnce(w.buildAppend())
	}
	c.waitForShares("proxy-[123]")
	c.runUnderLoad(func() {})
	output, _ := c.runCLI("sessions", "list")
	expectContains(c.t, output, "cell-2")
	c.applyFault(c.Restart, isInSecondCell)
	c.waitForShares("proxy-[1-6]")
	c.waitForCaptures("capture-[1-6]", 6)
}

func (c *cellLab) dissolveSecondCell() {
	writers, clients := c.openClients(true)
	c.runUnderLoad(func() {
		c.RunCLI(c.t, "drain", "cell-2")
		c.waitForShares("proxy-[123]")
		expectAppends(writers, clients)
		c.requireSuccess(c.applyInventory([]byte(strings.ReplaceAll(string(c.deployment.Source), "cell-2", "cell-1"))))
		for number := 4; number <= 6; number++ {
			c.RunCLI(c.t, "drain", "--wait", fmt.Sprint("proxy-", number))
		}
	})
	sessionCount := strings.Count(string(c.RunCLI(c.t, "sessions", "list", "--json")), "\n")
	for number := 4; number <= 6; number++ {
		c.RunCLI(c.t, "capture", "retire", fmt.Sprint("capture-", number))
	}
	c.requireSuccess(c.applyInventory(c.buildFirstCellInventory()))
	c.applyFault(c.EraseDisk, isInSecondCell)
	expectAppends(writers, clients)
	c.waitForCaptures("capture-[123]", 3)
	expectEqual(c.t, fmt.Sprint(strings.Count(string(c.RunCLI(c.t, "sessions", "list", "--json", "--index", c.t.TempDir())), "\n")), fmt.Sprint(sessionCount))
}

// waitForAgentRecovery includes the cells' agents, which own no visit.
func (c *cellLab) waitForAgentRecovery() {
	for _, agent := range c.deployment.Agents {
		testenv.WaitUntil(c.t, "visit_owner_recovering is 0 on "+agent.Name, func() bool {
			count, err := monitor.SumGauge(c.RunCLI(c.t, "metrics", agent.Name), "visit_owner_recovering")
			return err == nil && count == 0
		})
	}
}
