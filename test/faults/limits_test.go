package faults_test

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

// readFirstBytes sends request from source, and returns the start of the answer.
func (c *cluster) readFirstBytes(source net.Addr, network, target, request string, timeout time.Duration) (string, error) {
	var conn net.Conn
	err := namespace.Run(c.attacker, func() (err error) {
		conn, err = (&net.Dialer{LocalAddr: source, Timeout: timeout}).Dial(network, target)
		return err
	})
	if err != nil {
		return "", err
	}
	c.t.Cleanup(func() { conn.Close() })
	_, writeErr := conn.Write([]byte(request))
	if err := errors.Join(writeErr, conn.SetReadDeadline(time.Now().Add(timeout))); err != nil {
		return "", err
	}
	buffer := make([]byte, 512)
	length, err := conn.Read(buffer)
	return string(buffer[:length]), err
}

func TestSourceLimitSparesOtherSources(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{ProxyCount: 1, Sessions: config.Sessions{SourceConnectionLimit: 2}})
	first, target := lab.SourcePrefix.Addr().Next(), netip.AddrPortFrom(c.service.Address, c.service.Port)
	for index, attempt := range []struct {
		source       netip.Addr
		expectedCode string
	}{{first, "220"}, {first, "220"}, {first, "421"}, {first.Next(), "220"}} {
		greeting, err := c.readFirstBytes(&net.TCPAddr{IP: attempt.source.AsSlice()}, "tcp", target.String(), "", replyTimeout)
		if !strings.HasPrefix(greeting, attempt.expectedCode) {
			t.Errorf("connection %d received %q and the error %v, expected the code %s", index+1, greeting, err, attempt.expectedCode)
		}
	}
}

func TestSessionPastTheTranscriptLimitIsCapturedAndStays(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{Sessions: config.Sessions{TranscriptLimitMiB: 1}})
	session := c.startSession(sender, recipient, startOfMail)
	body := exchange{command: strings.Repeat(strings.Repeat("x", 62)+"\r\n", 2<<20/64) + "."}
	testenv.RequireNoError(t, session.sendCommand(body))
	if reply, err := session.readLine(replyTimeout); !strings.HasPrefix(reply, "250 ") {
		t.Fatalf("the reply to the body is %q with the error %v, expected the code 250", reply, err)
	}
	session.answered = append(session.answered, body)
	testenv.RequireNoError(t, session.runExchanges(exchange{trigger.command, "250 2.0.0 Ok"}, sender))
	c.checkHistories(session)
	c.requireCommits(session)
}

func TestOnlyServicePortsAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	const echoRequest = "\x08\x00\xf7\xff\x00\x00\x00\x00"
	closedPort := netip.AddrPortFrom(c.service.Address, c.deployment.Proxies[0].Address.Port()).String()
	if _, err := c.readFirstBytes(nil, "tcp", closedPort, "", replyTimeout); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a connection to %s ended with %v, expected a reset", closedPort, err)
	}
	for _, probe := range [][2]string{
		{"udp", closedPort},
		{"ip4:1", c.deployment.Proxies[0].Address.Addr().String()},
		{"tcp", c.deployment.Captures[0].Address.String()},
	} {
		if reply, err := c.readFirstBytes(nil, probe[0], probe[1], echoRequest, time.Second); !os.IsTimeout(err) && !errors.Is(err, syscall.ENETUNREACH) {
			t.Errorf("%v received %q and the error %v, expected no answer", probe, reply, err)
		}
	}
}

func TestNoConnectionIsServedWithOneCaptureNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	live := c.startSession(sender)
	testenv.RequireNoError(t, errors.Join(c.Kill("capture-1"), c.Kill("capture-2"), live.sendCommand(trigger)))
	for range 5 {
		if refused, err := c.connectClient(time.Second); refused != nil && refused.received != "" {
			t.Fatalf("a new connection received %q and the error %v, expected no byte", refused.received, err)
		}
	}
	waiting, _ := c.connectClient(time.Second)
	testenv.RequireNoError(t, errors.Join(c.Restart("capture-1"), live.readReply(trigger)))
	if waiting == nil {
		t.Fatal("a connection was not established during the outage")
	}
	_, err := waiting.readLine(replyTimeout)
	testenv.RequireNoError(t, err)
	testenv.WaitUntil(t, "a new connection is served", func() bool { return c.probeService(time.Second) })
	c.checkHistories(live)
}
