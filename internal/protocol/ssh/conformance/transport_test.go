package conformance

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	versionLine   = sshtest.ClientVersion + "\r\n"
	groupExchange = "diffie-hellman-group-exchange-sha256"
	hostBound     = "publickey-hostbound-v00@openssh.com"
)

var (
	plainKexInit   = encodeKexInit(sshtest.PlainMethods)
	strictKexInit  = encodeKexInit(sshtest.StrictMethods)
	curveInit      = encode(wire.KexDHInit, strings.Repeat("k", 32))
	serviceRequest = encode(wire.ServiceRequest, "ssh-userauth")
	validPassword  = sshtest.EncodePassword(sshtest.User, sshtest.Password)
	wrongPassword  = sshtest.EncodePassword(sshtest.User, "wrong")
	openSession    = encode(wire.ChannelOpen, "session", 7, 1<<21, 1<<15)
)

func encodeKexInit(methods string) []byte { return sshtest.EncodeKexInit(methods, "aes128-ctr", false) }

func encodeAuth(fields ...any) []byte {
	return encode(wire.UserAuthRequest, append([]any{sshtest.User, "ssh-connection"}, fields...)...)
}

func encodeRequest(name string, fields ...any) []byte {
	return encode(wire.ChannelRequest, append([]any{0, name, true}, fields...)...)
}

func scriptText(text string) func(*probe) {
	return func(p *probe) { p.sendCleartext([]byte(text)) }
}

func scriptCleartext(payloads ...[]byte) func(*probe) {
	return func(p *probe) { p.sendCleartext(append([]byte(versionLine), p.SealPackets(payloads...)...)) }
}

func scriptBeforeLogin(payloads ...[]byte) func(*probe) {
	return func(p *probe) {
		p.checkError(p.ExchangeKeys(sshtest.StrictMethods, packet.Ciphers[0]))
		p.sendEach(payloads...)
	}
}

func scriptAfterLogin(payloads ...[]byte) func(*probe) {
	return func(p *probe) {
		p.checkError(p.LogIn(packet.Ciphers[0]))
		p.sendEach(payloads...)
	}
}

func logInWithKey(p *probe) {
	key := getUserKey().PublicKey().Marshal()
	scriptBeforeLogin(serviceRequest, encodeAuth("publickey", false, "ssh-ed25519", key))(p)
	request := encodeAuth(hostBound, true, "ssh-ed25519", key, key)
	signature, err := getUserKey().Sign(rand.Reader, append(wire.Buffer{}.AppendBytes(p.SessionID), request...))
	if p.checkError(err) && p.checkError(p.SendPackets(wire.Buffer(request).AppendBytes(xssh.Marshal(signature)))) {
		p.observeUntil(wire.GlobalRequest)
		p.sendEncrypted(nil)
	}
}

func TestScriptedProbes(t *testing.T) {
	requireServers(t)
	otherKey := getHostKey(1).PublicKey()
	terminalRequest := encodeRequest("pty-req", "xterm", 80, 24, 0, 0, "\x00")
	// Each text must occur in what sshd sends, so that a broken script cannot pass.
	cases := map[string]struct {
		script func(*probe)
		text   string
	}{
		"algorithm lists and padding": {scriptCleartext(plainKexInit, curveInit), "umac-64-etm"},
		"not SSH":                     {scriptText("GET / HTTP/1.0\r\n"), "Invalid SSH identification"},
		"blank line":                  {scriptText("\r\n"), "Invalid SSH identification"},
		"no software version":         {scriptText("SSH-2.0-\r\n"), "Invalid SSH identification"},
		"NUL in version":              {scriptText("SSH-2.0-a\x00b\r\n"), "Invalid SSH identification"},
		"version 1.5":                 {scriptText("SSH-1.5-x\r\n"), "major versions differ"},
		"version 9.9":                 {scriptText("SSH-9.9-x\r\n"), "major versions differ"},
		"version 1.99 with LF":        {scriptText("SSH-1.99-x\n"), "type 20"},
		"longest version":             {scriptText("SSH-2.0-" + strings.Repeat("x", 8184) + "\r\n"), "type 20"},
		"overlong version":            {scriptText("SSH-2.0-" + strings.Repeat("x", 8185)), "Invalid SSH identification"},
		"packet length 0":             {scriptText(versionLine + strings.Repeat("\x00", 8)), "type 20"},
		"unaligned length":            {scriptText(versionLine + "\x00\x00\x00\x0d\x04\x0f" + strings.Repeat("\x00", 11)), "EOF"},
		"oversized length":            {scriptText(versionLine + "\x00\x04\x00\x04\x04\x0f\x00\x00"), "EOF"},
		"padding length 0":            {scriptText(versionLine + "\x00\x00\x00\x0c" + strings.Repeat("\x00", 12)), "Corrupted padlen 0"},
		"no common method":            {scriptCleartext(encodeKexInit("diffie-hellman-group1-sha1")), "EOF"},
		"short key":                   {scriptCleartext(plainKexInit, encode(wire.KexDHInit, "k")), "EOF"},
		"type 200 in cleartext":       {scriptCleartext(encode(200)), "packet type: 200"},
		"early and repeated messages": {scriptCleartext(encode(unassignedType), serviceRequest, plainKexInit, plainKexInit), "type 3,"},
		"IGNORE before strict":        {scriptCleartext(encode(wire.Ignore, ""), strictKexInit), "not the first packet"},
		"IGNORE within strict":        {scriptCleartext(strictKexInit, encode(wire.Ignore, "")), "unexpected packet type 2"},

		"EXT_INFO":               {scriptBeforeLogin(serviceRequest), "publickey-hostbound"},
		"method list":            {scriptBeforeLogin(serviceRequest, encodeAuth("none"), encodeAuth("keyboard-interactive", "", "")), "publickey,password"},
		"wrong password":         {scriptBeforeLogin(serviceRequest, wrongPassword), "type 51"},
		"changed user":           {scriptBeforeLogin(serviceRequest, wrongPassword, sshtest.EncodePassword("other", "x")), "(other,ssh-connection)"},
		"second service request": {scriptBeforeLogin(serviceRequest, serviceRequest), "type 6"},
		"unknown service":        {scriptBeforeLogin(encode(wire.ServiceRequest, "other")), "bad service request other"},
		"open before login":      {scriptBeforeLogin(openSession, plainKexInit, validPassword), "type 3,"},
		"PING":                   {scriptBeforeLogin(encode(192, "x")), "packet type: 192"},
		"key login":              {logInWithKey, "key options"},
		"rejected keys": {scriptBeforeLogin(append([][]byte{serviceRequest},
			slices.Repeat([][]byte{encodeAuth("publickey", false, otherKey.Type(), otherKey.Marshal())}, 7)...)...), "Too many authentication failures"},

		"type 200 after login": {scriptAfterLogin(encode(200)), "packet type: 200"},
		"keepalive":            {scriptAfterLogin(encode(wire.GlobalRequest, "keepalive@openssh.com", true)), "type 82"},
		"windows":              {scriptAfterLogin(openSession, encodeRequest("exec", "cat")), "type 93"},
		"unknown channel type": {scriptAfterLogin(encode(wire.ChannelOpen, "other", 1, 1, 1)), "open failed"},
		"closed port":          {scriptClosedPort, "Connection refused"},
		"tunnel":               {scriptAfterLogin(encode(wire.ChannelOpen, "tun@openssh.com", 1, 1, 1, 1, 0)), "rejected tunnel"},
		"X11":                  {scriptAfterLogin(openSession, encodeRequest("x11-req", false, "MIT-MAGIC-COOKIE-1", "00", 0)), "No xauth"},
		"eleventh session":     {scriptAfterLogin(slices.Repeat([][]byte{openSession}, 11)...), "open failed"},
		"unknown channel":      {scriptAfterLogin(encode(wire.ChannelData, 5, "x")), "nonexistent channel 5"},
		"channel id reuse":     {scriptAfterLogin(openSession, openSession, encode(wire.ChannelClose, 0), openSession), "type 97"},
		"second terminal":      {scriptAfterLogin(openSession, terminalRequest, terminalRequest), "already have a pty"},
		"no more sessions":     {scriptAfterLogin(encode(wire.GlobalRequest, "no-more-sessions@openssh.com", true), openSession), "Possible attack"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if text := strings.Join(stockServers.compareServers(t, testCase.script), "\n"); !strings.Contains(text, testCase.text) {
				t.Errorf("sshd did not send %q:\n%s", testCase.text, text)
			}
		})
	}
}

func scriptClosedPort(p *probe) {
	scriptAfterLogin()(p)
	p.checkError(p.SendPackets(encode(wire.ChannelOpen, "direct-tcpip", 1, 1<<21, 1<<15, "127.0.0.1", 9, "127.0.0.1", 1024)))
	p.observePacket()
}

func TestUnreadInputResetsConnection(t *testing.T) {
	requireServers(t)
	for _, text := range []string{"x\r\n", "x\r\nunread\r\n"} {
		stockServers.compareServers(t, func(p *probe) {
			_, _ = io.WriteString(p.Conn, text)
			_, err := io.ReadAll(p.Reader)
			p.recordObservation("reset: %t", errors.Is(err, syscall.ECONNRESET))
		})
	}
}

func TestKeyboardInteractive(t *testing.T) {
	requireServers(t)
	request := encodeAuth("keyboard-interactive", "", "")
	interactiveServers.compareServers(t, func(p *probe) {
		scriptBeforeLogin(serviceRequest, request, encode(wire.UserAuthInfoResponse, 1, "wrong"),
			request, encode(wire.UserAuthInfoResponse, 1, sshtest.Password))(p)
		p.checkError(p.SendPackets(encode(wire.UserAuthInfoResponse, 0)))
		p.observeUntil(wire.GlobalRequest)
	})
}

func TestLoginGraceTime(t *testing.T) {
	requireServers(t)
	t.Parallel()
	graceTimeServers.compareServers(t, func(p *probe) {
		text, err := io.ReadAll(p.Reader)
		p.recordObservation("%q %v", text, err)
	})
}

// By default, no connection up to the 10th is refused, and none is accepted past the 100th.
func TestMaxStartups(t *testing.T) {
	requireServers(t)
	t.Parallel()
	for _, host := range []string{startupServers.sshdHost, startupServers.adapterHost} {
		var lines []string
		for range 70 {
			conn, err := net.Dial("tcp", host+":22")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { conn.Close() })
			line, _ := bufio.NewReader(conn).ReadString('\n')
			lines = append(lines, line)
		}
		if index := slices.Index(lines, "Exceeded MaxStartups\r\n"); index < 10 || !slices.Contains(lines[index:], lines[0]) {
			t.Errorf("%s answered %q, expected random refusals after 10 connections", host, lines)
		}
	}
}

func TestGroupExchangeUsesInstalledModuli(t *testing.T) {
	requireServers(t)
	moduli, err := os.ReadFile("/etc/ssh/moduli")
	if err != nil {
		t.Fatal(err)
	}
	primes := make(map[string]bool)
	for range 6 {
		runProbe(t, stockServers.adapterHost, func(p *probe) {
			_, _ = io.WriteString(p.Conn, versionLine)
			_, _ = p.Reader.ReadString('\n')
			group, err := p.ExchangePackets(wire.KexGexGroup, encodeKexInit(groupExchange), encode(wire.KexGexRequest, 2048, 3072, 8192))
			fields := wire.NewReader(group)
			prime := strings.TrimPrefix(fmt.Sprintf("%X", fields.ReadBytes()), "00")
			if primes[prime] = true; len(prime) != 3072/4 || !strings.Contains(string(moduli), prime) {
				t.Errorf("prime %s is not a 3072-bit entry of the moduli file (error %v)", prime, err)
			}
		})
	}
	if len(primes) < 2 {
		t.Error("six exchanges used one prime")
	}
}

// sshd grants what the program has read. This program reads one pipe buffer at a time.
func TestWindowAdjustSize(t *testing.T) {
	requireServers(t)
	t.Parallel()
	stockServers.compareServers(t, func(p *probe) {
		scriptAfterLogin(openSession, encodeRequest("exec", "while sleep 0.05; do dd bs=64k count=1 of=/dev/null status=none; done"))(p)
		p.checkError(p.SendPackets(slices.Repeat([][]byte{encode(wire.ChannelData, 0, make([]byte, 1<<15))}, 60)...))
		counts := make(map[string]int)
		for !p.isClosed {
			payload, err := p.ReceivePacket()
			if counts[string(payload)]++; p.checkError(err) && counts[string(payload)] == 10 {
				p.recordObservation("usual adjustment %x", payload)
				return
			}
		}
	})
}
