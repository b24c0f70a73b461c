package visits

import (
	"fmt"
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// irreproducibleLine gives a different reply on every full machine, through startCluster's injection.
const irreproducibleLine = "echo irreproducible-$((6*7))"

// runChecks runs each check in parallel on its own address of one lab.
func runChecks(t *testing.T, options lab.Options, checks map[string]map[string]func(visitor)) {
	options.CheapCounts = map[string]int{}
	for protocol := range checks {
		testenv.Require(t, slices.Contains(lab.ListAvailableProtocols(), protocol), "the test needs a server for "+protocol)
		options.CheapCounts[protocol] = max(len(checks[protocol]), 3)
	}
	c := startCluster(t, options)
	for protocol := range checks {
		for name, check := range checks[protocol] {
			t.Run(protocol+"/"+name, func(t *testing.T) {
				t.Parallel()
				check(c.newVisitor(t, protocol))
			})
		}
	}
}

func TestVisitSeesOneMachine(t *testing.T) {
	t.Parallel()
	sqlChecks := map[string]func(visitor){
		"the first connection writes":  func(v visitor) { checkTableIsShared(v, 0) },
		"the second connection writes": func(v visitor) { checkTableIsShared(v, 1) },
		"a write precedes the overlap": checkEarlierTableIsShared,
		"consecutive connections":      checkTableOutlivesItsConnection,
	}
	runChecks(t, lab.Options{ProxyCount: 3}, map[string]map[string]func(visitor){
		"ssh": {
			"scp beside a cheap shell":  func(v visitor) { checkShellSeesUpload(v, "echo "+triggerReply, v.uploadWithSCP) },
			"sftp beside a cheap shell": func(v visitor) { checkShellSeesUpload(v, "echo "+triggerReply, v.uploadWithSFTP) },
			"scp beside a full shell":   func(v visitor) { checkShellSeesUpload(v, trigger, v.uploadWithSCP) },
			"sftp beside a full shell":  func(v visitor) { checkShellSeesUpload(v, trigger, v.uploadWithSFTP) },
			"a shell follows an upload": checkShellFollowsUpload,
			"scp reads a shell's file":  checkDownloadSeesShellWrite,
			"a new source in parallel":  checkParallelWrites,
			"an irreproducible session": checkIrreproducibleSession,
			"a failed replay":           checkFailedReplayChangesNothing,
		},
		"postgres": sqlChecks,
		"mysql":    sqlChecks,
		"modbus":   {"overlapping connections": checkRegistersAreShared},
		"s7comm":   {"overlapping connections": checkDataBlockIsShared},
	})
}

func checkShellSeesUpload(v visitor, firstLine string, upload func(content, path string)) {
	shell := v.openClient()
	shell.expectLine(firstLine, triggerReply)
	upload("first", "/tmp/f")
	shell.expectLine("cat /tmp/f", "first")
	upload("second", "/tmp/f")
	shell.expectLine("cat /tmp/f", "second")
	v.withSource(1).expectOnce("cat /tmp/f", "cat: /tmp/f: No such file or directory")
}

func checkShellFollowsUpload(v visitor) {
	v.uploadWithSFTP("content", "/tmp/f")
	v.openClient().expectLine("cat /tmp/f", "content")
	v.withSource(1).expectOnce(trigger+" >/dev/null; cat /tmp/f", "cat: /tmp/f: No such file or directory")
}

func checkDownloadSeesShellWrite(v visitor) {
	shell := v.openClient()
	shell.expectLine("cd /tmp; echo content > f; echo written", "written")
	path := v.writeLocalFile("")
	expectEqual(v.t, runCommand(v.newSSHCommand("scp", "target:/tmp/f", path), ""), "")
	expectEqual(v.t, runCommand(v.newCommand("cat", path), ""), "content")
	shell.expectLine("cat f", "content")
}

func checkParallelWrites(v visitor) {
	const connectionCount = 20
	expectInParallel(v.t, connectionCount, "", func(index int) string { return v.runOnce(fmt.Sprintf("echo %d >> /tmp/f", index)) })
	v.expectOnce("wc -l < /tmp/f", fmt.Sprint(connectionCount))
}

func checkIrreproducibleSession(v visitor) {
	shell := v.openClient()
	shell.runLine(irreproducibleLine)
	shell.expectLine("echo content >> /tmp/f; echo written", "written")
	v.expectOnce("cat /tmp/f; echo changed > /tmp/f", "content")
	shell.expectLine("cat /tmp/f", "changed")

	v = v.withSource(1)
	v.runOnce(irreproducibleLine + "; echo content >> /tmp/f")
	v.expectOnce("cat /tmp/f", "content")
}

func checkFailedReplayChangesNothing(v visitor) {
	shell := v.openClient()
	shell.expectLine("echo a >> /tmp/f; echo written", "written")
	shell.runLine(irreproducibleLine)
	v.expectOnce("echo b >> /tmp/f; cat /tmp/f", "a\nb")
	shell.runLine(trigger)
	shell.logOut()
	v.expectOnce("cat /tmp/f", "a\nb")
}

const createTable, readTable = "CREATE TABLE t (n int); INSERT INTO t VALUES (7); SELECT 1", "SELECT n FROM t"

func checkTableIsShared(v visitor, writerIndex int) {
	var clients []*client
	for index := range 2 {
		clients = append(clients, v.openClient())
		clients[index].expectLine("SELECT 2", "2")
	}
	clients[writerIndex].expectLine(createTable, "1")
	clients[1-writerIndex].expectLine(readTable, "7")
}

func checkEarlierTableIsShared(v visitor) {
	first := v.openClient()
	first.expectLine(createTable, "1")
	v.expectOnce("UPDATE t SET n = n + 1; "+readTable, "8")
	first.expectLine(readTable, "8")
}

func checkTableOutlivesItsConnection(v visitor) {
	v.expectOnce(createTable, "1")
	v.expectOnce(readTable, "7")
}

func TestReturningSourceWith400Connections(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.expectOnce("echo content > /tmp/f; "+trigger, triggerReply)
	expectInParallel(t, 400, "content", func(int) string { return v.openClient().runLine("cat /tmp/f") })
}
