package adapters

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func checkCommands(t *testing.T, protocolName string, expected bool, commands ...string) {
	t.Helper()
	for _, command := range commands {
		if GetDescriptor(protocolName).IsDeterministic(protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: command}) != expected {
			t.Errorf("IsDeterministic(%q, %q) is %t", protocolName, command, !expected)
		}
	}
}

func TestShellLines(t *testing.T) {
	checkCommands(t, "ssh", true, "", "bash", "date; uptime 2>/dev/null", "free -m | grep Mem | awk '{print $2, $3}'",
		"echo a >> /tmp/f && chmod +x /tmp/f", "cat /proc/uptime 2>&1", "name=$(cat /proc/sys/kernel/random/uuid); mkdir /tmp/$name",
		"scp -t /tmp/f", "export A=$((6*7)); cd /tmp", "/bin/ls -l /usr/bin", "echo $RANDOM")
	checkCommands(t, "ssh", false, "(sleep 5; echo built > /tmp/r) &", "date > /tmp/d", "date | tee /tmp/d", "A=$RANDOM", "A=$((RANDOM+1))",
		"mkdir /tmp/$(date +%s)", "echo $$ > /tmp/p", "head -c 8 /dev/urandom > /tmp/k", "cp /pr''oc/uptime /tmp/u", "cp /p*/uptime /tmp/u",
		"cd /proc", "./payload", "sh /tmp/f", "cat /tmp/f | sh", "bash < /tmp/f", "curl http://192.0.2.1/", "$A", "if true; then", "f() { :; }",
		`awk 'BEGIN {system("id")}'`, "echo id >> ~/.bashrc", "PATH=/tmp", "cp /tmp/f /usr/bin/cat", ": $((A=SECONDS))", ": ${A:=$RANDOM}", "date > 1")
}

func TestSQLStatements(t *testing.T) {
	checkCommands(t, "postgres", true, "", "SELECT now(), version()", "BEGIN; CREATE TEMPORARY TABLE t (id int, body text); COMMIT;",
		"INSERT INTO t (id, body) VALUES ($1, 'a; f(x)')", "UPDATE t SET body = upper(body) WHERE id IN (1, 2)", "SET @v = 's'")
	checkCommands(t, "mysql", false, "INSERT INTO t VALUES (now())", "INSERT INTO t VALUES ('now')", "CREATE TABLE t (a timestamp)",
		"SET @v = uuid()", "SELECT @v := rand()", "SELECT random() INTO t", "SELECT f()", `SELECT "f"()`, "SELECT 1; CALL p",
		"CREATE EVENT e ON SCHEDULE EVERY 1 SECOND DO DELETE FROM t", "COPY t FROM PROGRAM 'date'", "/*!50000 CALL p */", "EXECUTE s")
}

func TestInterruptsAndUnknownProtocols(t *testing.T) {
	for _, input := range []protocol.Message{{Kind: shell.KindSignal}, {Kind: shell.KindData, Flags: protocol.Interactive, Data: []byte{3}}} {
		if GetDescriptor("ssh").IsDeterministic(input) {
			t.Errorf("%+v counts as deterministic", input)
		}
	}
	checkCommands(t, "enip", false, "id")
}

func TestHiddenVolatileValues(t *testing.T) {
	checkCommands(t, "ssh", false, "printf '%(%s)T' -1 > /tmp/f", `printf "$format" -1 > /tmp/f`, "mktemp --suffix=.sh | tee /tmp/f", "ln -s $A$B /tmp/p",
		"cp $A$B/uptime /tmp/u", "cat < $A > /tmp/u", `cp $'/pro\x63/uptime' /tmp/u`, "cd /pro?", "sleep 4; echo a > /tmp/f; sleep 100", "cd $A", "cat {/dev/null,/proc/uptime} > /tmp/u")
	checkCommands(t, "mysql", false, "CREATE TABLE t (a int) WITH SYSTEM VERSIONING")
	checkCommands(t, "s7comm", false, "0001120411470200")
	checkCommands(t, "s7comm", true, "0001120411470100", "0501")
}

func TestJobDurations(t *testing.T) {
	for command, expected := range map[string]time.Duration{"sleep 1 &": time.Second, "sleep 1& sleep 2.5 >/dev/null 2>&1 & id": 2500 * time.Millisecond, "sleep 1 && id": 0} {
		if actual := GetDescriptor("ssh").GetJobDuration(protocol.Message{Command: command}); actual != expected {
			t.Errorf("GetJobDuration(%q) is %s, expected %s", command, actual, expected)
		}
	}
}

func TestNamedPaths(t *testing.T) {
	for command, expected := range map[string]string{"echo $a >> f 2>&1": "f", "cp -r a 'b' 2>/dev/null": "a b", "rm $a *.c": "/ /", "sftp chmod 644 /f": "/f", "sftp rename a b": "a b"} {
		input := protocol.Message{Command: command}
		if strings.HasPrefix(command, "sftp") {
			input.Kind = shell.KindSFTP
		}
		if actual := strings.Join(GetDescriptor("ssh").ListPaths(input), " "); actual != expected {
			t.Errorf("ListPaths(%q) is %q, expected %q", command, actual, expected)
		}
	}
}
