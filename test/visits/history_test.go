package visits

import (
	"cmp"
	"testing"

	"decoysplice/internal/lab"
)

func TestNextLoginHasTheWriteOfAnEditedLine(t *testing.T) {
	t.Parallel()
	const up, prompt, appendLine, printFile = "\x1b[A", "~# ", "echo line >> /tmp/notes\r", "cat /tmp/notes\r"
	cases := map[string][]string{
		"repeated command":    {appendLine, appendLine, printFile, printFile, up + up + "\r"},
		"leading space":       {appendLine, appendLine, " " + printFile, up + "\r"},
		"no history":          {"HISTSIZE=0\r", appendLine, up + "\r"},
		"ignored lines":       {"HISTCONTROL=ignoreboth\r", appendLine, printFile, printFile, up + up + up + "\r"},
		"pasted block":        {"\x1b[200~echo a >> /tmp/notes\recho b >> /tmp/notes\x1b[201~\r", up + "\r"},
		"multibyte backspace": {"echo café\x7fe >> /tmp/notes\r"},
		"completion":          {appendLine, appendLine, "rm -f /tmp/no\t\r"},
	}
	emulatedReplies := map[string]string{"pasted block": "a\nb\na\nb\nend", "multibyte backspace": "cafe\nend"}
	for name, rules := range map[string][]byte{"shipped rules": nil, "no escalation": []byte("{version: 1, escalate_unsupported: false}")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}, Rules: rules}).newVisitor(t, "ssh")
			for caseName, lines := range cases {
				v.source = v.source.Next()
				t.Run(caseName, func(t *testing.T) {
					v.t = t
					connection := v.openMultiplexer()
					terminal := connection.openChannel("")
					for _, line := range lines {
						terminal.exchangeText(line, "\x1b[?2004l")
						terminal.exchangeText("", prompt)
					}
					const query = "cat /tmp/notes 2>&1; echo end"
					expected := connection.runCommand(query)
					if rules != nil || caseName == "repeated command" || caseName == "leading space" {
						expectEqual(t, expected, cmp.Or(emulatedReplies[caseName], "line\nline\nend"))
					}
					if rules == nil {
						expectEqual(t, connection.runCommand(trigger), triggerReply)
					}
					connection.client.Close()
					v.expectOnce(query, expected)
				})
			}
		})
	}
}
