package faults_test

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/lab"
)

func (c *cluster) runScript(namespaceName, script string) string {
	c.t.Helper()
	output, err := c.Command(namespaceName, "sh", "-ec", script).CombinedOutput()
	if err != nil {
		c.t.Fatalf("%q in %s: %v: %s", script, namespaceName, err, output)
	}
	return string(output)
}

func (c *client) countUnacknowledged(t *testing.T) (count int) {
	raw, err := c.Conn.(syscall.Conn).SyscallConn()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, rawtcp.Control(raw, func(fd int) (err error) {
		count, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		return err
	}))
	return count
}

func TestRemovedKernelStateIsRestored(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"nft", "ip", "tc"} {
		testenv.RequireProgram(t, program)
	}
	for mode, removeGate := range map[config.GateMode]string{config.GateEBPF: "tc qdisc del dev steer0 clsact", config.GateNFQueue: "nft delete table inet decoysplice_gate"} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "smtp", lab.Options{ProxyCount: 1, Sessions: config.Sessions{AckGate: mode}})
			session := c.startSession(sender, trigger)

			// A paused proxy neither logs input nor restores its gate.
			testenv.RequireNoError(t, c.Pause("proxy-1"))
			c.runScript("proxy-1", removeGate)
			testenv.RequireNoError(t, session.sendCommand(recipient))
			time.Sleep(300 * time.Millisecond)
			if session.countUnacknowledged(t) == 0 {
				t.Error("without the gate, input was acknowledged before it was logged")
			}
			testenv.RequireNoError(t, errors.Join(c.Resume("proxy-1"), session.readReply(recipient)))

			for _, script := range []string{
				"nft flush ruleset",
				"nft flush chain inet decoysplice_steer prerouting",
				"nft chain inet decoysplice_steer input '{ policy drop; }'",
				"ip rule flush priority 100; ip rule flush priority 101",
				"echo 2 >/proc/sys/net/ipv4/conf/steer0/rp_filter; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter",
				"for value in 1 0; do echo $value >/proc/sys/net/ipv4/ip_forward; done",
				"ip link set steer0 down",
				"ip link delete steer0",
			} {
				for _, node := range []string{"switch-1", "proxy-1"} {
					t.Log(node, script)
					c.runScript(node, script)
					if err := session.runExchanges(recipient); err != nil {
						const listSockets = "ss --tcp --numeric --info --options sport = :25 or dport = :25"
						t.Fatalf("%v\nlog: %+v\n%s%s", err, c.findSession(session), c.runScript(lab.AttackerNamespace, listSockets), c.runScript("proxy-1", listSockets))
					}
					testenv.WaitUntil(t, "a new connection is served", func() bool { return c.probeService(500 * time.Millisecond) })
				}
			}
			c.checkHistories(session)
		})
	}
}

func TestSwitchWithoutItsRulesForwardsNothing(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "nft")
	c := startCluster(t, "smtp", lab.Options{ProxyCount: 1})
	var observer net.PacketConn
	testenv.RequireNoError(t, namespace.Run(c.openNamespace(lab.InternetNamespace), func() (err error) {
		observer, err = net.ListenPacket("udp", "192.0.2.80:9")
		return err
	}))
	defer observer.Close()
	testenv.RequireNoError(t, c.Pause("switch-1"))
	// The last step is the control: it removes the last barrier.
	for index, script := range []string{"nft flush ruleset", "echo 1 >/proc/sys/net/ipv4/ip_forward", "ip rule flush priority 103"} {
		c.runScript("switch-1", script)
		c.runScript("proxy-1", fmt.Sprintf("bash -c 'printf %d >/dev/udp/192.0.2.80/9'", index))
	}
	step := make([]byte, 1)
	testenv.RequireNoError(t, observer.SetDeadline(time.Now().Add(replyTimeout)))
	if _, _, err := observer.ReadFrom(step); err != nil || string(step) != "2" {
		t.Errorf("the first packet left after step %q (%v), expected step 2", step, err)
	}
}

func TestBlockedTunnelIsReportedAndAvoided(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "nft")
	testenv.RequireProgram(t, "ping")
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 4, ProxyCount: 3})
	for _, address := range []string{c.service.Address.String(), c.service.Address6.String()} {
		// The router takes 1 from the TTL, and the switch takes 1 from that of a proxy's packets.
		if reply := c.runScript(lab.AttackerNamespace, "ping -c 1 -w 10 -s 2000 "+address+" || true"); !strings.Contains(reply, address+": icmp_seq=1 ttl=62 ") {
			t.Errorf("ping printed %q, expected a reply with a TTL of 62", reply)
		}
	}

	c.runScript("proxy-2", "nft 'table inet firewall { chain input { type filter hook input priority 0; udp dport 4789 drop; }; }'")
	testenv.WaitUntil(t, "health names the proxy and the tunnel", func() bool {
		output, err := exec.Command(c.Binary, "health", "--dir", c.Directory).CombinedOutput()
		return err != nil && regexp.MustCompile(`proxy-2.*tunnel`).Match(output)
	})
	c.waitForService()
	c.runScript("proxy-2", "nft delete table inet firewall")
	c.RunCLI(t, "health", "--wait", "1m")
}
