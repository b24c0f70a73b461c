package full

import (
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/event"
)

func newServerBinding(protocolName, user string) protocol.Binding {
	binding := newBinding(protocolName, user)
	binding.VisitProtocol = "ssh"
	binding.Listeners = []protocol.Listener{{Port: 22, Protocol: "ssh"}, {Port: 25, Protocol: "smtp"}, {Port: 3306, Protocol: "mysql"}, {Port: 5432, Protocol: "postgres"}}
	return binding
}

func startServerMachine(t *testing.T, options Options) *Machine {
	requireHostRoot(t)
	t.Parallel()
	options.Protocols = []string{"ssh", "postgres", "mysql"}
	options.Adapters = map[string]protocol.Adapter{"ssh": adapters.New(nil)["ssh"], "postgres": driverAdapter{}, "mysql": driverAdapter{}}
	return startMachine(t, options)
}

func TestSlotStartsOnlyTheServersThatItsVisitUses(t *testing.T) {
	var reportedPaths sync.Map
	storePath := func(activity event.Activity) bool {
		if change, isChange := activity.(event.FileChange); isChange {
			reportedPaths.Store(change.Path, nil)
		}
		return true
	}
	machine := startServerMachine(t, Options{NewDestination: func(string) audit.Destination { return audit.Destination{Report: storePath} }})
	binding := newServerBinding("ssh", "root")
	binding.IsVaried, binding.Role = true, &persona.Role{Files: map[string]string{"/root/bait": "1"}, Database: "seeded", SQLSeed: "CREATE TABLE t AS SELECT 1"}
	slot := acquireSlot(t, machine, binding)
	expectServiceCount := func(expected int) {
		t.Helper()
		if count := len(slot.(*sandboxSlot).listServices()); count != expected {
			t.Fatalf("the slot has %d services, expected %d", count, expected)
		}
	}
	client := openShell(t, slot, binding)
	client.expectOutput("ps -eo comm | grep -c mariadbd; ss -Hltnp4 | grep -Ec 'master|mariadbd|postgres'", "1\n3\n")
	if account, err := slot.(*sandboxSlot).ReadAccount(t.Context(), newServerBinding("mysql", ""), protocol.AccountQuery{User: "root"}); err != nil || account.PasswordHash != "" {
		t.Fatalf("the account is %+v with the error %v, expected that of the persona", account, err)
	}
	client.expectOutput("ls -la /var/lib | grep -Ec ' (mysql|postgresql)$'; ls /var/lib/ >/dev/null", "2\n")
	expectServiceCount(1)
	client.expectOutput("cat /var/lib/postgresql/*/main/PG_VERSION", "15\n")
	expectServiceCount(2)
	client.expectOutput("mariadb --host=127.0.0.1 --skip-column-names --execute='SELECT * FROM seeded.t' | tee /tmp/f", "1\n")
	expectServiceCount(3)
	testenv.RequireNoError(t, slot.Close())
	for path := range reportedPaths.Range {
		if path != "/tmp/f" {
			t.Errorf("the recording has %s, which the visit has not written", path)
		}
	}
	if _, isReported := reportedPaths.Load("/tmp/f"); !isReported {
		t.Error("the recording lacks /tmp/f")
	}
}

func TestSavedSlotHasAllItsServices(t *testing.T) {
	machine := startServerMachine(t, Options{})
	postgres, mysql, shell := newServerBinding("postgres", "operator"), newServerBinding("mysql", "root"), newServerBinding("ssh", "root")
	slot := acquireSlot(t, machine, postgres)
	expectMatch(t, runQueries(t, slot, postgres, "CREATE UNLOGGED TABLE t AS SELECT 1")+runQueries(t, slot, mysql, "CREATE TABLE t SELECT 2"), "^$")
	client := openShell(t, slot, shell)
	client.expectOutput("echo 3 > /tmp/f", "")
	client.conn.Close()
	slot = saveAndRestore(t, machine, slot, postgres)
	slot = restoreSnapshot(t, machine, postgres, takeSnapshot(t, slot))
	expectMatch(t, runQueries(t, slot, postgres, "TABLE t")+runQueries(t, slot, mysql, "SELECT * FROM t"), "^12$")
	client = openShell(t, slot, shell)
	client.expectOutput("cat /tmp/f; pkill -KILL postgres; rm -r /var/lib/postgresql/*", "3\n")

	slot = restoreSnapshot(t, machine, postgres, convertSavedSlot(t, machine, slot, postgres))
	if _, err := slot.Open(t.Context(), postgres); err == nil {
		t.Error("a server without its files has started")
	}
	openShell(t, slot, shell).expectOutput("cat /tmp/f; mysql -Ne 'SELECT * FROM t' scratch", "3\n2\n")
}

func TestStateCheckIgnoresTheDatabasesOfOtherSessions(t *testing.T) {
	machine := startServerMachine(t, Options{})
	shell, postgres, mysql := newServerBinding("ssh", "root"), newServerBinding("postgres", "postgres"), newServerBinding("mysql", "root")
	slot := acquireSlot(t, machine, shell)
	client := openShell(t, slot, shell)
	client.flags = protocol.Emulated
	client.expectOutput("echo 1 > /tmp/f", "")
	client.expectDelta(describeNewFile("/tmp/f", "1\n")...)
	expectMatch(t, runQueries(t, slot, postgres, "CREATE TABLE t AS SELECT 1")+runQueries(t, slot, mysql, "CREATE TABLE t SELECT 2"), "^$")
	client.expectVerdict("")
	client.expectOutput("mkdir /var/lib/mysql2", "")
	client.expectVerdict(`"/var/lib/mysql2" was written, but not on the emulator`)
}

// The connection below AddServerState is a shell's, since a driverConn cannot be read.
func TestDatabaseSessionChecksTheDeltasOfAJointReplay(t *testing.T) {
	binding := newServerBinding("ssh", "root")
	slot := acquireSlot(t, startServerMachine(t, Options{}), binding)
	participant := openShell(t, slot, binding)
	conn, err := slot.Open(t.Context(), binding)
	testenv.RequireNoError(t, err)
	leader := &shellClient{t: t, conn: slot.(*sandboxSlot).sandbox.AddServerState(conn, binding, func(string) {})}
	defer leader.conn.Close()
	leader.readExchange()
	participant.expectOutput("echo 1 | tee /tmp/f > /tmp/g", "")
	leader.expectDelta(describeNewFile("/tmp/f", "1\n")...)
	leader.expectVerdict("")
	leader.expectDelta(describeNewFile("/tmp/g", "22\n")...)
	leader.expectVerdict(`"/tmp/g" has 2 bytes, expected 3`)
}

// The job waits for the FIFO /tmp/next between its inserts.
func TestSnapshotDoesNotRestartPostgreSQLUnderALocalClient(t *testing.T) {
	machine := startServerMachine(t, Options{})
	postgres, shell := newServerBinding("postgres", "postgres"), newServerBinding("ssh", "root")
	slot := acquireSlot(t, machine, postgres)
	expectMatch(t, runQueries(t, slot, postgres, "CREATE UNLOGGED TABLE t (v int)"), "^$")
	client := openShell(t, slot, shell)
	client.expectOutput("mkfifo /tmp/{next,done}; setsid sleep 600 &>/dev/null & echo $! >/tmp/pid", "")
	takeSnapshot(t, slot) // A program that is no client does not prevent it.
	client.expectOutput(`kill $(</tmp/pid); { psql -qU postgres -c 'INSERT INTO t VALUES (1)' -c '\! echo >/tmp/done; cat /tmp/next' -c 'INSERT INTO t VALUES (2)' scratch
		echo $? >/tmp/done; } &>/tmp/output & cat /tmp/done`, "\n")
	expectMatch(t, runQueries(t, restoreSnapshot(t, machine, postgres, takeSnapshot(t, slot)), postgres, "SELECT sum(v)::text FROM t"), "^1$")
	client.expectOutput(": >/tmp/next; cat /tmp/done /tmp/output", "0\n")
	client.conn.Close()
	testenv.WaitUntil(t, "the job has exited", func() bool { return !slot.(*sandboxSlot).hasForeignProgram(slot.(*sandboxSlot).listServers()) })
	expectMatch(t, runQueries(t, restoreSnapshot(t, machine, postgres, takeSnapshot(t, slot)), postgres, "SELECT sum(v)::text FROM t"), "^3$")
}

func TestDatabaseSlotStartsOpenSSH(t *testing.T) {
	machine := startServerMachine(t, Options{Real: true})
	postgres, shell := newServerBinding("postgres", "postgres"), newServerBinding("ssh", "root")
	slot := acquireSlot(t, machine, postgres)
	expectMatch(t, runQueries(t, slot, postgres, "COPY (SELECT 1) TO '/tmp/f'"), "^$")
	openShell(t, slot, shell).expectOutput("cat /tmp/f; pgrep -cf '[l]istener'; cat /proc/$PPID/comm", "1\n1\nsshd\n")
}
