package shell_test

import "testing"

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
					pair := openPair(t, "root", "LANG="+locale)
					pair.expectExact(runCommand("printf '" + test.history + "' > .bash_history"))
					pair.expectExact(startTerminal(term, 80))
					pair.expectExact(typeLine(test.keys))
				})
			}
		}
	}
}

func TestRecallFollowsTheHistoryFile(t *testing.T) {
	for _, change := range []string{"true", "rm .bash_history", "echo pwd > .bash_history"} {
		pair := openPair(t, "root")
		pair.expectExact(startTerminal("xterm", 80))
		pair.expectExact(typeLine("echo saved"))
		pair.expectExact(typeLine("exit"))
		pair.expectExact(runCommand("ls -a; cat .bash_history; " + change))
		pair.expectExact(startTerminal("xterm", 80))
		pair.expectExact(typeLine("\x1b[A\x1b[A"))
	}
}
