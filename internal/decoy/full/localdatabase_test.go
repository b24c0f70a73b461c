package full

import (
	"fmt"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

// serverVisit is a slot with a shell and both databases, whose sessions use the product's adapters.
type serverVisit struct {
	t       *testing.T
	machine *Machine
	slot    decoy.Slot
	// binding is that of the slot's first session.
	binding protocol.Binding
}

var defaultUsers = map[string]string{"ssh": "root", postgres.Name: "postgres", mysql.Name: "root"}

func newPersonaBinding(protocolName, user string) protocol.Binding {
	binding := newServerBinding(protocolName, user)
	binding.Passwords = protocol.Passwords{postgres.Name: {"postgres": "first", "web": "it's"}, mysql.Name: {"root": "first", "web": "it's"}}
	binding.IsVaried, binding.Role = true, &persona.Role{Database: "seeded", SQLSeed: "CREATE TABLE t AS SELECT 1"}
	binding.Login.Database = "scratch"
	if protocolName == mysql.Name {
		binding.Login.Parameters = mysql.SessionOptions{ConnectionID: 500, Capabilities: mysql.CapabilityMultiStatements | mysql.CapabilityMultiResults}.ListParameters()
	}
	return binding
}

// startServerVisit takes its slot from the pool of protocolName.
func startServerVisit(t *testing.T, protocolName string) *serverVisit {
	requireHostRoot(t)
	t.Parallel()
	v := &serverVisit{t: t, binding: newPersonaBinding(protocolName, defaultUsers[protocolName])}
	v.machine = startMachine(t, Options{Protocols: []string{"ssh", postgres.Name, mysql.Name}, Adapters: adapters.New(nil)})
	v.slot = acquireSlot(t, v.machine, v.binding)
	return v
}

func (v *serverVisit) runCommand(command string) string {
	v.t.Helper()
	client := openShell(v.t, v.slot, newPersonaBinding("ssh", "root"))
	defer client.conn.Close()
	return client.runCommand(command)
}

func (v *serverVisit) expectOutput(command, pattern string) {
	v.t.Helper()
	expectMatch(v.t, v.runCommand(command), pattern)
}

// expectReply logs in as the proxy does after it has checked password.
func (v *serverVisit) expectReply(protocolName, password, query, expected string) {
	v.t.Helper()
	binding, adapter, newQuery := newPersonaBinding(protocolName, defaultUsers[protocolName]), adapters.New(nil)[protocolName], mysql.NewQuery
	if binding.Login.Password = password; protocolName == postgres.Name {
		newQuery = postgres.NewQuery
	}
	conn, err := v.slot.Open(v.t.Context(), binding)
	testenv.RequireNoError(v.t, err)
	defer conn.Close()
	sqltest.RunExchange(v.t, conn)
	sqltest.ExpectText(v.t, adapter, sqltest.RunExchange(v.t, conn, newQuery(query)), expected)
}

func (v *serverVisit) expectHashes(protocolName string, patterns map[string]string) {
	v.t.Helper()
	expectHashes(v.t, v.slot.(*sandboxSlot), newPersonaBinding(protocolName, ""), patterns)
}

func (v *serverVisit) moveSlot() {
	v.t.Helper()
	v.slot = restoreSnapshot(v.t, v.machine, v.binding, takeSnapshot(v.t, v.slot))
}

func TestLoginsAndSnapshotsNeedNoClientOfTheSlot(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectReply(postgres.Name, "first", "CREATE TABLE t AS SELECT 11; CREATE ROLE added LOGIN PASSWORD 'a'", "")
	v.expectReply(mysql.Name, "first", "CREATE TABLE t SELECT 22; CREATE USER added IDENTIFIED BY 'a'", "")
	v.expectOutput("rm /usr/lib/postgresql/*/bin/psql /usr/bin/{psql,mariadb,mysql}", "^$")
	v.moveSlot()
	v.expectHashes(postgres.Name, map[string]string{"postgres": "", "added": "SCRAM.*", "web": ""})
	v.expectHashes(mysql.Name, map[string]string{"root": "", "added": `\*\w{40}`, "web": ""})
	v.expectReply(postgres.Name, "first", "TABLE t", "11")
	v.expectReply(mysql.Name, "first", "SELECT * FROM t", "22")
}

func TestLoginsAndSnapshotsSurvivePasswordsOnTheSocket(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectOutput(`psql -qU postgres -c "ALTER ROLE postgres PASSWORD 'changed'" -c 'CREATE TABLE t AS SELECT 11' scratch
		sed -i 's/peer.*/scram-sha-256/' /var/lib/postgresql/15/main/pg_hba.conf; systemctl restart postgresql; psql -wU postgres`, "no password supplied")
	v.expectOutput(`mariadb -e "CREATE TABLE t SELECT 22; DROP USER mysql@localhost; ALTER USER root@localhost IDENTIFIED BY 'changed'" scratch; mariadb`, "Access denied")
	v.moveSlot()
	v.expectHashes(postgres.Name, map[string]string{"postgres": "SCRAM.*", "web": ""})
	v.expectHashes(mysql.Name, map[string]string{"root": "", "web": ""})
	v.expectReply(postgres.Name, "", "TABLE t", "11")
	v.expectReply(mysql.Name, "first", "SELECT * FROM t", "22")
	v.expectOutput("psql -wU postgres", "no password supplied")
}

func TestMemoryTableOutlivesTheAccountOfTheServersUser(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectReply(mysql.Name, "first", "CREATE TABLE t ENGINE = MEMORY SELECT 22; DROP USER mysql@localhost", "")
	v.moveSlot()
	v.expectReply(mysql.Name, "first", "SELECT * FROM t", "22")
}

func TestLocalClientsNeedThePersonasPasswords(t *testing.T) {
	const functions = `p() { PGPASSWORD=$2 psql -wAth localhost -U $1 -c 'SELECT 1' scratch &>/dev/null; printf $?; }
		m() { mariadb -h 127.0.0.1 -u$1 --password="$2" -e 'DO 0' &>/dev/null; printf $?; }; `
	for _, protocolName := range []string{"ssh", postgres.Name, mysql.Name} {
		t.Run(protocolName, func(t *testing.T) {
			v := startServerVisit(t, protocolName)
			v.expectOutput(functions+`p postgres wrong; p postgres ''; p postgres first; p web "it's"; p web first; p other first`, "^220022$")
			v.expectOutput(functions+`m root wrong; m root ''; m root first; m web "it's"; m web first; m other first`, "^110011$")
			v.expectOutput("cd /; runuser -u nobody -- psql -U postgres; runuser -u nobody -- mariadb -uroot", "(?s)Peer authentication failed.*Access denied")
			v.expectOutput("psql -AtU postgres -c 'SELECT 1'; su - postgres -c \"psql -Atc 'SELECT 2'\"; mariadb -Ne 'SELECT 3'", "^1\n2\n3\n$")

			// Each of the persona's passwords logs in over the network, and then also locally.
			for _, name := range []string{postgres.Name, mysql.Name} {
				v.expectHashes(name, map[string]string{defaultUsers[name]: "", "web": ""})
				v.expectReply(name, "second", "SELECT 11", "11")
			}
			v.moveSlot()
			v.expectOutput(functions+"p postgres second; m root second", "^00$")

			v.expectReply(postgres.Name, "first", "ALTER ROLE postgres PASSWORD 'changed'", "")
			v.expectReply(mysql.Name, "first", "SET PASSWORD FOR web = PASSWORD('changed'); SET PASSWORD = ''", "")
			v.moveSlot()
			v.expectOutput(functions+`p postgres first; p postgres changed; m web "it's"; m web changed`, "^2010$")
			v.expectHashes(mysql.Name, map[string]string{"root": "-", "web": `\*\w{40}`})
			v.expectReply(mysql.Name, "", "SELECT 11", "11")
		})
	}
}

func TestSystemctlControlsTheDatabases(t *testing.T) {
	const listStates = "; systemctl is-active postgresql postgresql@15-main mariadb mysql | xargs; ps -eo comm | grep -Ecx 'postgres|mariadbd'; ss -Hltn4 | grep -Ec ':(3306|5432) '"
	const stopped, running = "^inactive inactive inactive inactive\n0\n0\n$", "^active active active active\n7\n2\n$"
	v := startServerVisit(t, "ssh")
	v.expectOutput("systemctl list-units --no-legend | grep -Eo '(mariadb|postgresql)\\S* +loaded active \\w+' | xargs",
		"^mariadb.service loaded active running postgresql.service loaded active exited postgresql@15-main.service loaded active running\n$")
	v.expectOutput("true"+listStates, running)
	v.expectOutput("systemctl stop postgresql && service mysql stop"+listStates, stopped)
	v.slot = saveAndRestore(t, v.machine, v.slot, v.binding)
	v.moveSlot()
	v.expectOutput("true"+listStates, stopped)
	if _, err := v.slot.Open(t.Context(), newPersonaBinding(postgres.Name, "postgres")); err == nil {
		t.Error("a stopped server has accepted a session")
	}

	v.expectOutput("echo 'work_mem = 5MB' >>/var/lib/postgresql/15/main/postgresql.conf; systemctl start postgresql mariadb"+listStates, running)
	v.expectReply(postgres.Name, "first", "CREATE UNLOGGED TABLE t AS SELECT 11", "")
	v.expectReply(mysql.Name, "first", "CREATE TABLE t SELECT 22", "")
	v.expectOutput("systemctl status postgresql@15-main", `(?s)PostgreSQL Cluster 15-main\n.*; \d+(s|min) ago`)
	v.expectOutput("systemctl restart postgresql@15-main mariadb"+listStates, running)
	v.slot = saveAndRestore(t, v.machine, v.slot, v.binding)
	v.moveSlot()
	v.expectReply(postgres.Name, "first", "SELECT current_setting('work_mem'), * FROM t", "5MB 11")
	v.expectReply(mysql.Name, "first", "SELECT * FROM t", "22")

	v.expectOutput("pkill mariadbd; while pgrep mariadbd; do :; done >/dev/null; systemctl is-active mariadb", "^inactive\n$")
	v.expectOutput("echo wrong >>/var/lib/mysql/my.cnf; systemctl start mariadb; echo $?", "^1\nJob for mariadb.service failed")
}

func TestDiskUseOmitsTheStartOfADatabase(t *testing.T) {
	// A running server changes a few blocks, and its template has over 20,000 KiB.
	const readUsage, toleranceKiB = "df --output=used / | tail -n 1", 1000
	for _, protocolName := range []string{"ssh", postgres.Name, mysql.Name} {
		t.Run(protocolName, func(t *testing.T) {
			v := startServerVisit(t, protocolName)
			expectGrowth := func(initial string, expectedKiB int) {
				t.Helper()
				v.expectOutput(fmt.Sprintf("error=$(($(%s) - %s - %d)); echo $((${error#-} < %d)) $error", readUsage, initial, expectedKiB, toleranceKiB), "^1 ")
			}
			if protocolName != "ssh" {
				v.expectReply(protocolName, "first", "SELECT 11", "11")
			}
			initial := v.runCommand(readUsage)
			v.expectOutput("psql -AtU postgres -c 'TABLE t' seeded; mariadb -Ne 'SELECT * FROM t' seeded", "^1\n1\n$")
			expectGrowth(initial, 0)
			v.expectOutput("head -c 5000K /dev/urandom >/tmp/f", "^$")
			v.slot = saveAndRestore(t, v.machine, v.slot, v.binding)
			expectGrowth(initial, 5000)
			v.moveSlot()
			expectGrowth(initial, 5000)
		})
	}
}
