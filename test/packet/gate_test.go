package packet_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// gateOff removes the NFQUEUE filter.
var gateOff = labtest.Replacement{File: "internal/dataplane/gate/rules.go", Old: "rawtcp.Enqueue(queueNumber)", New: "rawtcp.Enqueue(queueNumber)[:0]"}

var trafficPatterns = map[string]func(*client, testing.TB){
	"echo": (*client).runEcho, "upload": (*client).runUpload, "duplex": (*client).runDuplex,
}

func TestGate(t *testing.T) {
	t.Parallel()
	for _, mode := range gateModes {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			running := startLab(t, config.Sessions{AckGate: mode})
			for name, runTraffic := range trafficPatterns {
				t.Run(name+"/IPv4", func(t *testing.T) { checkGatedSession(t, running, false, runTraffic) })
				t.Run(name+"/IPv6", func(t *testing.T) { checkGatedSession(t, running, true, runTraffic) })
				t.Run(name+"/lossy", func(t *testing.T) {
					injectLoss(t, running)
					checkGatedSession(t, running, false, runTraffic)
				})
			}
			for name, useIPv6 := range map[string]bool{"IPv4": false, "IPv6": true} {
				t.Run("lost segment/"+name, func(t *testing.T) {
					checkGatedSession(t, running, useIPv6, func(c *client, t testing.TB) { c.runReorderedCommands(t, running) })
				})
				t.Run("lost segment without the table/"+name, func(t *testing.T) { checkLossWithoutTable(t, running, useIPv6) })
			}
			if mode == config.GateEBPF { // With the other filter, a paused proxy completes no handshake.
				t.Run("lost segment/before the accept", func(t *testing.T) { checkLossBeforeAccept(t, running) })
			}
			t.Run("paused capture node", func(t *testing.T) { checkPausedCaptureNode(t, running, dialService(t, running, "smtp", false)) })
			t.Run("fragments", func(t *testing.T) { checkFragmentedInput(t, running) })
			t.Run("reused tuple", func(t *testing.T) { checkReusedTuple(t, running) })
			t.Run("backpressure", func(t *testing.T) { checkBackpressure(t, running) })
			t.Run("killed proxy", func(t *testing.T) { checkKilledProxy(t, running) })
			t.Run("table of an earlier release", func(t *testing.T) { checkEarlierTable(t, running) })
		})
	}
}

func TestEarlyAcksAreDetectedWithoutGate(t *testing.T) {
	t.Parallel()
	running := startLab(t, config.Sessions{AckGate: config.GateNFQueue}, gateOff)
	for name, runTraffic := range trafficPatterns {
		sessionCount, earlySum := 1, 0
		if name == "echo" { // Replies carry nearly all ACKs of such a session, so it has about one early ACK.
			sessionCount = 3
		}
		for range sessionCount {
			packets, c, log := runTracedSession(t, running, false, runTraffic)
			earlyCount, totalCount := countEarlyAcks(t, packets, c, log)
			t.Logf("%s: %d of %d ACKs are early", name, earlyCount, totalCount)
			earlySum += earlyCount
			if name == "echo" { // These are the kernel's own headers, the reference for a splice.
				checkHeaders(t, packets, c, c.sent.Len(), false)
			}
		}
		if earlySum == 0 {
			t.Errorf("%s: no ACK is early", name)
		}
	}
}

func runTracedSession(t *testing.T, running *labtest.Lab, useIPv6 bool, runTraffic func(*client, testing.TB)) (trace, *client, *sessionLog) {
	packets := startTrace(t, running)
	c := dialService(t, running, "smtp", useIPv6)
	runTraffic(c, t)
	c.endSession(t)
	packets.flushFile(t)
	return packets, c, waitForEvent(t, running, c, "close")
}

func checkGatedSession(t *testing.T, running *labtest.Lab, useIPv6 bool, runTraffic func(*client, testing.TB)) {
	packets, c, log := runTracedSession(t, running, useIPv6, runTraffic)
	requireNoEarlyAck(t, packets, c, log)
	requireCompleteLog(t, c, log)
}

func checkPausedCaptureNode(t *testing.T, running *labtest.Lab, c *client) {
	before := c.getTCPInfo(t)
	testenv.RequireNoError(t, running.Pause("capture-1"))
	testenv.RequireNoError(t, c.sendText("RSET\r\n"))
	testenv.WaitUntil(t, "the client retransmits or gets an ACK", func() bool {
		info := c.getTCPInfo(t)
		return info.Total_retrans >= 2 || info.Unacked == 0
	})
	if after := c.getTCPInfo(t); after.Bytes_acked != before.Bytes_acked || after.Bytes_received != before.Bytes_received {
		t.Error("the command was acknowledged or answered with one capture node")
	}
	testenv.RequireNoError(t, running.Resume("capture-1"))
	c.readReply(t, 250)
}

// checkReusedTuple also sends data before the proxy has accepted the connection.
func checkReusedTuple(t *testing.T, running *labtest.Lab) {
	attacker, err := running.OpenNamespace(lab.AttackerNamespace)
	testenv.RequireNoError(t, err)
	defer attacker.Close()
	service := running.FindService(t, "smtp")
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: 2000}, Timeout: testTimeout}
	for range 20 {
		var conn net.Conn
		// A child of a parallel test holds the previous socket between its fork and its exec.
		testenv.WaitUntil(t, "the client's port is free", func() bool {
			err = namespace.Run(attacker, func() (err error) {
				conn, err = dialer.Dial("tcp", netip.AddrPortFrom(service.Address, service.Port).String())
				return err
			})
			return !errors.Is(err, syscall.EADDRINUSE)
		})
		testenv.RequireNoError(t, err)
		c := &client{conn: conn.(*net.TCPConn)}
		testenv.RequireNoError(t, c.sendText("NOOP"))
		testenv.WaitUntil(t, "the incomplete line is acknowledged", func() bool { return c.getTCPInfo(t).Bytes_acked > uint64(c.sent.Len()) })
		testenv.RequireNoError(t, c.conn.SetLinger(0))
		conn.Close()
	}
}

// checkBackpressure pipelines a body behind DATA. The adapter does not read
// until the paused decoy has replied.
func checkBackpressure(t *testing.T, running *labtest.Lab) {
	checkGatedSession(t, running, false, func(c *client, t testing.TB) {
		c.runCommand(t, "MAIL FROM:<sender@client.example>", 250)
		c.runCommand(t, "RCPT TO:<root@localhost>", 250)
		testenv.RequireNoError(t, running.Pause(smtpHostName))
		result := c.startSending("DATA\r\n" + buildBody(8<<20) + ".\r\n")
		testenv.WaitUntil(t, "the window is closed and all sent bytes are acknowledged", func() bool {
			info := c.getTCPInfo(t)
			return info.Notsent_bytes > 0 && info.Snd_wnd < info.Snd_mss && info.Unacked == 0
		})
		t.Logf("the window closed after %d bytes and %d retransmissions", c.getTCPInfo(t).Bytes_acked, c.getTCPInfo(t).Total_retrans)
		testenv.RequireNoError(t, running.Resume(smtpHostName))
		testenv.RequireNoError(t, <-result)
		c.readReply(t, 354)
		c.readReply(t, 250)
	})
}

func checkKilledProxy(t *testing.T, running *labtest.Lab) {
	packets := startTrace(t, running)
	c := dialService(t, running, "smtp", false)
	c.beginMail(t)
	result := make(chan error, 1)
	go func() {
		var err error
		for body := buildBody(1 << 20); err == nil; {
			err = c.sendText(body)
		}
		result <- err
	}()
	testenv.WaitUntil(t, "the upload is under way", func() bool { return c.getTCPInfo(t).Bytes_acked > 2<<20 })
	testenv.RequireNoError(t, running.Kill(proxyName))
	testenv.RequireNoError(t, running.Restart(proxyName))
	sendErr := <-result
	if state := c.getTCPInfo(t).State; state != unix.BPF_TCP_CLOSE {
		t.Fatalf("the connection has state %d after %v, expected a reset", state, sendErr)
	}
	packets.flushFile(t)

	log := readSessionLog(t, running, c.getSource())
	requireNoEarlyAck(t, packets, c, log)
	acknowledged := c.sent.Bytes()[:c.getTCPInfo(t).Bytes_acked-1] // without the SYN
	if !bytes.HasPrefix(log.wire.Bytes(), acknowledged) {
		t.Errorf("%d bytes are acknowledged, and %d are in the log twice", len(acknowledged), log.wire.Len())
	}
	service := running.FindService(t, "smtp")
	testenv.WaitUntil(t, "the restarted proxy serves", func() bool {
		conn, err := running.Dial(netip.AddrPortFrom(service.Address, service.Port))
		testenv.RequireNoError(t, err)
		defer conn.Close()
		greeting, _ := io.ReadAll(io.LimitReader(conn, 3))
		return slices.Equal(greeting, []byte("220"))
	})
}

// checkEarlierTable starts the proxy over the chains that an earlier release leaves. The kernel changes no chain's hook.
func checkEarlierTable(t *testing.T, running *labtest.Lab) {
	testenv.RequireNoError(t, running.Kill(proxyName))
	const script = `delete table inet decoysplice_gate
		table inet decoysplice_gate {
			chain postrouting { type filter hook postrouting priority filter; }
			chain input { type filter hook input priority mangle; }
		}`
	if output, err := running.Command(proxyName, "nft", script).CombinedOutput(); err != nil {
		t.Fatalf("install the table: %v\n%s", err, output)
	}
	testenv.RequireNoError(t, running.Restart(proxyName))
	running.RunCLI(t, "health", proxyName, "--wait", "1m")
}
