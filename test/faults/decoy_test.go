package faults_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

func TestFollowerDeathCostsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{Sessions: config.Sessions{FollowerDebt: time.Nanosecond}})
	session := c.startSession(sender, risky)
	c.waitForFollower()
	owners := c.findSession(session).owners
	for name, load := range c.getLoads() {
		if host := c.findHost(name); name != cleanDecoy && (host.Tier == protocol.Cheap || load.SessionCount > 0) {
			testenv.RequireNoError(t, c.Kill(host.Name))
		}
	}
	testenv.RequireNoError(t, session.runExchanges(recipient, risky, trigger, recipient))
	if added := c.findSession(session).owners[len(owners):]; len(added) != 1 {
		t.Errorf("the commits after the faults are %+v, expected only the handoff", added)
	}
	c.checkHistories(session)
	c.waitForLeases(leaseCounts{full: 1})
}

func (c *cluster) waitForFollower() {
	testenv.WaitUntil(c.t, "a full machine has a lease", func() bool {
		loads := c.getLoads()
		return loads["full-1"].SessionCount+loads["full-2"].SessionCount > 0
	})
}

func (c *cluster) connectShell() (net.Conn, *ssh.Client) {
	conn, err := c.dialService(replyTimeout)
	testenv.RequireNoError(c.t, err)
	testenv.RequireNoError(c.t, conn.SetDeadline(time.Now().Add(3*replyTimeout)))
	transport, channels, requests, err := ssh.NewClientConn(conn, "", &ssh.ClientConfig{
		User: c.service.User, Auth: []ssh.AuthMethod{ssh.Password(c.service.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
	})
	testenv.RequireNoError(c.t, err)
	return conn, ssh.NewClient(transport, channels, requests)
}

func runCommand(shell *ssh.Client, command string) (string, error) {
	defer time.AfterFunc(replyTimeout, func() { shell.Close() }).Stop()
	channel, err := shell.NewSession()
	if err != nil {
		return "", err
	}
	output, err := channel.CombinedOutput(command)
	if err != nil {
		return "", fmt.Errorf("%q gives %q: %w", command, output, err)
	}
	return strings.TrimSpace(string(output)), nil
}

func TestFailedPrimaryIsReplacedWithoutReset(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*cluster, lab.Node) error{
		"host killed":      func(c *cluster, host lab.Node) error { return c.Kill(host.Name) },
		"host paused":      func(c *cluster, host lab.Node) error { return c.Pause(host.Name) },
		"host partitioned": func(c *cluster, host lab.Node) error { return c.Partition(host.Name) },
		"agent killed":     func(c *cluster, host lab.Node) error { return c.Kill(host.Agent) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "ssh", lab.Options{AgentCount: 3})
			conn, shell := c.connectShell()
			getOutput := func(command string) string {
				output, err := runCommand(shell, command)
				testenv.RequireNoError(t, err)
				return output
			}
			// Each full machine chooses another name, which the proxy must translate.
			path := "/tmp/" + getOutput("name=$(cat /proc/sys/kernel/random/uuid); mkdir /tmp/$name; echo $name") + "/lines"
			var lines []string
			for _, line := range []string{"cheap", "trigger"} {
				getOutput("echo " + line + " >> " + path)
				lines = append(lines, line)
				owner, start := c.findSession(conn).getOwner(), time.Now()
				testenv.RequireNoError(t, injectFault(c, c.findHost(owner.Decoy)))
				if name == "agent killed" { // The shortcut to the old primary works until either end reads the agent's EOF.
					testenv.WaitUntil(t, "another decoy has a commit", func() bool { return c.findSession(conn).getOwner().Decoy != owner.Decoy })
				}
				if content := getOutput("cat " + path); content != strings.Join(lines, "\n") {
					t.Fatalf("%s holds %q after the failure of %s, expected the lines %q", path, content, owner.Decoy, lines)
				}
				t.Logf("the %s primary was replaced in %s", owner.Tier, time.Since(start).Round(time.Millisecond))
				if next := c.findSession(conn).getOwner(); next.Decoy == owner.Decoy || next.Tier != owner.Tier {
					t.Fatalf("%+v follows %+v, expected another decoy of the same tier", next, owner)
				}
			}
			c.requireCommits(conn, event.CauseFailover, event.CauseHandoff, event.CauseFailover)
		})
	}
}

func TestHungPrimaryOnLiveHostIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	session := c.startSession(sender)
	for c.findSession(session).getOwner().Decoy == cleanDecoy {
		session.Close()
		session = c.startSession(sender)
	}
	for _, name := range []string{"smtp-2", "smtp-3"} {
		if name != c.findSession(session).getOwner().Decoy {
			testenv.RequireNoError(t, c.Kill(c.findHost(name).Name)) // A replacement there would hang too.
		}
	}
	testenv.RequireNoError(t, session.runExchanges(exchange{"NOOP hang", "250 2.0.0 Ok"}, recipient))
	c.requireCommits(session, event.CauseFailover)
	c.checkHistories(session)
	c.waitForLeases(leaseCounts{cheap: 1})
}
