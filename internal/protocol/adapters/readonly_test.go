package adapters

import (
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/sqlwire"
)

func checkReadOnly(t *testing.T, protocolName string, expected bool, commands ...string) {
	t.Helper()
	for _, command := range commands {
		if GetDescriptor(protocolName).IsReadOnly(protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: command}) != expected {
			t.Errorf("IsReadOnly(%q, %q) is %t", protocolName, command, !expected)
		}
	}
}

func TestReadOnlyShellLines(t *testing.T) {
	checkReadOnly(t, "ssh", true, "cd /tmp; cat $f", "export PATH=/usr/local/sbin:/bin:$PATH; uname -a", "ps aux | sort -rn -k 3 | uniq -c",
		"for i in 1 2; do echo $i; done", "if [[ -f /tmp/f ]]; then", "else", "fi", "for i in 1 2; do", "done", "sleep 5 &", "cat <<< a",
		"df | awk 'NR>1 {print $2}'", "sed -n 1,2p /etc/passwd", "sed 's/^ *//'", "command -v wget", "date '+%Y-%m-%d %T'", "pgrep sshd")
	checkReadOnly(t, "ssh", false, "rm -f /tmp/f", "test -f a && mv a b", "kill 1", "for f in *; do rm $f; done", "done > /tmp/f", "then rm f",
		"sort -o f g", "sort $option f", "uniq a b", "sed -i s/a/b/ f", "sed s/a/b/ -i f", "sed 's/a/b/w f'", "awk '{print > \"f\"}'", "awk -f f",
		"PATH=/tmp:$PATH; id", "PATH=/bin:; id", "date -s 1", "hostname other", "cat f |", `echo "a`, "printf -v PATH /tmp")
}

func TestReadOnlyStatementsAndDeviceFunctions(t *testing.T) {
	checkReadOnly(t, "mysql", true, "SET NAMES utf8mb4", "SET @@autocommit = 0", "/* connector */SELECT @@version", "SET TIME ZONE 'UTC'; SHOW ALL")
	checkReadOnly(t, "mysql", false, "DROP TABLE IF EXISTS t", "SET GLOBAL a = 1", "SET @@global.a = 1", "SET PASSWORD = 'a'", "SET @a = f()",
		"SET STATEMENT a = 1 FOR DROP TABLE t", "/*! DROP TABLE t */", "RESET MASTER", "SELECT 1 INTO t")
	checkReadOnly(t, "modbus", true, "0300000001", "2b0e0100", "11")
	checkReadOnly(t, "modbus", false, "0600000001", "1600010000beef", "17", "080004")
	checkReadOnly(t, "s7comm", true, "e00000", "f00000", "0401", "0001120411440100", "0001120411470100")
	checkReadOnly(t, "s7comm", false, "0501", "29", "0001120411470200")
}

func TestRequestsWithoutTheirWholeCommandAreUnknown(t *testing.T) {
	fragment := protocol.Message{Kind: sqlwire.KindFirstFragment, Flags: protocol.Submit, Command: "SELECT 1"}
	for protocolName, inputs := range map[string][]protocol.Message{
		"postgres": {fragment, {Kind: postgres.KindFrame, Data: postgres.EncodeFrame(postgres.TypeFunctionCall)}},
		"mysql":    {fragment, {Kind: mysql.KindCommand, Flags: protocol.Submit, Data: mysql.EncodePacket(0, []byte{0x08})}},
	} {
		for _, input := range inputs {
			if GetDescriptor(protocolName).IsDeterministic(input) || GetDescriptor(protocolName).IsReadOnly(input) {
				t.Errorf("the %s input %+v counts as known", protocolName, input)
			}
		}
	}
}

func TestIndependentCommandsNeitherWriteNorSeeOtherProcesses(t *testing.T) {
	for command, expected := range map[string]bool{
		"uname -a": true, "grep -c ^processor /proc/cpuinfo": true, "free -m | grep Mem | awk '{print $2, $3}'": true, "ls -lh $(which ls)": true, "crontab -l": true,
		"echo a > f": false, "mktemp": false, "ps aux": false, "echo $$": false, "echo $PPID": false, "ls /proc": false, "cat /proc/*/comm": false,
		"cat /proc/self/stat": false, "cat /proc/loadavg": false, "sleep 1": false, "bash": false, "./payload": false,
	} {
		if actual := GetDescriptor("ssh").IsIndependent(protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: command}); actual != expected {
			t.Errorf("IsIndependent(%q) is %t", command, actual)
		}
	}
}
