package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/generic"
)

// protocolCase drives a client that takes one request on each line of stdin.
type protocolCase struct {
	newCommand func(g *target) *exec.Cmd
	// setup and trigger print nothing. increment is that of countingClient, and depends on what setup has done.
	setup, increment, trigger string
	// visitIncrement counts in state that the visit's connections share, once one has sent visitSetup.
	visitSetup, visitIncrement string
}

func (g *target) newClientCommand(program string, arguments ...string) *exec.Cmd {
	return g.Command(lab.AttackerNamespace, append([]string{testenv.RequireProgram(g.t, program)}, arguments...)...)
}

// newShellCase requires that the name from mktemp and the PID stay valid.
func newShellCase(newCommand func(g *target) *exec.Cmd) protocolCase {
	return protocolCase{
		newCommand, "d=$(mktemp -d)", "echo >> $d/n; echo $(cat $d/n | wc -l) $d $$", "factor 91 > /dev/null",
		"", "echo >> /tmp/visit; cat /tmp/visit | wc -l",
	}
}

func newSQLCase(newCommand func(g *target) *exec.Cmd) protocolCase {
	return protocolCase{
		newCommand, "CREATE TEMPORARY TABLE t (id int, body text);", "INSERT INTO t VALUES (1, 'a'); SELECT count(*) FROM t;", "CREATE TABLE c AS SELECT 1 n;",
		"CREATE TABLE v (id int);", "INSERT INTO v VALUES (1); SELECT count(*) FROM v;",
	}
}

func newScriptCase(newCommand func(g *target) *exec.Cmd) protocolCase {
	return protocolCase{newCommand, "", "count", "escalate", "", "count"}
}

// protocolCases needs an entry for each descriptor but that of raw, whose sessions never move.
var protocolCases = map[string]protocolCase{
	"ssh": newShellCase(func(g *target) *exec.Cmd {
		return g.newSSHCommand("ssh", "-T", "-C", "-o", "RekeyLimit=256", "target", "bash")
	}),
	"telnet": newShellCase(func(g *target) *exec.Cmd {
		return g.newClientCommand("python3", "testdata/counter.py", "telnet", g.Address.String(), g.User, g.Password)
	}),
	"postgres": newSQLCase(func(g *target) *exec.Cmd {
		return g.newClientCommand("psql", "-XAtq", fmt.Sprintf("postgres://%s:%s@%s/%s?sslmode=require", g.User, g.Password, g.Address, g.Database))
	}),
	"mysql": newSQLCase(func(g *target) *exec.Cmd {
		return g.newClientCommand("mariadb", "--no-defaults", "-BNnC", "--ssl", "--skip-reconnect", "-h"+g.Address.String(), "-u"+g.User, "-p"+g.Password, g.Database)
	}),
	"smtp": newScriptCase(func(g *target) *exec.Cmd {
		return g.newClientCommand("python3", "testdata/counter.py", "smtp", g.Address6.String())
	}),
	"modbus": newScriptCase(func(g *target) *exec.Cmd {
		return g.newClientCommand("python3", "testdata/counter.py", "modbus", g.Address.String())
	}),
	"s7comm": newScriptCase(func(g *target) *exec.Cmd {
		return g.newClientCommand("node", "testdata/s7_counter.js", g.Address.String(), fmt.Sprint(g.Port))
	}),
}

func (g *target) startMovingClient(description protocolCase) *movingClient {
	client := &movingClient{countingClient: g.startPipedClient(description.newCommand(g)), trigger: description.trigger}
	client.increment = description.increment
	client.sendLine(description.setup)
	return client
}

// conformanceRules make a part of each increment risky. The S7 trigger is one value, so that an earlier write is replayed.
const conformanceRules = `{version: 1, hold_timeout_ms: 60000, vote_deadline_ms: 10000, giveaway: [cowrie],
  escalate: {ssh: [factor], postgres: [CREATE TABLE], mysql: [CREATE TABLE], smtp: [trigger], modbus: ['^10'], s7comm: ['^05.*7e57$']},
  risky: {ssh: ['wc -l'], postgres: ['count'], mysql: ['count'], smtp: ['(?i)^rcpt'], modbus: ['^03'], s7comm: ['^04']}}`

// clientCases concern one protocol each, and share the lab.
var clientCases = []struct {
	protocol, name string
	check          func(*target)
}{
	{"telnet", "stock client", checkStockTelnetClient},
	{"telnet", "pipelining bots", checkPipeliningBots},
	{"telnet", "100 concurrent handoffs", checkConcurrentTelnetHandoffs},
	{"telnet", "beside a port scan", checkPortScan},
	{"modbus", "mbpoll on an emulator", checkCheapMbpoll},
	{"modbus", "mbpoll in a handoff", checkEscalatingMbpoll},
	{"modbus", "pipelined", checkPipelinedModbus},
	{"s7comm", "nodeS7", checkNodeS7},
}

// conformanceConnectionLimit has room for the concurrent Telnet sessions, and not for a port scan.
const conformanceConnectionLimit = 160

func TestEveryProtocolConforms(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	_, err := os.Stat("testdata/node_modules/nodes7")
	testenv.Require(t, err == nil, "the test needs nodeS7")
	names := slices.DeleteFunc(adapters.ListNames(), func(name string) bool { return name == generic.RawName })
	counts := map[string]int{}
	for _, name := range names {
		if counts[name] = 3; protocolCases[name].newCommand == nil {
			t.Fatalf("protocolCases has no entry for %q", name)
		}
	}
	for _, next := range clientCases {
		counts[next.protocol]++
	}
	c := startCluster(t, lab.Options{
		CheapCounts: counts, Rules: []byte(conformanceRules), ReturnTTL: time.Hour, ProxyCount: 2,
		AllPorts: true, Sessions: config.Sessions{ConnectionLimit: conformanceConnectionLimit},
	})

	c.RunCLI(t, "drain", "proxy-2", "--wait")
	var clients []*movingClient
	for _, name := range names {
		clients = append(clients, c.takeTarget(t, name).startMovingClient(protocolCases[name]))
	}
	incrementAround(clients, "a vote", func() {})
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	for _, client := range clients {
		testenv.WaitUntil(t, "the "+client.Protocol+" session has a vote on the cheap tier", func() bool {
			var session loggedSession
			_ = json.Unmarshal(c.RunCLI(t, "sessions", "list", "--json", "--protocol", client.Protocol), &session) // It may not be listed yet.
			return session.Tier == "cheap" && strings.Contains(string(c.RunCLI(t, "sessions", "show", session.ID)), " * vote")
		})
	}

	killOwner := func(owner string) {
		testenv.WaitUntil(t, "all sessions have a checkpoint", func() bool { return c.readGauge(t, owner, "sessions_checkpointed") == len(clients) })
		testenv.RequireNoError(t, c.Kill(owner))
		incrementAround(clients, "the loss of "+owner, func() {})
		testenv.RequireNoError(t, c.Restart(owner))
		c.RunCLI(t, "health", "--wait", "1m")
	}
	killOwner("proxy-1")
	incrementAround(clients, "a handoff", func() { escalateClients(clients) })
	killOwner("proxy-2")
	c.expectWholeSessions(t, len(clients), len(clients))

	for _, name := range names {
		t.Run("visit/"+name, func(t *testing.T) { checkVisitIsShared(c.takeTarget(t, name)) })
	}
	for _, next := range clientCases {
		t.Run(next.protocol+"/"+next.name, func(t *testing.T) { next.check(c.takeTarget(t, next.protocol)) })
	}
}

// checkVisitIsShared counts on two connections in turn.
func checkVisitIsShared(g *target) {
	description := protocolCases[g.Protocol]
	isShared := g.Protocol != "smtp" // An envelope belongs to its connection.
	clients := []*countingClient{g.startPipedClient(description.newCommand(g)), g.startPipedClient(description.newCommand(g))}
	clients[0].sendLine(description.visitSetup)
	for index := range 4 {
		client, expected := clients[index%2], index/2+1
		if isShared {
			expected = index + 1
		}
		client.sendLine(description.visitIncrement)
		line, err := client.stdout.ReadString('\n')
		if count, _, _ := strings.Cut(strings.TrimSpace(line), " "); count != fmt.Sprint(expected) {
			g.t.Fatalf("increment %d printed %q (error: %v), expected %d", index, line, err, expected)
		}
	}
}
