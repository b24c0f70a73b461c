package shell_test

import (
	"fmt"
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// expectEcho sends one input, which must have output, and reads as many bytes
// from the sandbox as the emulator wrote.
func (p *sessionPair) expectEcho(description string, send func(*probe.Client)) {
	p.t.Helper()
	size := 1
	p.expectExact(description, func(c *probe.Client) probe.Reply {
		send(c)
		reply := c.ReadUntil(func(reply probe.Reply) bool { return len(reply.GetText(shell.KindData)) >= size })
		size = len(reply.GetText(shell.KindData))
		return reply
	})
}

// typeKeys sends the batches of keys that "|" separates. Enter, Ctrl-C and Ctrl-D end an exchange.
func (p *sessionPair) typeKeys(batches string) {
	p.t.Helper()
	for keys := range strings.SplitSeq(batches, "|") {
		if keys != "\r" && keys != "\x03" && keys != "\x04" {
			p.expectEcho(keys, func(c *probe.Client) { c.SendKeys(keys) })
			continue
		}
		p.expectExact(keys, func(c *probe.Client) probe.Reply {
			c.SendKeys(keys)
			return c.ReadExchange()
		})
	}
}

func TestEchoMatchesReadline(t *testing.T) {
	const up, down, right, left = "\x1b[A", "\x1b[B", "\x1b[C", "\x1b[D"
	for _, term := range []string{"xterm", "dumb"} {
		for _, locale := range []string{"C", "C.UTF-8"} {
			t.Run(term+" "+locale, func(t *testing.T) {
				t.Parallel()
				pair := openPair(t, "root", "LANG="+locale)
				pair.expectExact(startTerminal(term, 50))
				pair.typeKeys("\x7f|echo abcdef|\x7f|" + left + "|x|\x7f|" + left + "|" + left + "|yz|\x01|" + right + "|\x05|\x01|\x1bf|\x0b|\r")
				pair.typeKeys("echo one two|\x17|\x15|id|\r|" + up + "|" + up + "|" + up + "|" + down + "|" + down + "|" + down + "|" + up + "|\r")
				pair.typeKeys(strings.Join(strings.Split("echo "+strings.Repeat("0123456789", 11), ""), "|") + "|\x7f|\r")
				for size := 25; size < 85; size++ {
					pair.typeKeys(fmt.Sprintf("echo %0*d|\r", size, size))
				}
				if term == "xterm" {
					pair.typeKeys("\x1b[200~echo a b\x1b[201~|\r|echo |\x1b[200~a\x1b[201~|x|\x01|\x1b[3~|e|\r")
				}
				pair.typeKeys("\x04")
			})
		}
	}
}

func TestResizeMatchesReadline(t *testing.T) {
	for _, term := range []string{"xterm", "dumb"} {
		pair := openPair(t, "root")
		pair.expectExact(startTerminal(term, 80))
		pair.typeKeys("ls /")
		pair.expectEcho("resize", func(c *probe.Client) {
			c.Send(protocol.Message{Kind: shell.KindResize, Flags: protocol.Continue, Data: []byte(`{"columns":40,"rows":24}`)})
		})
		pair.typeKeys("\r")
	}
}

func TestResizeKeepsTheHighlightOfAPaste(t *testing.T) {
	for _, locale := range []string{"C", "C.UTF-8"} {
		pair := openPair(t, "root", "LANG="+locale)
		pair.expectExact(startTerminal("xterm", 80))
		for index, keys := range []string{"\x1b[200~echo a\x1b[201~", "echo |\x1b[200~a\x1b[201~"} {
			pair.typeKeys(keys)
			pair.expectEcho("resize", func(c *probe.Client) {
				c.Send(protocol.Message{Kind: shell.KindResize, Flags: protocol.Continue, Data: fmt.Appendf(nil, `{"columns":%d,"rows":24}`, 100+index)})
			})
			pair.typeKeys("\r")
		}
	}
}

func TestCanonicalModeStoresTheBytesOfTheSandbox(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact(startTerminal("xterm", 80))
	for _, key := range "\x00\x01\x02\x04\x05\x06\a\b\t\v\f\x0e\x0f\x10\x11\x12\x14\x15\x16\x17\x18\x19\x1b\x1d\x1e\x1f\x7f" {
		pair.expectExact(fmt.Sprintf("key %q", key), func(c *probe.Client) probe.Reply {
			const line = "echo $((6*7)); cat > f"
			c.SendKeys(line)
			c.SendEnter(line)
			c.ReadUntil(func(reply probe.Reply) bool { return strings.Contains(reply.GetText(shell.KindData), "42\r\n") })
			c.SendKeys(strings.ReplaceAll("a b_c- @d é@e é,f@g\r\x04", "@", string(key)))
			c.ReadExchange()
			c.SendKeys("base64 f")
			c.SendEnter("base64 f")
			return c.ReadExchange()
		})
	}
}

func TestProgramReadsTerminalInCanonicalMode(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.StartTerminal("dumb", 80)
	for _, step := range []struct{ line, keys, expected string }{
		{"cat > f; cat f", "ab\x7fc\r\x04", "ab\b \bc\r\nac\r\n"},
		{"sleep 600; echo skipped", "\x03", "^C\r\n"},
		{"echo $?", "", "130\r\n"},
		{"if cat; then :; else echo continued; fi", "\x03", "^C\r\ncontinued\r\n"},
		{"{ cat; } >> f | cat", "\x03", "^C\r\n"},
		{"echo $?", "", "0\r\n"}, // The last stage has read the end of its input.
		{":; if cat; then :; else echo skipped; fi", "\x03", "^C\r\n"},
	} {
		client.SendKeys(step.line)
		client.SendEnter(step.line)
		client.SendKeys(step.keys)
		if actual, expected := client.ReadExchange().GetText(shell.KindData), step.line+"\r\n"+step.expected+"root@web-07:~# "; actual != expected {
			t.Errorf("output %q, expected %q", actual, expected)
		}
	}
}

func TestNewlineAfterAnInterruptFollowsRedirectionsOutsideLists(t *testing.T) {
	for line, isRedirected := range map[string]bool{
		"{ cat; } > f":                 true,
		"{ cat | cat; } > f":           true,
		"if :; :; then cat; fi > f":    true,
		"if : && :; then cat; fi > f":  true,
		"case a in a) cat;; esac > f":  true,
		"cat > f":                      false,
		"(cat) > f":                    false,
		"{ :; cat; } > f":              false,
		"{ cat; } > f; :":              false,
		": && { cat; } > f":            false,
		"for n in 1; do cat; done > f": false,
	} {
		client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
		client.StartTerminal("dumb", 80)
		client.SendKeys(line)
		client.SendEnter(line)
		client.SendKeys("\x03")
		actual := client.ReadExchange().GetText(shell.KindData)
		client.SendKeys("cat f")
		client.SendEnter("cat f")
		actual += client.ReadExchange().GetText(shell.KindData)
		expected := line + "\r\n^C\r\nroot@web-07:~# cat f\r\nroot@web-07:~# "
		if isRedirected {
			expected = line + "\r\n^Croot@web-07:~# cat f\r\n\r\nroot@web-07:~# "
		}
		if actual != expected {
			t.Errorf("output %q, expected %q", actual, expected)
		}
	}
}

func TestColorsMatchSandbox(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact(startTerminal("xterm-256color", 70))
	for _, line := range []string{
		"export LS_COLORS='rs=0:di=01;34:ln=01;36:or=40;31;01:su=37;41:sg=30;43:tw=30;42:ow=34;42:st=37;44:ex=01;32:*.tar=01;31:'",
		"touch a.tar 'b c' run set plain; chmod +x run; chmod u+s set; mkdir d open; chmod 777 open",
		"ls --color=auto; ls --color=auto /; ls --color=auto -la . /bin /etc/os-release; ls --color=auto | cat",
		"grep --color=auto -i ROOT /etc/passwd",
	} {
		pair.expectExact(typeLine(line))
	}
}

func TestTranslatedLineMatchesSandbox(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact(startTerminal("xterm", 80))
	pair.expectExact("echo typed", func(c *probe.Client) probe.Reply {
		const flags = protocol.Interactive | protocol.Stream | protocol.Submit | protocol.Translated
		c.SendKeys("echo typed")
		c.Send(protocol.Message{Kind: shell.KindData, Flags: flags, Data: []byte("\r"), Command: "echo translated"})
		return c.ReadExchange()
	})
}

func TestClearingTheScreenMatchesSandbox(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact(startTerminal("xterm-256color", 80))
	pair.typeKeys("cle|\f|ar|\r")
}

func TestInterruptDoesNotOvertakeKeysInAReplay(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact(startTerminal("xterm", 80))
	pair.expectExact("", func(c *probe.Client) probe.Reply {
		c.SendKeys("cat /etc/sha")
		c.SendKeys("\x03")
		return c.ReadExchange()
	})
}
