package faults_test

import (
	"bufio"
	"errors"
	"net"
	"net/netip"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

func TestProxyThatRestartsBeforeTheOnlySwitchResetsNoSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startSilentClients(2)
	testenv.RequireNoError(t, errors.Join(c.Kill("switch-1"), c.Restart("proxy-1")))
	testenv.WaitUntil(t, "the proxy has restarted", func() bool { return c.countLogLines("proxy-1", "the ACK gate is installed") == 2 })
	c.requireRetransmissions(clients)
	testenv.RequireNoError(t, c.Restart("switch-1"))
	runConcurrently(t, len(clients), func(index int) error { return clients[index].readReply(recipient) })
	c.checkHistories(clients...)
}

// The eviction would follow the client's timeout.
func TestHandshakeOnAPausedProxyIsResetBeforeItsEviction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "ssh", lab.Options{Steering: config.Steering{EvictionTimeout: 3 * replyTimeout / 2}})
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	handshaking := c.startSession()
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	testenv.RequireNoError(t, c.Pause("proxy-1"))
	if line, err := handshaking.readLine(replyTimeout); !isDisconnect(err) {
		t.Fatalf("the handshake received %q and %v, expected a disconnect", line, err)
	}
}

func (c *cluster) startSessionFrom(source net.Addr) *client {
	started := &client{}
	testenv.RequireNoError(c.t, namespace.Run(c.attacker, func() (err error) {
		started.Conn, err = (&net.Dialer{LocalAddr: source, Timeout: replyTimeout}).Dial("tcp", netip.AddrPortFrom(c.service.Address, c.service.Port).String())
		return err
	}))
	c.t.Cleanup(func() { started.Close() })
	started.reader = bufio.NewReader(started)
	_, err := started.readLine(replyTimeout)
	testenv.RequireNoError(c.t, errors.Join(err, started.runExchanges(sender)))
	return started
}

func TestStaleEntryResetsNoLaterConnectionWithItsPorts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2})
	c.routeThroughSwitch(1)
	first := c.startOnFirstProxy(1)[0]
	c.routeThroughSwitch(2)
	requireReplies(t, []*client{first})
	testenv.RequireNoError(t, errors.Join(first.Conn.(*net.TCPConn).SetLinger(0), first.Close()))
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	second := c.startSessionFrom(first.LocalAddr())
	c.routeThroughSwitch(1)
	requireReplies(t, []*client{second})
}
