package visits

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

// evalRules escalate on the one command that only the full host permits.
const evalRules = "{version: 1, escalate: {redis: [{pattern: '^EVAL .*redis', hold_timeout_ms: 60000}]}}"

func (v visitor) waitForCloses() {
	for _, name := range []string{"proxy-1", "proxy-2"} {
		v.waitForGauge(name, "sessions_active", 0)
	}
}

func startRedisWithoutReadOnly(t *testing.T) visitor { return startRedisVisit(t, "") }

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
	for index, socket := range []net.Conn{second, first, second, first} {
		expectEqual(t, runRequest(socket, "PING"), "+PONG")
		expectEqual(t, runRequest(socket, "RPUSH list a"), fmt.Sprint(":", index+1))
	}
	first.Close()
	second.Close()
	for range 3 {
		v.waitForCloses()
		expectEqual(t, v.runRedis("LLEN list"), ":4")
	}
}

func TestGenericVisitStaysWithItsWritesIfNoSlotReproducesThem(t *testing.T) {
	t.Parallel()
	v := startRedisWithoutReadOnly(t)
	first := v.dial(1)[0]
	fmt.Fprint(first, "EVAL \"return 1\" 0\r\n")
	reply, _ := bufio.NewReader(first).ReadString('\n') // It is empty after a close.
	expectContains(t, reply, "-NOPERM")                 // No full host reproduces that.
	expectEqual(t, v.runRedis("RPUSH list a"), ":1")
	first.Close()
	v.waitForCloses()
	expectEqual(t, v.runRedis("RPUSH list b"), ":2")
	v.waitForCloses()
	expectContains(t, v.runRedis(countList), "-NOPERM")
	for range 3 {
		expectEqual(t, v.runRedis("LLEN list"), ":2")
	}
}

// countList needs the full host.
const countList = `EVAL "return redis.call('llen', 'list')" 0`

func TestGenericVisitKeepsItsWritesWhileNoMachineIsFree(t *testing.T) {
	t.Parallel()
	v := startRedisWithoutReadOnly(t)
	for _, expected := range []string{":1", ":2"} {
		expectEqual(t, v.runRedis("RPUSH list a"), expected)
		v.waitForCloses()
	}
	holder := v.dial(1)[0]
	fmt.Fprint(holder, countList, "\r\n")
	reply, _ := bufio.NewReader(holder).ReadString('\n') // It is empty after a close.
	expectEqual(t, reply, ":2\r\n")

	t.Log("while that visit has the only full host, another one stays on the server with its writes")
	other := v.withSource(1)
	for index := range 3 {
		expectEqual(t, other.runRedis("RPUSH other a"), fmt.Sprint(":", index+1))
	}
	expectEqual(t, v.runRedis(countList), ":2")
}

func TestGenericVisitEscalatesAfterAShortage(t *testing.T) {
	t.Parallel()
	v := startRedisWithoutReadOnly(t)
	v.RunCLI(t, "drain", "redis-full")
	for _, expected := range []string{":1", ":2"} {
		expectEqual(t, v.runRedis("RPUSH list a"), expected)
		v.waitForCloses()
	}
	v.RunCLI(t, "drain", "redis-full", "--undo")
	expectEqual(t, v.runRedis(countList), ":2")
	expectEqual(t, v.runRedis("RPUSH list b"), ":3")
	expectEqual(t, v.runRedis(countList), ":3")
}

func TestGenericWritesReachASlotWhenTheVisitEscalates(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "redis-server")
	attachment, err := lab.LoadAttachment("../../examples/attach/redis.yaml")
	testenv.RequireNoError(t, err)
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"redis": 1}, Attachment: attachment, Rules: []byte(evalRules)})
	v := c.newVisitor(t, "redis")
	expectEqual(t, v.runRedis("RPUSH first a"), ":1")

	t.Log("scanners leave the only full host free")
	const groupCount, groupSize = 64, 64
	expectInParallel(t, groupCount, strings.Repeat("+OK", groupSize), func(groupIndex int) (replies string) {
		for index := range groupSize {
			replies += v.withSource(2 + groupIndex*groupSize + index).runRedis("SELECT 0")
		}
		return replies
	})
	late := v.withSource(1)
	expectEqual(t, late.runRedis("RPUSH late a"), ":1")
	v.waitForCloses()
	expectEqual(t, late.runRedis(`EVAL "return 10 * redis.call('llen', 'late') + redis.call('llen', 'first')" 0`), ":10")
	expectEqual(t, late.runRedis("RPUSH late b"), ":2")
	expectEqual(t, v.runRedis("LLEN first"), ":1")
}

func TestKeyThatAnEarlierConnectionSawExpireStaysAbsent(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "redis-server")
	attachment, err := lab.LoadAttachment("../../examples/attach/redis.yaml")
	testenv.RequireNoError(t, err)
	v := startCluster(t, lab.Options{CheapCounts: map[string]int{"redis": 1}, Attachment: attachment, Rules: []byte(evalRules)}).newVisitor(t, "redis")
	expectEqual(t, v.runRedis("SET lock value EX 3"), "+OK")
	time.Sleep(3*time.Second + 100*time.Millisecond) // Polling would make the replay last longer than the key.
	expectEqual(t, v.runRedis("GET lock"), "$-1")
	v.waitForCloses()
	expectContains(t, v.runRedis(countList), "-NOPERM")
	expectEqual(t, v.runRedis("GET lock"), "$-1")

	t.Log("reads that a replay repeats prevent no handoff")
	other := v.withSource(1)
	for _, request := range [][2]string{{"RPUSH list a", ":1"}, {"GET lock", "$-1"}, {"PING", "+PONG"}, {countList, ":1"}} {
		other.waitForCloses()
		expectEqual(t, other.runRedis(request[0]), request[1])
	}
}

// Overlapping connections log no reads, which is what remains of connectors-4.
func TestKnownIssueOfAnExpiryThatOnlyAnOverlappingConnectionSaw(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "redis-server")
	attachment, err := lab.LoadAttachment("../../examples/attach/redis.yaml")
	testenv.RequireNoError(t, err)
	v := startCluster(t, lab.Options{CheapCounts: map[string]int{"redis": 1}, Attachment: attachment, Rules: []byte(evalRules)}).newVisitor(t, "redis")
	v.RunCLI(t, "drain", "proxy-2", "--wait")
	v.RunCLI(t, "drain", "redis-full")
	expectEqual(t, v.runRedis("SET lock value EX 8"), "+OK")
	time.Sleep(8*time.Second + 100*time.Millisecond)
	reader := v.dial(1)[0]
	fmt.Fprint(reader, "PING\r\n")
	reply, _ := bufio.NewReader(reader).ReadString('\n') // It is empty after a close.
	expectEqual(t, reply, "+PONG\r\n")
	expectEqual(t, v.runRedis("GET lock"), "$-1")
	v.waitForGauge("proxy-1", "sessions_active", 1)
	reader.Close()
	v.waitForCloses()
	v.RunCLI(t, "drain", "redis-full", "--undo")
	expectEqual(t, v.runRedis(`EVAL "return redis.call('exists', 'lock')" 0`), ":1")
}

// startRedisVisit has a full host for one visit.
func startRedisVisit(t *testing.T, readOnly string) visitor {
	testenv.RequireProgram(t, "redis-server")
	attachment, err := lab.LoadAttachment("../../examples/attach/redis.yaml")
	testenv.RequireNoError(t, err)
	framing := attachment.Protocols["redis"]
	framing.ReadOnly = readOnly
	attachment.Protocols["redis"] = framing
	return startCluster(t, lab.Options{CheapCounts: map[string]int{"redis": 1}, Attachment: attachment, Rules: []byte(evalRules)}).newVisitor(t, "redis")
}

// sendAndHalfClose returns all that the server sends on a connection with one write.
func (v visitor) sendAndHalfClose(t *testing.T, data string) string {
	socket := v.dial(1)[0]
	defer socket.Close()
	fmt.Fprint(socket, data)
	testenv.RequireNoError(t, socket.(*net.TCPConn).CloseWrite())
	replies, err := io.ReadAll(socket)
	testenv.RequireNoError(t, err)
	return string(replies)
}

func TestHarmlessInputsDoNotPreventAVisitsHandoff(t *testing.T) {
	t.Parallel()
	v := startRedisVisit(t, "^(PING|INFO|PTTL)")

	t.Log("a read that names a written key is compared although its reply is volatile")
	other := v.withSource(1)
	expectEqual(t, other.runRedis("SET lock value EX 600"), "+OK")
	other.waitForCloses()
	other.runRedis("PTTL lock")
	other.waitForCloses()
	other.runRedis("PTTL lock")
	other.waitForCloses()
	expectContains(t, other.runRedis(countList), "-NOPERM")

	for _, data := range []string{"help", "RPUSH list a\r\nINFO server\r\n", "\x16\x03\x01\x02\x00\x01", "INFO\r\nQUIT\r\n", "INFO\r\n", "RPUSH list b\r\nRPUSH list c"} {
		v.sendAndHalfClose(t, data)
		v.waitForCloses()
	}
	const pingCount = 200
	for range pingCount {
		expectEqual(t, v.sendAndHalfClose(t, "PING\r\n"), "+PONG\r\n")
	}
	v.waitForCloses()
	expectEqual(t, v.runRedis(countList), ":2")
	t.Log("equal connections that only read are replayed once")
	expectEqual(t, v.runRedis(fmt.Sprintf(`EVAL "return tonumber(redis.call('info'):match('connections_received:([0-9]+)')) < %d" 0`, pingCount/2)), ":1")
}

func TestVisitIsRefusedAfterItsServerHasRestarted(t *testing.T) {
	t.Parallel()
	v := startRedisVisit(t, "^GET")
	reader := v.withSource(1)
	expectEqual(t, v.runRedis("SET key value"), "+OK")
	expectEqual(t, reader.runRedis("GET other"), "$-1")
	v.waitForCloses()
	expectEqual(t, v.runRedis("GET key"), "$5")
	countWarnings := func() (count int) {
		paths, _ := filepath.Glob(filepath.Join(v.Directory, "logs", "agent-*.log")) // The pattern is valid.
		for _, path := range paths {
			content, err := os.ReadFile(path)
			testenv.RequireNoError(t, err)
			count += strings.Count(string(content), "has closed its port")
		}
		return count
	}
	earlierCount := countWarnings()
	testenv.RequireNoError(t, v.Kill("redis-cheap"))
	testenv.WaitUntil(t, "the agent has noticed the closed port", func() bool { return countWarnings() > earlierCount })
	testenv.RequireNoError(t, v.Restart("redis-cheap"))
	testenv.WaitUntil(t, "a visit without writes is served again", func() bool { return reader.runRedis("GET other") == "$-1" })
	expectEqual(t, v.runRedis("GET key"), "")
	expectEqual(t, reader.runRedis("SET other value"), "+OK")
	expectEqual(t, reader.runRedis("GET other"), "$5")
}

// The cheap server reports its own user without EVAL, and the full one does not.
func TestHandoffVerifiesWhatAWriterReadBeforeItsWrite(t *testing.T) {
	t.Parallel()
	v := startRedisVisit(t, "^ACL")
	expectContains(t, v.sendAndHalfClose(t, "ACL LIST\r\nRPUSH list a\r\n"), "-eval")
	v.waitForCloses()
	expectContains(t, v.runRedis(countList), "-NOPERM")
}
