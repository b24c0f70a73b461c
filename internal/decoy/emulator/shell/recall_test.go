package shell_test

import (
	"testing"

	"decoysplice/internal/protocol"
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
