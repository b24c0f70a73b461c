package shell_test

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func listRefusals(reply probe.Reply) (descriptions []string) {
	for _, output := range reply {
		if output.IsRefusal() {
			descriptions = append(descriptions, output.Command)
		}
	}
	return descriptions
}

func TestRefusalNamesThePartThatTookEffect(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	for _, parts := range [][2]string{
		{"", "echo a > /tmp/f; factor 91"},
		{"", "(echo ok; sleep 0.01; rm /tmp/f; touch /tmp/h; factor 91)"},
		{"echo a >> /tmp/f; echo ok; sleep 0.01; ", "echo b >> /tmp/f; factor 91"},
		{"touch /tmp/f && echo ok && sleep 0.01 && ", "factor 91"},
		{"for i in 1 2; do echo $i | tee /tmp/f; sleep 0.001; done; ", "factor 91"},
		{"echo a | tee /tmp/f; sleep 0.000000002; ", "factor 91"}, // It has elapsed before the process waits.
	} {
		client.Start(shell.KindExec, "bash")
		client.SendStdin(parts[0] + parts[1] + "\n")
		actual := slices.Concat(listRefusals(client.Finish()), listRefusals(client.RunCommand(parts[0]+parts[1])))
		if expected := protocol.DescribeRefusal(parts[0], parts[1]); !slices.Equal(actual, []string{expected, expected}) {
			t.Errorf("the refusals on stdin and of an exec request are %q, expected %q", actual, expected)
		}
	}
	if actual := listRefusals(client.RunCommand("{ touch /tmp/g; echo ok; sleep 0.01; factor 91; }")); !slices.Equal(actual, []string{""}) {
		t.Errorf("the refusal inside a statement is %q, expected no description", actual)
	}
}

func TestLinesOfARefusedCommandNeverRunByThemselves(t *testing.T) {
	filler := strings.Repeat(": "+strings.Repeat("- ", 1000)+"\n", 8)
	for name, script := range map[string]string{
		"quoted here-document": "cat > /tmp/s <<'EOF'\nrm /tmp/f\nEOF\n",
		"long here-document":   "cat > /tmp/s <<-EOF\n" + filler + "rm /tmp/f\n\tEOF\n",
		"two here-documents":   "cat <<'A' <<\\B\nA\nrm /tmp/f\nB\n",
		"long conditional":     "if false; then\n" + filler + "rm /tmp/f\nfi\n",
	} {
		client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
		client.Start(shell.KindExec, "bash")
		client.SendStdin("echo content > /tmp/f\n" + script)
		if stderr := client.Finish().GetText(shell.KindStderr); strings.Count(stderr, forkFailure) != 1 || !strings.HasSuffix(stderr, forkFailure+"\n") {
			t.Errorf("%s: stderr is %q, expected one fork failure", name, stderr)
		}
		if actual := client.RunCommand("cat /tmp/f").GetText(shell.KindData); actual != "content\n" {
			t.Errorf("%s: the file holds %q", name, actual)
		}
	}
}
