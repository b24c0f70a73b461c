package visits

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

// closedLogin is the result of runOnce if the server closes before its verdict on a password.
const closedLogin = "exit status 255"

// escalatingRead gets a slot without a write under escalatingReadRules. Only a controller's slot can count as unwritten.
const escalatingRead = "000100000006010400000001"

var escalatingReadRules = bytes.Replace(rules.DefaultFile, []byte("^(0f|10|"), []byte("^(04|0f|10|"), 1)

func TestVisitsSurviveTheirOwnersAndProxies(t *testing.T) {
	t.Parallel()
	// The only full machine is on agent-1. With 12 visits, every agent owns some.
	c := startCluster(t, lab.Options{AgentCount: 3, FullCount: 1, CheapCounts: map[string]int{"ssh": 6, "modbus": 1}, Rules: escalatingReadRules})
	v, reader := c.newVisitor(t, "ssh"), c.newVisitor(t, "modbus")
	expectInEachVisit := func(line, expected string) {
		t.Helper()
		expectInParallel(t, 12, expected, func(index int) string { return v.withSource(index).runOnce(line) })
	}
	expectInEachVisit("echo content > /tmp/f; "+trigger, triggerReply)
	for _, step := range []struct {
		inject func(string) error
		node   string
	}{{v.Kill, "agent-2"}, {v.Restart, "agent-2"}, {v.Pause, "agent-3"}, {v.Resume, "agent-3"}} {
		testenv.RequireNoError(t, step.inject(step.node))
		expectInEachVisit("cat /tmp/f", "content")
	}

	t.Log("silent agents keep their visits and slots")
	waitForResume := v.pauseNodes(4*time.Second, "agent-1", "agent-2")
	expectInEachVisit("cat /tmp/f", "content")
	waitForResume()

	t.Log("a write waits for a silent full machine")
	waitForResume = v.pauseNodes(12*time.Second, "full-host-1")
	v.withSource(50).expectOnce("echo late > /tmp/f; date > /tmp/d", "")
	v.withSource(50).expectOnce("cat /tmp/f", "late")
	waitForResume()

	t.Log("proxies hold no state of a visit")
	for _, name := range []string{"proxy-1", "proxy-2"} {
		testenv.RequireNoError(t, v.Restart(name))
	}
	testenv.WaitUntil(t, "the proxies serve", func() bool {
		return runInParallel(12, func(int) string { return v.withSource(99).runOnce("echo up") })["up"] == 12
	})
	expectInEachVisit("cat /tmp/f", "content")

	t.Log("slots and records outlive all agents")
	for _, name := range []string{"agent-1", "agent-2", "agent-3"} {
		testenv.RequireNoError(t, v.Restart(name))
	}
	expectInEachVisit("cat /tmp/f", "content")

	t.Log("a visit whose slot is destroyed starts over only if it has not written")
	v.withSource(12).expectOnce(trigger, triggerReply) // A shell's slot counts as written after any command.
	v.withSource(60).expectOnce("echo served", "served")
	socket := reader.dial(1)[0]
	reader.exchangeFrame(socket, escalatingRead)
	socket.Close()
	testenv.RequireNoError(t, v.Kill("full-host-1"))
	// Each login first waits 50 s for a host that can restore its archive.
	expectInParallel(t, 13, closedLogin, func(index int) string { return v.withSource(index).runOnce("cat /tmp/f") })
	v.withSource(60).expectOnce("echo served", "served")
	expectContains(t, reader.runMbpoll("11"), "Written 1")
}

func (v visitor) pauseNodes(duration time.Duration, names ...string) (waitForResume func()) {
	var resumers sync.WaitGroup
	for _, name := range names {
		testenv.RequireNoError(v.t, v.Pause(name))
		resumers.Go(func() {
			time.Sleep(duration)
			if err := v.Resume(name); err != nil {
				v.t.Error(err)
			}
		})
	}
	v.t.Cleanup(resumers.Wait)
	return resumers.Wait
}

func TestConnectionsUniteOnceASlotIsFree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, FullSessionLimit: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	occupant := v.withSource(1).openClient()
	occupant.expectLine(trigger, triggerReply)
	first := v.openClient()
	first.expectLine("cd /tmp; pwd", "/tmp")
	second := v.openClient()
	second.expectLine("pwd", "/root")
	occupant.logOut()
	v.waitUntilLogged(`"source":"`+occupant.source.String(), `"end_time"`)

	second.expectLine("echo content > /tmp/f; "+trigger, triggerReply)
	first.expectLine("cat f", "content")
}

// waitUntilLogged waits for a line of `sessions list --json` that has all of texts.
func (v visitor) waitUntilLogged(texts ...string) {
	testenv.WaitUntil(v.t, fmt.Sprint("a session has ", texts), func() bool {
		lines := strings.Split(string(v.RunCLI(v.t, "sessions", "list", "--json")), "\n")
		for _, text := range texts {
			lines = slices.DeleteFunc(lines, func(line string) bool { return !strings.Contains(line, text) })
		}
		return len(lines) > 0
	})
}

func TestFailoverDoesNotSplitAVisitThatStartedOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3, "modbus": 3}, Rules: escalatingReadRules})
	v, bystander := c.newVisitor(t, "modbus"), c.newVisitor(t, "ssh").openClient()
	first := v.dial(1)[0]
	v.exchangeFrame(first, escalatingRead)
	bystander.expectLine(trigger, triggerReply)
	testenv.RequireNoError(t, v.Kill("full-host-1"))
	expectContains(t, v.runMbpoll("11"), "Written 1")
	request, _ := hex.DecodeString(readRegister) // It is well-formed.
	_, _ = first.Write(request)                  // The read reports a close.
	testenv.RequireNoError(t, v.Restart("full-host-1"))

	if size, err := first.Read(request); err == nil || os.IsTimeout(err) {
		t.Fatalf("the first connection has read %x with the error %v, expected its close", request[:size], err)
	}
	expectContains(t, v.runMbpoll(), "[1]: \t11")
	bystander.expectLine("pwd", "/root")
}

// A shell's slot counts as written, so its visit cannot start over.
func TestLoginDuringTheFailoverOfAShellSharesItsNewSlot(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.RunCLI(t, "drain", "proxy-2", "--wait")
	first, bystander := v.openClient(), v.withSource(1).openClient()
	first.expectLine(trigger, triggerReply)
	bystander.expectLine(trigger, triggerReply)
	testenv.RequireNoError(t, v.Kill("full-host-1"))
	reply := make(chan string, 1)
	go func() { reply <- v.runOnce("echo content > /tmp/f; echo written") }()
	v.waitForGauge("proxy-1", "sessions_active", 3)
	testenv.RequireNoError(t, v.Restart("full-host-1"))

	expectEqual(t, <-reply, "written")
	first.expectLine("cat /tmp/f", "content")
	v.expectOnce("cat /tmp/f", "content")
	bystander.expectLine("pwd", "/root")
}
