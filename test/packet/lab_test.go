// Package packet_test tests the ACK gate, the packet splice and the proxy's
// privileges in a lab, as seen from the attacker's interface.
package packet_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/textproto"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/protocol/modbus"
)

const (
	proxyName    = "proxy-1"
	smtpHostName = "cheap-host-3"
	testTimeout  = 2 * time.Minute
	// trigger is the SMTP command that causes a handoff under testRules.
	trigger   = "NOOP escalate"
	testRules = "version: 1\nhold_timeout_ms: 30000\nescalate_unsupported: false\nescalate:\n  smtp: ['^NOOP escalate']\n  modbus: ['^06']\n  s7comm: ['^f0']\n"
)

var gateModes = []config.GateMode{config.GateEBPF, config.GateNFQueue}

func startLab(t testing.TB, sessions config.Sessions, replacements ...labtest.Replacement) *labtest.Lab {
	return startProxies(t, 1, sessions, replacements...)
}

func startProxies(t testing.TB, proxyCount int, sessions config.Sessions, replacements ...labtest.Replacement) *labtest.Lab {
	testenv.RequireRoot(t)
	sessions.DisablePacing = true
	return labtest.Start(t, lab.Options{
		Binary: labtest.Build(t, replacements...), Sessions: sessions, Rules: []byte(testRules),
		ProxyCount: proxyCount, AgentCount: 1, FullCount: 1, CaptureCount: 2, CheapCounts: map[string]int{"smtp": 1, "modbus": 1, "s7comm": 1},
	})
}

// injectLoss drops 1% of the packets in each direction until the test ends.
func injectLoss(t testing.TB, running *labtest.Lab) {
	t.Cleanup(dropPackets(t, running, "numgen random mod 100 0"))
}

// dropPackets drops those that match the nftables expression, until the result is called.
func dropPackets(t testing.TB, running *labtest.Lab, expression string) (stopDropping func()) {
	testenv.RequireProgram(t, "nft")
	runNft := func(script string) {
		if output, err := running.Command(lab.InternetNamespace, "nft", script).CombinedOutput(); err != nil {
			t.Errorf("nft %s: %v\n%s", script, err, output)
		}
	}
	runNft("table inet loss { chain forward { type filter hook forward priority 0; " + expression + " drop; }; }")
	return func() { runNft("delete table inet loss") }
}

// client is an attacker's connection that keeps both of its streams.
type client struct {
	conn           *net.TCPConn
	reader         *bufio.Reader
	sent, received bytes.Buffer
}

func dialService(t testing.TB, running *labtest.Lab, protocol string, useIPv6 bool) *client {
	service := running.FindService(t, protocol)
	if useIPv6 {
		service.Address = service.Address6
	}
	conn, err := running.Dial(netip.AddrPortFrom(service.Address, service.Port))
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	testenv.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	c := &client{conn: conn.(*net.TCPConn)}
	c.reader = bufio.NewReader(io.TeeReader(conn, &c.received))
	if protocol == "smtp" {
		c.readReply(t, 220)
		c.runCommand(t, "EHLO client.example", 250)
	}
	return c
}

func (c *client) getSource() netip.AddrPort {
	return netip.MustParseAddrPort(c.conn.LocalAddr().String())
}

func (c *client) sendText(text string) error {
	c.sent.WriteString(text)
	_, err := io.WriteString(c.conn, text)
	return err
}

// startSending returns a channel with the result of sendText.
func (c *client) startSending(text string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- c.sendText(text) }()
	return result
}

func (c *client) readReply(t testing.TB, expectedCode int) {
	t.Helper()
	_, _, err := textproto.NewReader(c.reader).ReadResponse(expectedCode)
	testenv.RequireNoError(t, err)
}

func (c *client) runCommand(t testing.TB, command string, expectedCode int) {
	t.Helper()
	testenv.RequireNoError(t, c.sendText(command+"\r\n"))
	c.readReply(t, expectedCode)
}

func (c *client) getTCPInfo(t testing.TB) (info *unix.TCPInfo) {
	raw, err := c.conn.SyscallConn()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO) }))
	testenv.RequireNoError(t, err)
	return info
}

// sendAck sends a delayed ACK at once.
func (c *client) sendAck(t testing.TB) {
	raw, err := c.conn.SyscallConn()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, rawtcp.Control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_QUICKACK, 1) }))
}

// endSession returns when the server has acknowledged the client's FIN.
func (c *client) endSession(t testing.TB) {
	t.Helper()
	c.runCommand(t, "QUIT", 221)
	_, err := io.Copy(io.Discard, c.reader)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, c.conn.CloseWrite())
	testenv.WaitUntil(t, "the FIN is acknowledged", func() bool { return c.getTCPInfo(t).State == unix.BPF_TCP_CLOSE })
}

// buildBody returns lines that all differ, so that a misplaced byte shows.
func buildBody(size int) string {
	var body strings.Builder
	for index := 0; body.Len() < size; index++ {
		fmt.Fprintf(&body, "%076d\r\n", index)
	}
	return body.String()
}

func (c *client) beginMail(t testing.TB) {
	c.runCommand(t, "MAIL FROM:<sender@client.example>", 250)
	c.runCommand(t, "RCPT TO:<root@localhost>", 250)
	c.runCommand(t, "DATA", 354)
}

func (c *client) runEcho(t testing.TB) {
	for range 100 {
		c.runCommand(t, "RSET", 250)
		c.runCommand(t, "MAIL FROM:<sender@client.example>", 250)
	}
	c.runCommand(t, "RCPT TO:<root@localhost>", 250)
	c.runCommand(t, "DATA", 354)
	c.runCommand(t, ".", 250)
}

func (c *client) runUpload(t testing.TB) {
	c.beginMail(t)
	c.runCommand(t, buildBody(4<<20)+".", 250)
}

// runDuplex pipelines chunks, so that replies leave while more input arrives.
func (c *client) runDuplex(t testing.TB) {
	const chunkCount = 1000
	c.runCommand(t, "MAIL FROM:<sender@client.example>", 250)
	c.runCommand(t, "RCPT TO:<root@localhost>", 250)
	chunk := buildBody(2000)
	result := c.startSending(strings.Repeat(fmt.Sprintf("BDAT %d\r\n%s", len(chunk), chunk), chunkCount))
	for range chunkCount {
		c.readReply(t, 250)
	}
	testenv.RequireNoError(t, <-result)
	c.runCommand(t, "BDAT 0 LAST", 250)
}

// writeRegisters pipelines Modbus requests, which are triggers and are echoed.
func (c *client) writeRegisters(t testing.TB, requestCount int) {
	c.runModbus(t, requestCount, []byte{6, 0, 1, 0, 7}, 12)
}

func (c *client) readRegisters(t testing.TB, requestCount int) {
	const registerCount = 100
	c.runModbus(t, requestCount, []byte{3, 0, 0, 0, registerCount}, 9+2*registerCount)
}

func (c *client) runDownload(t testing.TB) { c.readRegisters(t, 10000) }

func (c *client) runModbus(t testing.TB, requestCount int, pdu []byte, replySize int) {
	var requests []byte
	for index := range requestCount {
		requests = append(requests, modbus.NewRequest(uint16(index), 1, pdu).Data...)
	}
	result := c.startSending(string(requests))
	_, err := c.reader.Discard(requestCount * replySize)
	testenv.RequireNoError(t, errors.Join(err, <-result))
}
