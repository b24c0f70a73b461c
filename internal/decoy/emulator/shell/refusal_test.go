package shell_test

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const (
	forkFailure = "bash: fork: Resource temporarily unavailable"
	createFiles = "mkdir -p /tmp/d/e; echo one > /tmp/d/a; echo two > /tmp/b"
	printFiles  = "ls -la /tmp /tmp/d /tmp/d/e; cat /tmp/d/a /tmp/b; df /"
	changeFiles = "echo visible; echo x >> /tmp/d/a; echo y > /tmp/b; chmod 0 /tmp/b; mv /tmp/d /tmp/m; rm -r /tmp/m/e; mkdir /tmp/n; cp /tmp/m/a /tmp/n"
)

func expectRefusal(t *testing.T, command string, reply probe.Reply) {
	t.Helper()
	firstDataIndex := slices.IndexFunc(reply, func(output protocol.Message) bool { return len(output.Data) > 0 })
	if !reply[:firstDataIndex+1].Has(protocol.Unsupported) || reply.GetText(shell.KindData) != "" ||
		!strings.HasSuffix(reply.GetText(shell.KindStderr), forkFailure+"\n") || reply.GetText(shell.KindExitStatus) != "254" {
		t.Errorf("%q: reply %+v, expected only an Unsupported fork failure", command, reply)
	}
}

func TestUnsupportedCommandFailsWithoutEffect(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.RunCommand(createFiles)
	expected := client.RunCommand(printFiles).GetText(shell.KindData)
	for _, unsupported := range []string{
		"ln -s /tmp/f /tmp/g", "tar cf - /tmp", "head -c 300000 /dev/zero", "wget -q http://example.test/ 2>/dev/null || true", "factor 91 | cat",
		"echo $(factor 91)", "factor 91 &", "sleep 0.01; factor 91", "cat > /tmp/c; factor 91", "echo x >> /etc/passwd", "echo )", "echo > /dev/tcp/127.0.0.1/22",
	} {
		command := strings.TrimPrefix(changeFiles, "echo visible; ") + "; " + unsupported
		expectRefusal(t, command, client.RunCommand(command))
		if actual := client.RunCommand(printFiles).GetText(shell.KindData); actual != expected {
			t.Fatalf("after %q the files are\n%s\nexpected\n%s", command, actual, expected)
		}
	}
	expectRefusal(t, changeFiles, client.RunCommand(changeFiles+"; factor 91"))
}

func TestReportedChangesOutliveALaterRefusal(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	reply := client.RunCommand("echo a > /tmp/f && echo written; sleep 0.01; echo b >> /tmp/f; factor 91")
	if reply.GetText(shell.KindData) != "written\n" || reply.GetText(shell.KindExitStatus) != "254" {
		t.Errorf("reply %+v, expected the first line and then a failure", reply)
	}
	if actual := client.RunCommand("cat /tmp/f").GetText(shell.KindData); actual != "a\n" {
		t.Errorf("the file holds %q, expected only the reported line", actual)
	}
}

func TestTerminalShellSurvivesARefusal(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.StartTerminal("dumb", 500)
	client.TypeLine(createFiles + "; A=1; sleep 400 &")
	const printState = printFiles + "; echo $A $B $! $OLDPWD; pwd; ps -p $! -o comm="
	expected := client.TypeLine(printState).GetText(shell.KindData)
	reply := client.TypeLine(changeFiles + "; A=2; export B=3; cd /var; sleep 300 & factor 91; exit")
	_, output, _ := strings.Cut(reply.GetText(shell.KindData), "\n")
	if !reply.Has(protocol.Unsupported) || strings.Contains(output, "visible") || !strings.Contains(output, "\n-"+forkFailure+"\r\nroot@") {
		t.Errorf("output %q, expected only a fork failure and the prompt", output)
	}
	if actual := client.TypeLine("echo $?").GetText(shell.KindData); !strings.Contains(actual, "254") {
		t.Errorf("output %q, expected the status 254", actual)
	}
	if actual := client.TypeLine(printState).GetText(shell.KindData); actual != expected {
		t.Errorf("the state is\n%s\nexpected\n%s", actual, expected)
	}
}

func TestScriptLineIsRefusedByItself(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.Start(shell.KindExec, "bash")
	client.SendStdin("A=1; echo first\nA=2; echo second; factor 91\necho $? $A\n")
	reply := client.Finish()
	if reply.GetText(shell.KindData) != "first\n254 1\n" || !strings.Contains(reply.GetText(shell.KindStderr), forkFailure) {
		t.Errorf("reply %+v, expected a failure of the second line alone", reply)
	}
}
