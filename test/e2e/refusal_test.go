package e2e

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// The lab never hands off on unsupported input, which is the outcome of any failed handoff.
func TestUnsupportedInputFailsForLackOfResources(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": 3, "postgres": 3, "mysql": 3, "smtp": 3},
		Rules:       []byte("version: 1\nescalate_unsupported: false\nhold_timeout_ms: 60000\nescalate: {ssh: [chmod]}\n"),
	})
	for protocol, check := range map[string]func(*target){"ssh": checkShellRefusals, "postgres": checkPostgresRefusals, "mysql": checkMySQLRefusals, "smtp": checkSMTPRefusals} {
		t.Run(protocol, func(t *testing.T) { check(c.takeTarget(t, protocol)) })
	}
	t.Run("derived random data blocks a handoff", func(t *testing.T) { checkDerivedRandomData(c.takeTarget(t, "ssh")) })
}

// expectOutput runs command, and matches pattern against its output followed by its exit status.
func (g *target) expectOutput(command *exec.Cmd, stdin, pattern string) {
	g.t.Helper()
	var output bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &output, &output
	g.startCommand(command)
	_ = command.Wait() // the exit status is checked below
	fmt.Fprintf(&output, "status %d", command.ProcessState.ExitCode())
	if !regexp.MustCompile(pattern).Match(output.Bytes()) {
		g.t.Errorf("%s printed %.500q, expected a match of %s", command, &output, pattern)
	}
}

func checkDerivedRandomData(g *target) {
	run := g.openExecSession()
	digest := run("echo $((RANDOM*32768+RANDOM)) | cat > /tmp/key; sha256sum /tmp/key")
	run("chmod +x /tmp/key")
	g.expectSession("cheap", "aborted")
	expectEqual(g.t, run("sha256sum /tmp/key"), digest)
}

func checkShellRefusals(g *target) {
	master := g.openMaster()
	for _, command := range []string{"touch /tmp/f; ln -s /tmp/f /tmp/g", "tar cf /tmp/t /etc/issue", "head -c 300000 /dev/zero", "factor 91"} {
		g.expectOutput(g.newSSHCommand("ssh", master, "target", command), "", `^(bash: fork: .*Resource temporarily unavailable\n)+status 254$`)
	}
	expectEqual(g.t, g.shareMaster(master)("ls /tmp"), "")
	download := "get /usr/bin/tar " + filepath.Join(g.t.TempDir(), "copy") + "\n"
	g.expectOutput(g.newSSHCommand("sftp", master, "-b", "-", "target"), download, `: Failure\s+status 1$`)
}

func checkPostgresRefusals(g *target) {
	const script = `CREATE TABLE kept (id int); CREATE TEMPORARY TABLE t (id int);
		BEGIN \; INSERT INTO t VALUES (1) \; COMMIT \; SET work_mem = '1MB'; SELECT count(*) FROM t;`
	url := fmt.Sprintf("postgres://%s:%s@%s/%s", g.User, g.Password, g.Address, g.Database)
	program := testenv.RequireProgram(g.t, "psql")
	g.expectOutput(g.Command(lab.AttackerNamespace, program, "-XAt", url), script, `^ERROR:  out of memory\nCREATE TABLE\nERROR:  out of memory\n0\nstatus 0$`)
	g.expectOutput(g.Command(lab.AttackerNamespace, program, "-XAt", url+"?options=-cwork_mem%3D1MB"), "", `too many clients already\s+(.*\s+)?status 2$`)
}

func checkMySQLRefusals(g *target) {
	const script = "CREATE TABLE kept (id int);\nDELIMITER //\nSET @v = 'a'; GRANT ALL ON *.* TO root //\nSELECT @v //\n"
	command := g.Command(lab.AttackerNamespace, testenv.RequireProgram(g.t, "mariadb"), "--no-defaults", "-BNnf", "--skip-print-query-on-error",
		"-h"+g.Address.String(), "-u"+g.User, "-p"+g.Password, g.Database)
	g.expectOutput(command, script, `^(ERROR 1041 .*\n){2}NULL\nstatus \d$`)
}

func checkSMTPRefusals(g *target) {
	const script = `import smtplib, sys
client = smtplib.SMTP(sys.argv[1], local_hostname="a")
for line in "EHLO a", "MAIL FROM:<a@example.test>", 'RCPT TO:<"a b"@example.test>', "DATA":
    print(client.docmd(line)[0])`
	g.expectOutput(g.Command(lab.AttackerNamespace, "/usr/bin/python3", "-", g.Address.String()), script, `^250\n250\n452\n554\nstatus 0$`)
}
