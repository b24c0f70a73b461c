package shell_test

import (
	"testing"

	"decoysplice/internal/protocol/shell"
)

func TestTimeIsNotStoredForExternalMachines(t *testing.T) {
	binding := newBinding("root")
	binding.HasExternalMachines = true
	client := openClient(t, getFixture(t).emulator.Open, binding)
	client.RunCommand("echo content > /tmp/f")
	refusals := listRefusals(client.RunCommand("date >> /tmp/f"))
	if actual := client.RunCommand("cat /tmp/f").GetText(shell.KindData); len(refusals) != 1 || actual != "content\n" {
		t.Errorf("the file holds %q after the refusals %q, expected one refusal and no change", actual, refusals)
	}
}

func TestTimeIsNotStoredInAName(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	expected := client.RunCommand("ls /tmp").GetText(shell.KindData)
	for _, command := range []string{"mkdir /tmp/$(date +%s)", "echo a > /tmp/log.$(date +%s)"} {
		refusals := listRefusals(client.RunCommand(command))
		if actual := client.RunCommand("ls /tmp").GetText(shell.KindData); len(refusals) != 1 || actual != expected {
			t.Errorf("%q: /tmp has %q after the refusals %q, expected one refusal and %q", command, actual, refusals, expected)
		}
	}
}
