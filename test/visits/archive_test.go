package visits

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
)

// slotValue is a number that one visit keeps in its slot.
type slotValue struct {
	visitor
	write func(value int)
	// read returns an empty string if the visit is refused.
	read func() string
}

// newSlotValues returns a visit of each protocol that has been handed off.
func (c *cluster) newSlotValues(t *testing.T) []slotValue {
	shell, modbus, controller := c.newVisitor(t, "ssh"), c.newVisitor(t, "modbus"), c.newVisitor(t, "s7comm")
	shell.expectOnce(trigger, triggerReply)
	values := []slotValue{{
		visitor: shell,
		write:   func(value int) { shell.expectOnce(fmt.Sprintf("echo %d > /tmp/f; %s", value, startDaemon), "") },
		read:    func() string { return strings.TrimPrefix(shell.runOnce("cat /tmp/f"), closedLogin) },
	}}
	for _, database := range []visitor{c.newVisitor(t, "postgres"), c.newVisitor(t, "mysql")} {
		database.expectOnce("CREATE TABLE t (v int)", "")
		values = append(values, slotValue{
			visitor: database,
			write:   func(value int) { database.expectOnce(fmt.Sprintf("INSERT INTO t VALUES (%d)", value), "") },
			read:    func() string { return database.runOnce("SELECT max(v) FROM t") },
		})
	}
	handOffRegisters(modbus)
	connectS7 := func() net.Conn {
		socket := controller.dial(1)[0]
		controller.exchangeFrame(socket, connect)
		controller.exchangeFrame(socket, setUp)
		return socket
	}
	exchangeS7 := func(request string) string {
		socket := connectS7()
		defer socket.Close()
		return controller.exchangeFrame(socket, request)
	}
	first := connectS7()
	defer first.Close()
	exchangeS7(writeWord + "0000") // A second connection hands the visit off.
	return append(values, slotValue{
		visitor: modbus,
		write:   func(value int) { expectContains(t, modbus.runMbpoll(fmt.Sprint(value)), "Written 1") },
		read: func() string {
			_, value, _ := strings.Cut(modbus.runMbpoll(), "[1]: \t")
			return value
		},
	}, slotValue{
		visitor: controller,
		write:   func(value int) { exchangeS7(fmt.Sprintf("%s%04d", writeWord, value)) },
		read: func() string {
			_, word, _ := strings.Cut(exchangeS7(readWord), "ff040010")
			return strings.TrimLeft(word, "0")
		},
	})
}

func handOffRegisters(v visitor) {
	socket := v.dial(1)[0]
	defer socket.Close()
	v.exchangeFrame(socket, "00010000000601060000000b")
	expectContains(v.t, v.runMbpoll(), "[1]: \t11")
}

// waitForArchives returns once each departed visit with writes has an archive, by the agents that run.
func (c *cluster) waitForArchives(t *testing.T, agents ...string) {
	t.Helper()
	startTime := time.Now()
	testenv.WaitUntil(t, "no slot lacks an archive", func() bool {
		for _, agent := range agents {
			if count, err := monitor.SumGauge(c.RunCLI(t, "metrics", agent), "slots_unarchived"); err != nil || count > 0 {
				return false
			}
		}
		return true
	})
	t.Logf("the archives took %s", time.Since(startTime).Round(time.Millisecond))
}

func expectSlotValues(t *testing.T, values []slotValue, expected int) {
	t.Helper()
	var reads sync.WaitGroup
	for _, value := range values {
		reads.Go(func() {
			startTime := time.Now()
			if actual := value.read(); actual != fmt.Sprint(expected) {
				t.Errorf("%s: the visit has read %q, expected %d", value.Protocol, actual, expected)
			}
			t.Logf("%s: the login and the read took %s", value.Protocol, time.Since(startTime).Round(time.Millisecond))
		})
	}
	if reads.Wait(); t.Failed() {
		t.FailNow()
	}
}

// fullMachine is a full host with its agent.
type fullMachine struct {
	*cluster
	t           *testing.T
	host, agent string
}

func (c *cluster) findFullMachine(t *testing.T, host string) fullMachine {
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	index := slices.IndexFunc(status.Nodes, func(node lab.Node) bool { return node.Name == host })
	return fullMachine{cluster: c, t: t, host: host, agent: status.Nodes[index].Agent}
}

func (m fullMachine) applyToNodes(action func(node string) error) {
	testenv.RequireNoError(m.t, errors.Join(action(m.host), action(m.agent)))
}

func (m fullMachine) listDirectories() []string {
	return []string{filepath.Join(m.Directory, "data", m.host, "slots"), filepath.Join(m.Directory, "data", m.agent)}
}

func (m fullMachine) eraseDisk() {
	m.applyToNodes(m.Kill)
	m.applyToNodes(m.EraseDisk)
	for _, directory := range m.listDirectories() {
		if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
			m.t.Fatalf("%s gives the error %v after erase-disk, expected it to be absent", directory, err)
		}
	}
}

// copyDisk stops the machine, and returns a function that stops it again and rolls its disk back.
func (m fullMachine) copyDisk() (rollBack func()) {
	backup, stopNodes := m.t.TempDir(), func() {
		for _, name := range []string{m.host, m.agent} {
			visitor{cluster: m.cluster, t: m.t}.terminateNode(name)
		}
	}
	stopNodes()
	for _, directory := range m.listDirectories() {
		expectEqual(m.t, runCommand(exec.Command("cp", "-a", directory, backup), ""), "")
	}
	return func() {
		stopNodes()
		m.eraseDisk()
		for _, directory := range m.listDirectories() {
			expectEqual(m.t, runCommand(exec.Command("cp", "-a", filepath.Join(backup, filepath.Base(directory)), directory), ""), "")
		}
	}
}

// delayRestores blocks the opens of the host's suspended slots with file leases.
func (m fullMachine) delayRestores(delay time.Duration) {
	paths, err := filepath.Glob(filepath.Join(m.listDirectories()[0], "*.slot"))
	if err != nil || len(paths) == 0 {
		m.t.Fatalf("%s has no suspended slot: %v", m.host, err)
	}
	for _, path := range paths {
		file, err := os.Open(path)
		testenv.RequireNoError(m.t, err)
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		testenv.RequireNoError(m.t, err)
		time.AfterFunc(delay, func() { file.Close() })
	}
}

func (m fullMachine) waitForHealth() { m.RunCLI(m.t, "health", "--wait", "2m") }

func (m fullMachine) restart() {
	m.applyToNodes(m.Restart)
	m.waitForHealth()
}

func TestDepartedVisitsSurviveTheLossOfTheirFullHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 3, FullCount: 2, CheapCounts: map[string]int{"ssh": 1, "postgres": 1, "mysql": 1, "modbus": 1, "s7comm": 1}})
	replaceInFile(t, filepath.Join(c.Directory, config.FileName), "\nreturn_ttl:", "\nvisit_storage: {visit_mib: 32}\nreturn_ttl:")
	c.RunCLI(t, "config", "apply")
	used, spare := c.findFullMachine(t, "full-host-1"), c.findFullMachine(t, "full-host-2")
	testenv.RequireNoError(t, c.Kill(spare.host))
	values, round := c.newSlotValues(t), 0
	spare.restart()
	shell := values[0]
	writeValues := func() {
		round++
		for _, value := range values {
			value.write(round)
		}
		c.waitForArchives(t, used.agent)
	}

	shell.expectOnce("printf '#!/bin/sh\\nfactor 4321 >/tmp/boot\\n' >/etc/rc.local; chmod +x /etc/rc.local", "")

	t.Log("a host that is away between two logins keeps its programs")
	writeValues()
	used.applyToNodes(c.Pause)
	shell.withSource(1).expectOnce(trigger, triggerReply)
	used.applyToNodes(c.Resume)
	used.waitForHealth()
	shell.expectOnce("pgrep -c sleep", "1")

	for _, fault := range []struct {
		name       string
		start, end func(fullMachine)
	}{
		{"a lost machine", fullMachine.eraseDisk, fullMachine.restart},
		{"a paused machine", func(m fullMachine) { m.applyToNodes(c.Pause) }, func(m fullMachine) { m.applyToNodes(c.Resume) }},
		{
			"a host that is cut off",
			func(m fullMachine) { testenv.RequireNoError(t, c.Partition(m.host)) }, func(m fullMachine) { testenv.RequireNoError(t, c.Heal(m.host)) },
		},
	} {
		t.Log(fault.name)
		writeValues()
		fault.start(used)
		used, spare = spare, used
		expectSlotValues(t, values, round)
		shell.expectOnce("pgrep -c sleep", "0")
		if os.Geteuid() == 0 { // A recording needs root.
			shell.waitForExportedText(`["factor","4321"]`, 1)
		}
		writeValues()
		fault.end(spare)
		spare.waitForHealth()
		expectSlotValues(t, values, round)
	}

	t.Log("a connection that is idle when its machine is lost")
	c.waitForArchives(t, used.agent)
	idle := shell.openClient()
	secret := idle.runLine("head -c 9 /dev/urandom | base64 | tee /tmp/secret")
	used.eraseDisk()
	expectContains(t, idle.runLine("echo unconfirmed > /tmp/secret; echo confirmed"), "closed by remote host")
	used, spare = spare, used
	shell.expectOnce("cat /tmp/secret", secret)
	expectSlotValues(t, values, round)

	t.Log("a machine that returns with an old disk")
	spare.restart()
	testenv.RequireNoError(t, c.Kill(spare.host))
	busy, dirty := shell.withSource(2), shell.withSource(3)
	busy.expectOnce("echo old > /tmp/f; "+trigger, triggerReply)
	dirty.expectOnce("echo old > /tmp/f; "+trigger, triggerReply)
	spare.restart()
	c.waitForArchives(t, used.agent)
	rollBack := used.copyDisk()
	used.restart()
	used.delayRestores(3 * time.Second) // The logins are told of the host's progress after 2 s.
	writeValues()
	busy.openClient().expectLine("echo new > /tmp/f; while sleep 0.1; do echo never idle; done", "never idle")
	// No copy of this visit fits its storage.
	dirty.openClient().expectLine("head -c 48M /dev/urandom > /tmp/large; echo new > /tmp/f; echo written", "written")
	rollBack()
	used.restart()
	expectSlotValues(t, values, round)
	busy.expectOnce("cat /tmp/f", "new")
	dirty.expectOnce("cat /tmp/f", closedLogin)
}

func TestArchiveHasAJobsWriteThatFollowsTheDeparture(t *testing.T) {
	t.Parallel()
	c, used, spare := startOnOneHost(t, lab.Options{CheapCounts: map[string]int{"ssh": 1}})
	single := c.newVisitor(t, "ssh")
	returning := single.withSource(1)
	for _, v := range []visitor{single, returning} {
		v.expectOnce("echo first > /tmp/f; "+trigger+"; (sleep 0.2; echo job >> /tmp/f) >/dev/null 2>&1 &", triggerReply)
		c.waitForArchives(t, used.agent)
	}
	returning.expectOnce("echo second >> /tmp/f", "")
	spare.restart()
	c.waitForArchives(t, used.agent)
	used.eraseDisk()
	used.restart()
	single.expectOnce("cat /tmp/f", "first\njob")
	returning.expectOnce("cat /tmp/f", "first\njob\nsecond")
}
