package visits

import (
	"bytes"
	"fmt"
	"regexp"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

// closeMessage is what ssh prints if it reads or writes after the server's close.
var closeMessage = regexp.MustCompile(`^(Connection to \S+ closed by remote host|Read from remote host|client_loop: send disconnect)`)

func expectClosed(t testing.TB, output string) {
	t.Helper()
	if !closeMessage.MatchString(output) {
		t.Fatalf("output is %q, expected a closed connection", output)
	}
}

func TestWritesSurviveASlotShortage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{
		AgentCount: 1, FullCount: 1, Sessions: config.Sessions{LeaseGracePeriod: 2 * time.Second}, CheapCounts: map[string]int{"ssh": 3, "modbus": 3},
	})
	v, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "modbus")
	departed, returning := v.withSource(1), v.withSource(2)
	returning.expectOnce("echo content > /tmp/f; "+trigger, triggerReply)
	c.RunCLI(t, "drain", "full-1")
	sourceIndex := 10
	testenv.WaitUntil(t, "no slot is available", func() bool {
		sourceIndex++
		return v.withSource(sourceIndex).runOnce(trigger) != triggerReply
	})

	t.Log("a drained decoy keeps its visits")
	returning.expectOnce("cat /tmp/f", "content")

	t.Log("overlapping connections that only read need no slot")
	reader, writer := v.openClient(), v.openClient()
	for index := range 3 {
		reader.expectLine(fmt.Sprint("echo ", index), fmt.Sprint(index))
		writer.expectLine(fmt.Sprint("echo ", index), fmt.Sprint(index))
	}

	t.Log("every connection reads the confirmed writes without a slot")
	writer.expectLine("echo content > /tmp/f; cat /tmp/f", "content")
	departed.expectOnce("echo $RANDOM > /tmp/r; echo content > /tmp/f; cat /tmp/f", "content")
	socket := modbus.dial(1)[0]
	modbus.exchangeFrame(socket, "000100000006010600000007")
	socket.Close()
	v.expectOnce("cat /tmp/f", "content")
	departed.expectOnce("cat /tmp/f", "content")
	expectContains(t, modbus.runMbpoll(), "[1]: \t7")
	writer.expectLine("echo changed > /tmp/f; cat /tmp/f", "changed")
	reader.expectLine("cat /tmp/f; echo added >> /tmp/f", "changed")
	reader.expectLine("wc -l < /tmp/f", "2")
	writer.expectLine("tail -1 /tmp/f", "added")

	t.Log("a later handoff has the writes of all connections")
	c.RunCLI(t, "drain", "full-1", "--undo")
	v.waitForFreeSlot()
	writer.expectLine(trigger, triggerReply)
	v.expectOnce("cat /tmp/f", "changed\nadded")
	departed.expectOnce("cat /tmp/f; "+trigger, "content\n"+triggerReply)
	departed.expectOnce("cat /tmp/f", "content")
	expectContains(t, modbus.runMbpoll(), "[1]: \t7")
}

func TestIrreproducibleConnections(t *testing.T) {
	t.Parallel()
	// The shipped rules escalate before the emulator can store a random value.
	rulesFile := bytes.Replace(rules.DefaultFile, []byte("escalate_unsupported: true"), []byte("escalate_unsupported: false"), 1)
	runChecks(t, lab.Options{Rules: rulesFile, Sessions: config.Sessions{LeaseGracePeriod: 5 * time.Second}}, map[string]map[string]func(visitor){"ssh": {
		"another connection reads": checkReadsCloseNothing,
		"a stored random value":    checkStoredValueIsNeverReplaced,
	}})
}

func checkReadsCloseNothing(v visitor) {
	shell := v.openClient()
	shell.runLine(irreproducibleLine)
	for _, content := range []string{"first", "second"} {
		shell.expectLine("echo "+content+" > /tmp/f; echo written", "written")
		v.expectOnce("cd /tmp; cat f", content)
		path := v.writeLocalFile("")
		expectEqual(v.t, runCommand(v.newSSHCommand("scp", "target:/tmp/f", path), ""), "")
		expectEqual(v.t, runCommand(v.newCommand("cat", path), ""), content)
		shell.expectLine("cat /tmp/f", content)
	}
	reader := v.openClient()
	reader.expectLine("cat /tmp/f", "second")
	shell.expectLine("echo third > /tmp/f; echo written", "written")
	v.expectOnce("cat /tmp/f", "third")
	reader.expectLine("cat /tmp/f", "third")
}

func checkStoredValueIsNeverReplaced(v visitor) {
	shell := v.openClient()
	digest := shell.runLine("echo $((RANDOM*32768+RANDOM)) | sha256sum > /tmp/f; cat /tmp/f")
	v.expectOnce("cat /tmp/f", digest)
	shell.expectLine("cat /tmp/f", digest)
}

func TestReaderOutlastsAShortageOfSlots(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.drainFullMachine()
	reader := v.openClient()
	expectContains(t, reader.runLine("cat /tmp/f 2>&1"), "No such file")
	writer := v.openClient()
	writer.expectLine("pwd", "/root")
	earlierCount := v.countCommits("handoff")
	v.RunCLI(t, "drain", "full-1", "--undo")
	testenv.WaitUntil(t, "both connections are handed off", func() bool { return v.countCommits("handoff") == earlierCount+2 })
	writer.expectLine("echo content > /tmp/f; echo written", "written")
	reader.expectLine("cat /tmp/f", "content")
}

func TestRefusedCommandDoesNotPreventAReunion(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.drainFullMachine()
	reader := v.openClient()
	expectContains(t, reader.runLine("cd /tmp; perl -e 'mkdir q(refused)'"), "fork: retry")
	for range 4 { // the other lines of the refusal
		_, err := reader.output.ReadString('\n')
		testenv.RequireNoError(t, err)
	}
	directory := reader.runLine("pwd")
	writer := v.openClient()
	writer.expectLine("pwd", "/root")
	earlierCount := v.countCommits("handoff")
	v.RunCLI(t, "drain", "full-1", "--undo")
	testenv.WaitUntil(t, "both connections are handed off", func() bool { return v.countCommits("handoff") == earlierCount+2 })
	writer.expectLine("echo content > /tmp/f; test -e /tmp/refused; echo $?", "1")
	reader.expectLine("cat /tmp/f", "content")
	reader.expectLine("pwd", directory)
}

func TestTerminalsThatHaveWrittenWithoutASlotStayOnTheirEmulators(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.drainFullMachine()
	reader := v.openMultiplexer().openChannel("")
	reader.exchangeText("tty\r", "~# ")
	writer := v.openMultiplexer().openChannel("")
	writer.exchangeText("tty\r", "~# ")
	for _, content := range []string{"first", "second"} {
		writer.exchangeText("echo "+content+" > /tmp/f\r", "~# ")
		reader.exchangeText("cat /tmp/f\r", content+"\r\n")
		v.RunCLI(t, "drain", "full-1", "--undo")
		v.waitForFreeSlot()
	}
}

// Only one of the terminals can be /dev/pts/0 in a slot.
func TestKnownIssueOfATerminalThatCannotFollowIntoASlot(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.drainFullMachine()
	var terminals []*channel
	for range 2 {
		terminals = append(terminals, v.openMultiplexer().openChannel(""))
		terminals[len(terminals)-1].exchangeText("tty\r", "~# ")
	}
	v.RunCLI(t, "drain", "full-1", "--undo")
	testenv.WaitUntil(t, "a joint replay diverges", func() bool { return v.sumCounters("handoff_aborts_total", "divergence") > 0 })

	t.Log("a free slot closes neither terminal")
	for index, terminal := range terminals {
		terminal.exchangeText(fmt.Sprintf("echo %d >> /tmp/f\r", index), "~# ")
	}
	terminals[0].exchangeText("cat /tmp/f\r", "0\r\n1\r\n")

	t.Log("the known issue reunion-1: an escalation does")
	terminals[0].exchangeText(trigger+"\r", triggerReply+"\r\n")
	fmt.Fprint(terminals[1].stdin, "echo 2 >> /tmp/f\r")
	if output, err := terminals[1].output.ReadString('#'); err == nil {
		t.Fatalf("output is %q, expected a close", output)
	}
	v.expectOnce("cat /tmp/f", "0\n1")
}

func TestFileInPlaceOfAHomeDirectoryPreventsNoHandoff(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t) // for a second user id
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.drainFullMachine()
	v.expectOnce("echo kept > /home/admin", "")
	admin := v.withLogin("admin", v.Password)
	expectContains(t, admin.runOnce("pwd"), "/")
	v.RunCLI(t, "drain", "full-1", "--undo")
	v.waitForFreeSlot()
	v.expectOnce(trigger+"; cat /home/admin; stat -c %U /home/admin", triggerReply+"\nkept\nroot")
	expectContains(t, admin.runOnce("echo \"[$PWD $USER]\""), "[/ admin]")
}
