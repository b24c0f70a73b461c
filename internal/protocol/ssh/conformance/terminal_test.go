package conformance

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// terminalSession drives a real bash through Connect and shell.DelimitTerminals.
type terminalSession struct {
	t    *testing.T
	conn protocol.Conn
}

func openTerminal(t *testing.T, term string) terminalSession {
	conn, err := connectDecoy()
	if err != nil {
		t.Fatal(err)
	}
	timer := time.AfterFunc(time.Minute, func() { conn.Close() })
	t.Cleanup(func() { timer.Reset(0) })
	s := terminalSession{t, conn}
	setup, _ := json.Marshal(shell.Setup{Terminal: &shell.Terminal{Term: term, Size: shell.Size{Columns: 200, Rows: 24}}})
	s.expectExchange("", "^$") // the greeting
	s.sendInput(protocol.Message{Kind: shell.KindSetup, Data: setup})
	s.sendInput(protocol.Message{Kind: shell.KindShell})
	s.expectExchange("", "# $")
	return s
}

func (s terminalSession) sendInput(input protocol.Message) {
	input.Channel = 1
	if err := s.conn.Write(input); err != nil {
		s.t.Fatal(err)
	}
}

func (s terminalSession) sendKeys(keys string) {
	s.sendInput(protocol.Message{Kind: shell.KindData, Flags: protocol.Interactive, Data: []byte(keys)})
}

func (s terminalSession) submitLine(keys, translation string) {
	s.sendKeys(keys)
	enter := protocol.Message{Kind: shell.KindData, Flags: protocol.Interactive | protocol.Submit, Data: []byte("\r"), Command: translation}
	if translation != "" {
		enter.Flags |= protocol.Translated
	}
	s.sendInput(enter)
}

// readOutput reads until an End or, if marker is not empty, until output contains it.
func (s terminalSession) readOutput(marker string) (echo, output string) {
	s.t.Helper()
	for {
		message, err := s.conn.Read()
		if message.Has(protocol.Opaque) {
			echo += string(message.Data)
		} else {
			output += string(message.Data)
		}
		if err != nil || marker != "" && message.Has(protocol.End) {
			s.t.Fatalf("unexpected End or error %v after echo %q and output %q", err, echo, output)
		}
		if message.Has(protocol.End) || marker != "" && strings.Contains(output, marker) {
			return echo, output
		}
	}
}

func (s terminalSession) expectExchange(echoPattern, outputPattern string) {
	s.t.Helper()
	echo, output := s.readOutput("")
	output = strings.NewReplacer("\x1b[?2004l\r", "", "\x1b[?2004h", "").Replace(output)
	if !regexp.MustCompile("(?s)^"+echoPattern+"$").MatchString(echo) || !regexp.MustCompile(outputPattern).MatchString(output) {
		s.t.Fatalf("echo %q and output %q, expected %q and %q", echo, output, echoPattern, outputPattern)
	}
}

func (s terminalSession) runCommand(line, outputPattern string) {
	s.t.Helper()
	s.submitLine(line, "")
	s.expectExchange(regexp.QuoteMeta(line)+"\r\n", outputPattern)
}

func TestTerminalBoundaries(t *testing.T) {
	requireServers(t)
	retype := func(s terminalSession) {
		s.submitLine("echo 4312", "echo 987654")
		s.expectExchange("echo 4312\r\n", "^987654\r\n.*# $")
	}
	cases := map[string]func(terminalSession){
		"unclosed quote": func(s terminalSession) { s.runCommand("echo 'a", "^> $"); s.runCommand("b'", "^a\r\nb\r\n") },
		"custom prompt":  func(s terminalSession) { s.runCommand("PS1='x> '", "^x> $") },
		"no newline":     func(s terminalSession) { s.runCommand("printf abc", "^abc.*# $") },
		"prompt in echo": func(s terminalSession) { s.runCommand("true # a@b:~# ", "# $") },
		"retyping":       retype,
		"nested shell": func(s terminalSession) {
			s.runCommand("PS1='# ' sh", "^# $")
			retype(s)
			s.runCommand("exit", "@.*# $")
		},
		"interrupt at the prompt": func(s terminalSession) {
			s.sendKeys("x")
			if _, err := s.conn.Read(); err != nil {
				s.t.Fatal(err)
			}
			// Readline defers a signal that arrives before it waits for input.
			time.Sleep(500 * time.Millisecond)
			s.sendKeys("\x03")
			s.expectExchange(".*", "# $")
		},
		"program that reads": func(s terminalSession) {
			s.submitLine("echo $((6*7)); head -1", "")
			s.readOutput("42\r\n")
			s.submitLine("4312", "987654")
			s.expectExchange("4312", "^\r\n987654\r\n.*# $")
		},
		"background job": func(s terminalSession) { s.runCommand("sleep 0.3 & wait", `(?s)Done.*# $`) },
		"long line": func(s terminalSession) {
			s.submitLine("echo "+strings.Repeat("a", 300), "echo "+strings.Repeat("b", 300))
			s.expectExchange("[^b]*\r\n", "^b{300}\r\n.*# $")
		},
		"completion": func(s terminalSession) {
			s.submitLine("echo /proc/cpuinf\t", "")
			s.expectExchange("echo /proc/cpuinfo \r\n", "^/proc/cpuinfo\r\n")
		},
	}
	markedCases := map[string]func(terminalSession){
		"empty prompt":     func(s terminalSession) { s.runCommand("PS1=", "^$") },
		"prompt in output": func(s terminalSession) { s.runCommand(`printf "${PS1@P}"; /bin/echo a`, "# a\r\n.*# $") },
	}
	run := func(term string, cases map[string]func(terminalSession)) {
		for name, script := range cases {
			t.Run(term+"/"+name, func(t *testing.T) {
				t.Parallel()
				s := openTerminal(t, term)
				script(s)
				s.runCommand("echo next", "^next\r\n") // fails after a surplus End
			})
		}
	}
	run("xterm", cases)
	run("xterm", markedCases)
	run("dumb", cases)
}
