package shell_test

import (
	"strings"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func TestRecallMatchesReadline(t *testing.T) {
	const up, down, killLeft = "\x1b[A", "\x1b[B", "\x15"
	for name, test := range map[string]struct{ history, keys string }{
		"equal entries": {"id\nid\n", up + up + up + down + down + down},
		"equal draft":   {"id\n", "id" + up + down + killLeft},
		"cleared entry": {"id\n", up + killLeft + down},
		"shorter entry": {"id\ncat /etc/passwd | grep root | grep bash\n", up + up + down + down + up + killLeft},
	} {
		for _, term := range []string{"xterm", "dumb"} {
			for _, locale := range []string{"C", "C.UTF-8"} {
				t.Run(name+" "+term+" "+locale, func(t *testing.T) {
					t.Parallel()
					binding := newBinding("root")
					endTime := binding.StartTime.UnixMilli() - 1000
					binding.EarlierLogins = &protocol.EarlierLogins{{User: "root", StartTime: endTime, EndTime: endTime, History: test.history}}
					pair := openPairWithBinding(t, binding, "LANG="+locale)
					pair.expectExact(startTerminal(term, 80))
					pair.expectExact(typeLine(test.keys))
				})
			}
		}
	}
}

func TestKnownIssueOfARecallFromARemovedHistoryFile(t *testing.T) {
	binding := newBinding("root")
	endTime := binding.StartTime.UnixMilli() - 1000
	binding.EarlierLogins = &protocol.EarlierLogins{{User: "root", StartTime: endTime, EndTime: endTime, History: "echo saved\n"}}
	client := openClient(t, getFixture(t).emulator.Open, binding)
	if output := client.RunCommand("rm .bash_history && echo removed").GetText(shell.KindData); output != "removed\n" {
		t.Fatalf("rm printed %q, expected its success", output)
	}
	client.StartTerminal("xterm", 80)
	if output := client.TypeLine("\x1b[A").GetText(shell.KindData); !strings.Contains(output, "saved") {
		t.Errorf("signals-5 no longer shows: the up arrow printed %q; remove this test and its README entry", output)
	}
}
