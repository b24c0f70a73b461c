package full

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

// databaseVisit is a slot whose sessions use the product's adapter.
type databaseVisit struct {
	t       *testing.T
	slot    *sandboxSlot
	adapter protocol.Adapter
	binding protocol.Binding
	// newQuery is that of the adapter's package.
	newQuery func(string) protocol.Message
	lastID   atomic.Uint64
}

func startDatabaseVisit(t *testing.T, protocolName string) *databaseVisit {
	v := &databaseVisit{t: t, adapter: adapters.New(nil)[protocolName], binding: newBinding(protocolName, "root"), newQuery: mysql.NewQuery}
	if protocolName == postgres.Name {
		v.binding.Login, v.newQuery = protocol.Login{User: "postgres", Database: "scratch"}, postgres.NewQuery
	}
	v.lastID.Store(50000)
	v.slot = acquireSlot(t, startMachine(t, Options{Protocols: []string{protocolName}, Adapters: adapters.New(nil)}), v.binding).(*sandboxSlot)
	return v
}

// connectAs returns a session, its public connection id and its greeting.
func (v *databaseVisit) connectAs(user string) (protocol.Conn, uint64, []protocol.Message) {
	binding, id := v.binding, v.lastID.Add(1)
	binding.Login.User, binding.Source = user, netip.AddrPortFrom(binding.Source.Addr(), uint16(id))
	if binding.Protocol == mysql.Name {
		binding.Login.Parameters = mysql.SessionOptions{ConnectionID: id, Capabilities: mysql.CapabilityMultiStatements | mysql.CapabilityMultiResults}.ListParameters()
	}
	conn := sqltest.OpenSession(v.t, func(binding protocol.Binding) (protocol.Conn, error) { return v.slot.Open(v.t.Context(), binding) }, binding)
	return conn, id, sqltest.RunExchange(v.t, conn)
}

func (v *databaseVisit) expectReply(conn protocol.Conn, query, expected string) {
	v.t.Helper()
	sqltest.ExpectText(v.t, v.adapter, sqltest.RunExchange(v.t, conn, v.newQuery(query)), expected)
}

// expectHashes takes a pattern for the stored hash of each user.
func expectHashes(t *testing.T, slot *sandboxSlot, binding protocol.Binding, patterns map[string]string) {
	t.Helper()
	for user, pattern := range patterns {
		account, err := slot.ReadAccount(t.Context(), binding, protocol.AccountQuery{User: user})
		testenv.RequireNoError(t, err)
		expectMatch(t, user+":"+account.PasswordHash, "^[^:]*:"+pattern+"$")
	}
}

func TestServersOwnResetIsNoFailure(t *testing.T) {
	v := startDatabaseVisit(t, mysql.Name)
	idle, _, _ := v.connectAs("root")
	other, _, _ := v.connectAs("root")
	v.expectReply(idle, "SET wait_timeout = 1", "")
	if _, err := idle.Read(); !errors.Is(err, io.EOF) {
		t.Errorf("after wait_timeout, Read returned %v, expected io.EOF", err)
	}
	testenv.RequireNoError(t, v.slot.Close())
	if _, err := other.Read(); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("after the end of the sandbox, Read returned %v, expected a failure", err)
	}
}

func TestConcurrentMySQLSessionsGetTheirPublicIDs(t *testing.T) {
	v := startDatabaseVisit(t, mysql.Name)
	var logins sync.WaitGroup
	for range 24 {
		logins.Go(func() {
			expectHashes(t, v.slot, v.binding, map[string]string{"root": ""})
			conn, id, _ := v.connectAs("root")
			v.expectReply(conn, "SELECT connection_id() + 1000000", fmt.Sprint(id+1000000))
		})
	}
	logins.Wait()
}

func TestCancelAffectsOnlyEarlierStatements(t *testing.T) {
	cancel := protocol.Message{Kind: sqlwire.KindCancel, Flags: protocol.OutOfBand}
	for protocolName, format := range map[string]string{postgres.Name: "SELECT 'done' FROM pg_sleep(%v)", mysql.Name: "SELECT 'done' FROM mysql.user WHERE sleep(%v) = 0 LIMIT 1"} {
		v := startDatabaseVisit(t, protocolName)
		conn, _, _ := v.connectAs(v.binding.Login.User)
		for range 5 {
			sqltest.ExpectText(t, v.adapter, sqltest.RunExchange(t, conn, cancel, v.newQuery(fmt.Sprintf(format, 0.05))), "done")
		}
	}
}

func TestKilledMySQLSessionRunsNoLaterStatement(t *testing.T) {
	v := startDatabaseVisit(t, mysql.Name)
	conn, _, _ := v.connectAs("root")
	v.expectReply(conn, "SET PASSWORD = PASSWORD('changed')", "")
	if reply := sqltest.RunExchange(t, conn, protocol.Message{Kind: mysql.KindKill, Flags: protocol.OutOfBand}, v.newQuery("SELECT 1")); len(reply) > 0 {
		t.Errorf("the killed session answered %q", sqltest.GetText(v.adapter, reply))
	}
}

func TestMySQLAccountsAreThoseOfTheVisit(t *testing.T) {
	v := startDatabaseVisit(t, mysql.Name)
	v.connectAs("web")
	v.connectAs("removed")
	conn, _, _ := v.connectAs("root")
	v.expectReply(conn, "GRANT SELECT ON *.* TO root@'%'", "")
	expectHashes(t, v.slot, v.binding, map[string]string{"root": "", "web": "", "unused": ""})
	v.expectReply(conn, `CREATE USER guest@'%'; CREATE USER locked@'%' ACCOUNT LOCK; CREATE USER subnet@'198.51.100.0/255.255.255.0' IDENTIFIED BY 'a';
		DROP USER removed@'%'; ALTER USER root@'%' IDENTIFIED BY ''; DROP USER mysql@localhost`, "")
	expectHashes(t, v.slot, v.binding, map[string]string{"root": "-", "guest": "-", "subnet": `\*\w{40}`, "removed": "!", "web": ""})
	guest, _, _ := v.connectAs("guest")
	v.expectReply(guest, "SHOW GRANTS", "GRANT USAGE ON *.* TO `guest`@`%`")
	if _, _, greeting := v.connectAs("locked"); !strings.Contains(sqltest.GetText(v.adapter, greeting), "this account is locked") {
		t.Errorf("the greeting of a locked account is %q", sqltest.GetText(v.adapter, greeting))
	}
	v.expectReply(conn, "DROP USER root@localhost; SET PASSWORD = PASSWORD('a')", "")
	expectHashes(t, v.slot, v.binding, map[string]string{"root": "!"})
}

func TestMySQLAccountsOutliveTheirTable(t *testing.T) {
	v := startDatabaseVisit(t, mysql.Name)
	conn, _, _ := v.connectAs("root")
	v.expectReply(conn, "CREATE USER added@'%' IDENTIFIED BY 'a'; SET GLOBAL sql_select_limit = 0, sql_mode = 'ORACLE,NO_BACKSLASH_ESCAPES,EMPTY_STRING_IS_NULL'", "")
	expected := map[string]string{"root": "", "added": `\*\w{40}`, "un'used": ""}
	expectHashes(t, v.slot, v.binding, expected)
	v.expectReply(conn, "DROP DATABASE mysql", "")
	expectHashes(t, v.slot, v.binding, expected)
}

func TestPostgresRolesAreThoseOfTheVisit(t *testing.T) {
	v := startDatabaseVisit(t, postgres.Name)
	v.connectAs("web")
	conn, _, _ := v.connectAs("postgres")
	v.expectReply(conn, `CREATE ROLE app; ALTER ROLE ALL SET role = app; ALTER ROLE ALL SET statement_timeout = 1;
		ALTER ROLE postgres SET default_transaction_read_only = on`, "")
	v.connectAs("later")
	expectHashes(t, v.slot, v.binding, map[string]string{"postgres": "", "web": "", "unused": ""})
	v.expectReply(conn, "ALTER ROLE ALL RESET ALL; CREATE ROLE added LOGIN SUPERUSER PASSWORD 'a'; ALTER ROLE postgres PASSWORD NULL", "")
	v.expectReply(conn, "DROP DATABASE postgres", "")
	expectHashes(t, v.slot, v.binding, map[string]string{"postgres": "!", "added": "SCRAM.*", "web": ""})
	v.expectReply(conn, "ALTER ROLE postgres NOLOGIN", "")
	expectHashes(t, v.slot, v.binding, map[string]string{"added": "SCRAM.*"})
	added, _, _ := v.connectAs("added")
	v.expectReply(added, "SELECT current_user", "added")
}

func TestRemovedShellAccountsAreLocked(t *testing.T) {
	binding := newBinding("ssh", "root")
	slot := acquireSlot(t, startMachine(t, Options{}), binding).(*sandboxSlot)
	openShell(t, slot, newBinding("ssh", "admin"))
	expectHashes(t, slot, binding, map[string]string{"root": "", "admin": "", "unused": ""})
	openShell(t, slot, binding).expectOutput("userdel admin; usermod -p '*' root", "")
	expectHashes(t, slot, binding, map[string]string{"root": `\*`, "admin": "!", "unused": ""})
}
