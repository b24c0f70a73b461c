package shell_test

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
)

func listWrittenFiles(reply probe.Reply) (files []protocol.WrittenFile) {
	for _, output := range reply {
		files = append(files, protocol.TakeWrittenFiles(&output)...)
	}
	return files
}

func TestReplyHasTheFilesThatItsCommandWrote(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	for _, step := range []struct {
		command  string
		expected []protocol.WrittenFile
	}{
		{`printf 'a\0b' > /tmp/f; echo c >> /tmp/f`, []protocol.WrittenFile{{Path: "/tmp/f", Size: 5, Mode: 0o644, Content: "a\x00bc\n"}}},
		{"cat /tmp/f > /dev/null", nil},
		{"echo d > /tmp/g; rm /tmp/g", []protocol.WrittenFile{{Path: "/tmp/g", Size: 2, Mode: 0o644, IsDeleted: true, Content: "d\n"}}},
		{"gcc --version > /tmp/refused", nil},
	} {
		if actual := listWrittenFiles(client.RunCommand(step.command)); !slices.Equal(actual, step.expected) {
			t.Errorf("%q has the files %+v, expected %+v", step.command, actual, step.expected)
		}
	}
}

func TestFileOfManyAppendsIsReportedWhenTheyEnd(t *testing.T) {
	const appendCount, expectedCount = 20, 9
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	var files []protocol.WrittenFile
	for range appendCount {
		files = append(files, listWrittenFiles(client.RunCommand("echo a >> /tmp/f"))...)
	}
	files = append(files, listWrittenFiles(client.RunCommand("id"))...)
	if len(files) != expectedCount || files[expectedCount-1].Content != strings.Repeat("a\n", appendCount) {
		t.Errorf("the versions are %+v, expected %d, of which the last is whole", files, expectedCount)
	}
}

// The users of a varied address and an unknown login name each get an account.
func TestNewAccountsAreNotReportedAsWrites(t *testing.T) {
	for _, user := range []string{"root", "guest"} {
		binding := newBinding(user)
		binding.IsVaried = true
		client := openClient(t, getFixture(t).emulator.Open, binding)
		expected := []protocol.WrittenFile{{Path: "/tmp/f", Size: 2, Mode: 0o644, Content: "a\n"}}
		if actual := listWrittenFiles(client.RunCommand("echo a > /tmp/f")); !slices.Equal(actual, expected) {
			t.Errorf("the first reply to %s has the files %+v, expected %+v", user, actual, expected)
		}
	}
}
