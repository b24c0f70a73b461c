package visits

import (
	"net"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

func TestScarceSlotsAreShared(t *testing.T) {
	t.Parallel()
	const slotCount = 16
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, FullSessionLimit: slotCount, CheapCounts: map[string]int{"ssh": 3 + 2*slotCount, "smtp": 3, "modbus": 3}})
	v, mail, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "smtp"), c.newVisitor(t, "modbus")
	expectInEachVisit := func(line, expected string) {
		t.Helper()
		expectInParallel(t, 4, expected, func(index int) string { return v.withSource(1 + index).runOnce(line) })
	}
	expectInEachVisit("echo content > /tmp/f; "+trigger, triggerReply)

	t.Log("relay attempts, register writes and sessions that never escalate erase no escalated visit")
	for index := 100; index < 100+2*slotCount; index++ {
		expectContains(t, runCommand(mail.newCommand("swaks", "--server", mail.Address.String(), "--local-interface", mail.withSource(index).source.String(),
			"--helo", "client.example.test", "--from", "a@example.test", "--to", "b@relay.example.test"), ""), "250 2.0.0 Ok: queued as")
		socket := modbus.withSource(index).dial(1)[0]
		modbus.exchangeFrame(socket, "000100000009011000010001025678")
		socket.Close()
		v.withSource(index).expectOnce("echo a > /tmp/a; cat /tmp/a", "a")
	}
	expectInEachVisit("cat /tmp/f", "content")

	t.Log("a source that takes all free slots erases none either, and yields to new visits")
	for range 2 * slotCount {
		c.newVisitor(t, "ssh").openClient().runLine(trigger)
	}
	for index := range 3 {
		v.withSource(200+index).openClient().expectLine(trigger, triggerReply)
	}
	expectInEachVisit("cat /tmp/f", "content")
}

func TestSilentConnectionsYieldToOtherSources(t *testing.T) {
	t.Parallel()
	const connectionLimit = 600
	c := startCluster(t, lab.Options{
		ProxyCount: 1, Sessions: config.Sessions{ConnectionLimit: connectionLimit},
		CheapCounts: map[string]int{"ssh": 3, "smtp": 3, "modbus": 3, "s7comm": 3},
	})
	v, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "modbus")
	mailSockets := c.newVisitor(t, "smtp").withSource(100).dial(connectionLimit)
	for _, socket := range mailSockets {
		expectContains(t, readAvailable(socket, clientTimeout), "220 ")
	}
	modbus.withSource(101).dial(connectionLimit)
	c.newVisitor(t, "s7comm").withSource(102).dial(connectionLimit)
	time.Sleep(time.Second) // the idle time after which a source with a third of the connections yields

	expectContains(t, modbus.runMbpoll(), "[1]: ")
	expectInParallel(t, 20, triggerReply, func(index int) string { return v.withSource(index).runOnce(trigger) })
	testenv.WaitUntil(t, "an SMTP client is sent Postfix's timeout reply", func() bool {
		for reply := range runInParallel(connectionLimit, func(index int) string { return readAvailable(mailSockets[index], time.Second) }) {
			if strings.HasPrefix(reply, "421 4.4.2 ") && strings.HasSuffix(reply, " Error: timeout exceeded\r\n") {
				return true
			}
		}
		return false
	})
}

// readAvailable returns an empty string after any error.
func readAvailable(socket net.Conn, timeout time.Duration) string {
	buffer := make([]byte, 512)
	_ = socket.SetReadDeadline(time.Now().Add(timeout))
	length, _ := socket.Read(buffer)
	return string(buffer[:length])
}
