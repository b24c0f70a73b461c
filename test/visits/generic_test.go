package visits

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// runRedis returns the first line of the reply to an inline command on a connection of its own.
func (v visitor) runRedis(command string) string {
	socket := v.dial(1)[0]
	defer socket.Close()
	fmt.Fprint(socket, command, "\r\n")
	reply, _ := bufio.NewReader(socket).ReadString('\n') // It is empty after a close.
	return strings.TrimSpace(reply)
}

func startRedisWithoutReadOnly(t *testing.T) visitor {
	testenv.RequireProgram(t, "redis-server")
	attachment, err := lab.LoadAttachment("../../examples/attach/redis.yaml")
	testenv.RequireNoError(t, err)
	framing := attachment.Protocols["redis"]
	framing.ReadOnly = ""
	attachment.Protocols["redis"] = framing
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"redis": 1}, Attachment: attachment, Rules: []byte("{version: 1}")})
	return c.newVisitor(t, "redis")
}

func TestOverlappingGenericConnectionsWithoutReadOnlyStayOpen(t *testing.T) {
	t.Parallel()
	v := startRedisWithoutReadOnly(t)
	runRequest := func(socket net.Conn, request string) string {
		fmt.Fprint(socket, request, "\r\n")
		reply, _ := bufio.NewReader(socket).ReadString('\n') // It is empty after a close.
		return strings.TrimSpace(reply)
	}
	first := v.dial(1)[0]
	expectContains(t, runRequest(first, `EVAL "return 1" 0`), "-NOPERM") // No full host reproduces that.
	second := v.dial(1)[0]
	for _, socket := range []net.Conn{second, first, second, first} {
		expectEqual(t, runRequest(socket, "PING"), "+PONG")
	}
}

func TestGenericWritesAreSavedAfterAnOverlapHasEnded(t *testing.T) {
	t.Parallel()
	v := startRedisWithoutReadOnly(t)
	first := v.dial(1)[0]
	fmt.Fprint(first, "EVAL \"return 1\" 0\r\n")
	reply, _ := bufio.NewReader(first).ReadString('\n') // It is empty after a close.
	expectContains(t, reply, "-NOPERM")                 // No full host reproduces that.
	expectEqual(t, v.runRedis("PING"), "+PONG")
	first.Close()
	waitForCloses := func() {
		for _, name := range []string{"proxy-1", "proxy-2"} {
			v.waitForGauge(name, "sessions_active", 0)
		}
	}
	waitForCloses()
	expectEqual(t, v.runRedis("RPUSH list a"), ":1")
	waitForCloses()
	expectEqual(t, v.runRedis(`EVAL "return redis.call('llen', 'list')" 0`), ":1") // Only the full host permits EVAL.
}

func TestGenericWritesWithoutReadOnlyTakeOnlyAFreeMachine(t *testing.T) {
	t.Parallel()
	v := startRedisWithoutReadOnly(t)
	const read = `EVAL "return redis.call('llen', 'list')" 0` // Only the full host permits EVAL.
	expectEqual(t, v.runRedis("RPUSH list a"), ":1")
	expectEqual(t, v.runRedis(read), ":1")

	t.Log("without a free machine, a returning scanner is served and evicts no visit")
	scanner := v.withSource(1)
	for range 3 {
		expectContains(t, scanner.runRedis(read), "-NOPERM")
		for _, name := range []string{"proxy-1", "proxy-2"} {
			v.waitForGauge(name, "sessions_active", 0)
		}
	}
	expectEqual(t, v.runRedis(read), ":1")
}

func TestGenericWritesReachASlotWhenTheVisitReturns(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "redis-server")
	attachment, err := lab.LoadAttachment("../../examples/attach/redis.yaml")
	testenv.RequireNoError(t, err)
	c := startCluster(t, lab.Options{ProxyCount: 1, CheapCounts: map[string]int{"redis": 1}, Attachment: attachment, Rules: []byte("{version: 1}")})
	v := c.newVisitor(t, "redis")
	expectEqual(t, v.runRedis("RPUSH first a"), ":1")

	t.Log("scanners fill the proxy's 4,096 waiting copies, and leave the only full host free")
	const groupCount, groupSize = 64, 64
	expectInParallel(t, groupCount, strings.Repeat("+OK", groupSize), func(groupIndex int) (replies string) {
		for index := range groupSize {
			replies += v.withSource(2 + groupIndex*groupSize + index).runRedis("SELECT 0")
		}
		return replies
	})
	v.waitForGauge("proxy-1", "visit_copies_pending", 4096)
	late := v.withSource(1)
	expectEqual(t, late.runRedis("RPUSH late a"), ":1")
	v.waitForGauge("proxy-1", "sessions_active", 0)
	v.waitForGauge("proxy-1", "visit_copies_pending", 4096)

	for range 3 {
		expectEqual(t, v.withSource(5000).runRedis("PING"), "+PONG")
	}
	expectContains(t, v.withSource(5000).runRedis(`EVAL "return 1" 0`), "-NOPERM")

	// Only the full host permits EVAL.
	expectEqual(t, late.runRedis(`EVAL "return 10 * redis.call('llen', 'late') + redis.call('llen', 'first')" 0`), ":10")
	expectEqual(t, late.runRedis("RPUSH late b"), ":2")
}
