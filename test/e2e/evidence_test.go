package e2e

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/jackc/pgx/v5"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

const nullQuery = "SELECT 1 AS id, 'a' AS x, NULL AS y UNION ALL SELECT 2, NULL, 'b'"

func TestEvidence(t *testing.T) {
	t.Parallel()
	a := &analysis{cluster: startCluster(t, lab.Options{
		CaptureCount: 3, ReturnTTL: time.Hour, CheapCounts: map[string]int{"ssh": 16, "smtp": 5, "postgres": 5, "mysql": 5, "modbus": 4, "s7comm": 3},
	})}
	t.Run("sessions", func(t *testing.T) {
		for name, check := range map[string]func(*testing.T){
			"unparsed bytes": a.checkUnparsedBytes, "egress": a.checkEgressEvents, "credentials": a.checkExactCredentials,
			"database results": a.checkDatabaseResults, "prepared statements": a.checkPreparedStatements, "mail": a.checkMailText,
			"industrial requests": a.checkIndustrialRequests, "long output": a.checkLongOutput, "cowrie fields": a.checkCowrieFields, "webhook": a.checkWebhook,
			"egress of overlapping connections": a.checkEgressOfOverlappingConnections,
			"egress before a silence":           a.checkEgressBeforeSilence,
			"mail attachment":                   a.checkMailAttachment,
			"egress of an escalating forward":   a.checkEgressOfEscalatingForward,
			"forwarded data":                    a.checkForwardedData,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				check(t)
			})
		}
	})
	t.Run("revocation", a.checkRevocation)
	t.Run("overview of an outage", a.checkOverviewOfOutage)
	t.Run("lost disks", a.checkLostDisks)
}

func (g *target) runEvidenceCase(name string, arguments ...string) {
	g.t.Helper()
	g.runClient("", "/usr/bin/python3", append([]string{"testdata/evidence_cases.py", name, g.Address.String()}, arguments...)...)
}

// waitForClosedSession returns the id of the target's newest closed session that filters select.
func (g *target) waitForClosedSession(filters ...string) (id string) {
	g.t.Helper()
	testenv.WaitUntil(g.t, fmt.Sprintf("a session with %q has closed", filters), func() bool {
		arguments := append([]string{"sessions", "list", "--json", "--state", "closed", "--target", g.Address.String()}, filters...)
		for _, session := range decodeLines[loggedSession](g.t, g.RunCLI(g.t, arguments...)) {
			id = session.ID
		}
		return id != ""
	})
	return id
}

var lineTime = regexp.MustCompile(`(?m)^[\d:.]+ `)

// readTranscript returns the transcript without its times.
func (g *target) readTranscript(id string) string {
	return lineTime.ReplaceAllString(string(g.RunCLI(g.t, "sessions", "show", id)), "")
}

func expectCount(t *testing.T, text, substring string, expected int) {
	t.Helper()
	if count := strings.Count(text, substring); count != expected {
		t.Errorf("%q occurs %d times, expected %d, in %.3000q", substring, count, expected, text)
	}
}

func (a *analysis) checkUnparsedBytes(t *testing.T) {
	const line, request = "unfinished evidence", "GET /unfinished evidence HTTP/1.1\r\nHost: example.test\r\n\r\n"
	sendRaw := func(data string) func(*target) {
		return func(g *target) { g.runEvidenceCase("send_raw", fmt.Sprint(g.Port), data) }
	}
	for name, sendBytes := range map[string]func(*target){
		"postgres": sendRaw(request), "mysql": sendRaw(request), "modbus": sendRaw(request), "s7comm": sendRaw(request),
		"ssh":                    sendRaw("SSH-2.0-client\r\n" + request),
		"smtp":                   sendRaw("NOOP\r\n" + line),
		"smtp in TLS":            func(g *target) { g.runEvidenceCase("send_in_smtp_tls", line) },
		"postgres in TLS":        func(g *target) { g.runEvidenceCase("send_in_postgres_tls", request) },
		"ssh without a terminal": func(g *target) { g.runEvidenceCase("send_to_shell", g.User, g.Password, "", line) },
		"ssh with a terminal":    func(g *target) { g.runEvidenceCase("send_to_shell", g.User, g.Password, "yes", line) },
	} {
		t.Run(name, func(t *testing.T) {
			g := a.takeTarget(t, strings.Fields(name)[0])
			sendBytes(g)
			id := g.waitForClosedSession()
			expectCount(t, g.readTranscript(id), line, 1)
			echoCount := strings.Count(name, "with a terminal")
			expectCount(t, string(g.RunCLI(t, "export", "pcapng", id)), line, 1+echoCount)
		})
	}
}

func (a *analysis) checkEgressEvents(t *testing.T) {
	const urlCount = 1200 // more than any burst in a slot
	g := a.takeTarget(t, "ssh")
	g.run(g.newSSHCommand("ssh", "target", fmt.Sprintf("for n in $(seq 40); do curl -s http://h$n.example.test/loop; done; curl -s http://files.example.test/range[1-%d]", urlCount)), nil)
	id := g.waitForClosedSession()
	testenv.WaitUntil(t, "the last request is logged", func() bool { return strings.Contains(g.readTranscript(id), fmt.Sprint("/range", urlCount)) })
	expectCount(t, g.readTranscript(id), "GET http://h", 40)
	expectCount(t, g.readTranscript(id), ": curl -s http://h", 40)
	expectCount(t, string(g.RunCLI(t, "egress")), "GET http://files.example.test/range", urlCount)
}

func (a *analysis) checkEgressOfEscalatingForward(t *testing.T) {
	g := a.takeTarget(t, "ssh")
	g.run(g.newSSHCommand("ssh", "-W", "mailhost:25", "target"), strings.NewReader("QUIT\r\n"))
	testenv.WaitUntil(t, "the query is logged", func() bool { return bytes.Contains(g.RunCLI(t, "egress", "--replays"), []byte("A mailhost")) })
	expectCount(t, string(g.RunCLI(t, "egress")), "A mailhost", 1)
}

func (a *analysis) checkEgressBeforeSilence(t *testing.T) {
	g := a.takeTarget(t, "ssh")
	g.run(g.newSSHCommand("ssh", "target", "curl -s http://once.example.test/; sleep 5"), nil)
	g.waitForClosedSession()
	expectCount(t, string(g.RunCLI(t, "egress")), "GET http://once.example.test/", 1)
}

func (a *analysis) checkEgressOfOverlappingConnections(t *testing.T) {
	g := a.takeTarget(t, "ssh")
	run := g.openExecSession()
	run("factor 91")
	id := g.expectSession("full", "committed").ID
	g.run(g.newSSHCommand("ssh", "target", "true"), nil)
	run("curl -s http://overlap.example.test/")
	testenv.WaitUntil(t, "the request is logged", func() bool { return bytes.Contains(g.RunCLI(t, "egress"), []byte("GET http://overlap.")) })
	expectCount(t, g.readTranscript(id), "GET http://overlap.", 1)
}

func (a *analysis) checkExactCredentials(t *testing.T) {
	const password, escapedPassword = "caf\xe9", `caf‹\xe9›`
	g := a.takeTarget(t, "ssh")
	for _, user := range []string{"a/b", "root:x"} {
		guess := *g
		guess.User, guess.Password = user, password
		_ = guess.newSSHCommand("ssh", "-oNumberOfPasswordPrompts=1", "target", "true").Run() // The login fails.
		expectContains(t, g.readTranscript(g.waitForClosedSession("--user", user, "--password", password)), "login rejected: "+user+" / "+escapedPassword)
	}
	g.waitForClosedSession("--password", escapedPassword)
	expectContains(t, string(g.RunCLI(t, "sessions", "top", "password")), escapedPassword)
	expectContains(t, string(g.RunCLI(t, "export", "cowrie", "--user", "a/b")), `"password":`+strconv.Quote(escapedPassword))

	user := password + strings.Repeat("x", 200)
	g = a.takeTarget(t, "postgres")
	_ = g.Command(lab.AttackerNamespace, "env", "PGPASSWORD=wrong", "psql", "-h", g.Address.String(), "-U", user, "-d", g.Database).Run()
	g.waitForClosedSession("--user", user)
	g = a.takeTarget(t, "mysql")
	_ = g.Command(lab.AttackerNamespace, "mariadb", "-h", g.Address.String(), "-u", user, "-pwrong").Run()
	g.waitForClosedSession("--user", user)
}

func (g *target) runStatements(statements string) {
	g.t.Helper()
	if g.Protocol == "postgres" {
		g.runClient(statements, "env", "PGPASSWORD="+g.Password, "psql", "-X", "-h", g.Address.String(), "-U", g.User, "-d", g.Database)
	} else {
		g.runClient(statements, "mariadb", "--force", "-h", g.Address.String(), "-u", g.User, "-p"+g.Password, g.Database)
	}
}

func (a *analysis) checkDatabaseResults(t *testing.T) {
	const table = "# id\tx\ty\n< 1\ta\t‹NULL›\n< 2\t‹NULL›\tb\n"
	for name, expected := range map[string][]string{
		"postgres": {table + "= SELECT 2\n", "= INSERT 0 2\n", "x ERROR 42P01: relation"},
		"mysql":    {table + "= rows in set: 2\n", "= OK, rows affected: 2\n", "x ERROR 1146 (42S02): Table"},
	} {
		g := a.takeTarget(t, name)
		g.runStatements("CREATE TABLE evidence (id int);\nINSERT INTO evidence VALUES (1), (2);\nSELECT * FROM absent;\n" + nullQuery + ";\n")
		transcript := g.readTranscript(g.waitForClosedSession())
		expectSubstrings(t, transcript, expected...)
		expectCount(t, transcript, "\n? ", 0)
	}
}

func (a *analysis) checkPreparedStatements(t *testing.T) {
	testenv.RequireRoot(t)
	dial := func(_ context.Context, _, address string) (net.Conn, error) {
		return a.Dial(netip.MustParseAddrPort(address))
	}
	expectExecutions := func(g *target) {
		transcript := g.readTranscript(g.waitForClosedSession())
		expectSubstrings(t, transcript, "+ parameters: 'it''s'\n", "# name\tn\n< it's\t-7\n", "+ parameters: 'second'\n# name\tn\n< second\t-7\n")
		expectCount(t, transcript, "\n? ", 0)
	}
	g := a.takeTarget(t, "postgres")
	settings, err := pgx.ParseConfig(fmt.Sprintf("host=%s user=%s password=%s dbname=%s sslmode=disable", g.Address, g.User, g.Password, g.Database))
	testenv.RequireNoError(t, err)
	settings.DialFunc = dial
	conn, err := pgx.ConnectConfig(t.Context(), settings)
	testenv.RequireNoError(t, err)
	for _, value := range []string{"it's", "second"} {
		testenv.RequireNoError(t, conn.QueryRow(t.Context(), "SELECT $1::text AS name, -7 AS n", value).Scan(new(string), new(int)))
	}
	testenv.RequireNoError(t, conn.Close(t.Context()))
	expectExecutions(g)

	g = a.takeTarget(t, "mysql")
	options := mysql.NewConfig()
	options.Net, options.Addr, options.User, options.Passwd, options.DialFunc = "tcp", netip.AddrPortFrom(g.Address, g.Port).String(), g.User, g.Password, dial
	connector, err := mysql.NewConnector(options)
	testenv.RequireNoError(t, err)
	database := sql.OpenDB(connector)
	for _, value := range []string{"it's", "second"} {
		testenv.RequireNoError(t, database.QueryRow("SELECT ? AS name, -7 AS n", value).Scan(new(string), new(int)))
	}
	testenv.RequireNoError(t, database.Close())
	expectExecutions(g)
}

func (a *analysis) checkMailText(t *testing.T) {
	g := a.takeTarget(t, "smtp")
	g.runEvidenceCase("send_mail", "Please pay the invoice.")
	id := g.waitForClosedSession()
	expectSubstrings(t, g.readTranscript(id), "+ Content-Transfer-Encoding: base64\n", "~ decoded subject: Überweisung\n", "~ Please pay the invoice.\n")
	events := string(g.RunCLI(t, "export", "cowrie", "--target", g.Address.String()))
	expectCount(t, events, "cowrie.command.input", 0)
	expectSubstrings(t, events, `"eventid":"decoysplice.request","input":"mail FROM:`)
	expectSubstrings(t, string(g.RunCLI(t, "export", "wire", id)), "ehlo client.example.test\r\nmail FROM:<a@example.test>")
}

func (a *analysis) checkIndustrialRequests(t *testing.T) {
	g := a.takeTarget(t, "modbus")
	g.runClient("", "mbpoll", "-1", "-o", "10", "-r", "2", g.Address.String(), "22", "33")
	expectSubstrings(t, g.readTranscript(g.waitForClosedSession()), "> unit 1: write registers, address 1, values 22 33 [10000100020400160021]\n", "< OK [1000010002]\n")
	_, err := os.Stat("testdata/node_modules/nodes7")
	testenv.Require(t, err == nil, "the test needs `npm ci` in test/e2e/testdata")
	g = a.takeTarget(t, "s7comm")
	g.runClient("", "node", "testdata/s7_client.js", g.Address.String(), fmt.Sprint(g.Port))
	expectSubstrings(t, g.readTranscript(g.waitForClosedSession()), "> setup communication [f0", "> write DB1 0.0 BYTE 2 = 0x04d2 [05", "< write OK [", "< read 0x04d27e57 [")
}

func (a *analysis) checkLongOutput(t *testing.T) {
	const lineCount = 500_000
	g := a.takeTarget(t, "ssh")
	g.run(g.newSSHCommand("ssh", "target", fmt.Sprintf("factor 91 >/dev/null; yes | head -n %d", lineCount)), nil)
	id := g.waitForClosedSession()
	expectCount(t, g.readTranscript(id), "< y\n", 1000)
	expectCount(t, g.readTranscript(id), fmt.Sprintf("! %d more bytes are not shown", 2*(lineCount-1000)), 1)
	expectCount(t, string(g.RunCLI(t, "sessions", "show", id, "--full")), "< y\n", lineCount)
}

func (a *analysis) checkCowrieFields(t *testing.T) {
	g, keyPath := a.takeTarget(t, "ssh"), filepath.Join(t.TempDir(), "key")
	g.run(exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", "", "-f", keyPath), nil)
	_ = g.newSSHCommand("ssh", "-oPubkeyAuthentication=yes", "-oIdentitiesOnly=yes", "-i", keyPath, "-W", "mail.example.test:2525", "target").Run() // Only its events matter.
	key := strings.TrimSpace(string(readFile(t, keyPath+".pub")))
	g.waitForClosedSession("--password", key)
	expectSubstrings(t, string(g.RunCLI(t, "sessions", "top", "password", "--target", g.Address.String())), key)
	events := map[any]map[string]any{}
	for _, fields := range decodeLines[map[string]any](t, g.RunCLI(t, "export", "cowrie", "--target", g.Address.String())) {
		events[fields["eventid"]] = fields
	}
	expectSubstrings(t, fmt.Sprint(events["cowrie.client.kex"]), "keyAlgs:[ssh-ed25519", "langCS:[]")
	expectSubstrings(t, fmt.Sprint(events["cowrie.login.failed"]), "fingerprint:", "key:"+key, "type:ssh-ed25519")
	expectSubstrings(t, fmt.Sprint(events["cowrie.direct-tcpip.request"]), "dst_ip:mail.example.test", "dst_port:2525")
}

// tryCLI returns the standard error of a command that fails, and otherwise "".
func (a *analysis) tryCLI(arguments ...string) string {
	_, err := exec.Command(a.Binary, append(arguments, "--dir", a.Directory)...).Output()
	if failure, ok := errors.AsType[*exec.ExitError](err); ok {
		return string(failure.Stderr)
	}
	return ""
}

func (a *analysis) checkLostDisks(t *testing.T) {
	const lossText = "batches have no copy left"
	const readWarnings = `import json, sys, zipfile; print(json.load(zipfile.ZipFile(sys.argv[1]).open("visit.json")).get("warnings"))`
	id, bundlePath := a.listSessionIDs(t, "--limit", "1")[0], filepath.Join(t.TempDir(), "visit.zip")
	expectBundleWarning := func(expected string) {
		a.tryCLI("export", "bundle", id, "--output", bundlePath)
		warnings, _ := exec.Command("/usr/bin/python3", "-c", readWarnings, bundlePath).CombinedOutput()
		expectContains(t, string(warnings), "of the visit may be missing: "+expected)
	}
	testenv.RequireNoError(t, errors.Join(a.EraseDisk("capture-1"), a.EraseDisk("capture-2"), a.Restart("capture-1"), a.Restart("capture-2")))
	testenv.WaitUntil(t, "health reports the loss", func() bool { return strings.Contains(a.tryCLI("health"), lossText) })
	for _, arguments := range []string{"export cowrie", "export stix", "export pcapng", "sessions list", "sessions top user", "egress", "sessions list --offline"} {
		if failure := a.tryCLI(strings.Fields(arguments)...); !strings.Contains(failure, lossText) {
			t.Errorf("%s reports %q, expected the loss", arguments, failure)
		}
	}
	expectBundleWarning("")
	a.RunCLI(t, "capture", "accept-loss")
	a.RunCLI(t, "health", "capture-1", "capture-2", "capture-3", "--wait", "1m")
	a.RunCLI(t, "export", "cowrie")
	expectBundleWarning("an operator has accepted a loss")
}
