package shell_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func measureHeap() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc + statistics.StackInuse
}

func TestRunawayCommandsEndAsUnsupported(t *testing.T) {
	for name, command := range map[string]string{
		"variable growth":  "A=x; " + strings.Repeat("A=$A$A; ", 60),
		"file growth":      "echo x > a; " + strings.Repeat("cat a a > b; cat b b > a; ", 30),
		"nested loops":     strings.Repeat("for i in 1 2 3 4 5 6 7 8 9; do ", 12) + ":" + strings.Repeat("; done", 12),
		"recursive script": "echo 'bash s | bash s' > s; bash s",
		"tail recursion":   `export A='bash -c "$A"'; bash -c "$A"`,
		"deep syntax":      strings.Repeat("(", 100_000),
		"deep nesting":     strings.Repeat("echo $(", 1000) + strings.Repeat(")", 1000),
		"long pipeline":    "echo" + strings.Repeat("|cat", 2000),
		"file count":       "mkdir a; " + strings.Repeat("cp -r a b; mv b $(mktemp -d a/XXXXXX); ", 40),
	} {
		t.Run(name, func(t *testing.T) {
			client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
			if !client.RunCommand(command).Has(protocol.Unsupported) {
				t.Error("the reply lacks Unsupported")
			}
			if actual := client.RunCommand("echo a").GetText(shell.KindData); actual != "a\n" {
				t.Errorf("the next command printed %q", actual)
			}
		})
	}
}

func TestCloseEndsAllProcesses(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	uploadFile(client, "f", 128)
	client.StartTerminal("xterm", 80)
	client.TypeLine("sleep 900 &")
	client.Start(shell.KindExec, "cat | cat")
	client.Start(shell.KindExec, "cat f") // blocks on its unread output
	testenv.RequireNoError(t, client.Close())
	stacks := make([]byte, 1<<20)
	if stacks = stacks[:runtime.Stack(stacks, true)]; strings.Contains(string(stacks), "shell/kernel.") {
		t.Errorf("a process outlived its session:\n%s", stacks)
	}
}

func TestHalfCloseEndsTheSessionAfterItsReplies(t *testing.T) {
	client, err := probe.Open(t.Context(), getFixture(t).emulator.Open, newBinding("root"))
	testenv.RequireNoError(t, err)
	client.Start(shell.KindExec, "cat; sleep 0.01; echo done")
	client.Send(protocol.Message{Kind: protocol.KindCloseWrite})
	if actual := client.ReadExchange().GetText(shell.KindData); actual != "done\n" {
		t.Errorf("output %q, expected \"done\\n\"", actual)
	}
	if client.ReadExchange(); !errors.Is(client.Close(), io.EOF) {
		t.Errorf("error %v, expected io.EOF", client.Close())
	}
}

func TestAnySplitOfStdinGivesTheSameReply(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, input := range [][2]string{
		{"bash", "echo 'a\nb' | wc\nmissing\necho \\\nc"},
		{"base64 -d", "Y2hl\nY2s=YQ==YW%"},
		{"base64 -w 5", "nineteen bytes long"},
		{"scp -r -t .; cat d/a", "D0755 0 d\nC0644 3 a\nE\nE\x00E\n"},
		{"head -n 3 | tail -n 2 | cut -d: -f2 | wc", "a:b\nc:d e\nf:g\nh"},
	} {
		run := func(pieceSizeLimit int) string {
			client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
			client.Start(shell.KindExec, input[0])
			for rest := input[1]; rest != ""; {
				size := min(len(rest), 1+random.IntN(pieceSizeLimit))
				client.SendStdin(rest[:size])
				rest = rest[size:]
			}
			reply := client.Finish()
			return reply.GetText(shell.KindData) + reply.GetText(shell.KindStderr) + reply.GetText(shell.KindExitStatus)
		}
		expected := run(1 << 30)
		for pieceSizeLimit := 1; pieceSizeLimit < 20; pieceSizeLimit++ {
			if actual := run(pieceSizeLimit); actual != expected {
				t.Errorf("%q in pieces of up to %d bytes: %q, expected %q", input[0], pieceSizeLimit, actual, expected)
			}
		}
	}
}

// fuzzSession passes each input to send in a new session. A panic in the emulator
// fails the session's next Write.
func fuzzSession(f *testing.F, send func(*probe.Client, string)) {
	open := getFixture(f).emulator.Open
	f.Fuzz(func(t *testing.T, input string) {
		conn, err := open(newBinding("admin"))
		testenv.RequireNoError(t, err)
		client := openClient(t, func(protocol.Binding) (protocol.Conn, error) { return conn, nil }, protocol.Binding{})
		go func() {
			for err := error(nil); err == nil; {
				_, err = conn.Read()
			}
		}()
		send(client, input)
	})
}

func FuzzCommand(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for line := range strings.SplitSeq(reconnaissanceLines+exactCommands, "\n") {
		f.Add(line)
		f.Add(generate(random, "line"))
	}
	f.Add("scp -r -t .\x00D0755 0 d\nC0644 1 a\nx\x00E\n")
	fuzzSession(f, func(client *probe.Client, input string) {
		command, stdin, _ := strings.Cut(input, "\x00")
		client.Start(shell.KindExec, command)
		client.SendStdin(stdin)
	})
}

func FuzzKeys(f *testing.F) {
	f.Add("ls -l /\r\x1b[A\x01\x1b[3~\x0b\x19\x7f\x03\x1b[200~a\rb\x1b[201~\rcat\ra\x7f\x04sleep 9&\rPS1='\\w'\rw;ps aux\r\x04")
	fuzzSession(f, func(client *probe.Client, keys string) {
		for _, term := range []string{"xterm", "dumb"} {
			client.Setup.Terminal = &shell.Terminal{Term: term, Size: shell.Size{Columns: uint32(len(keys) % 64)}}
			client.Start(shell.KindShell, "")
			client.SendKeys(keys)
			client.Send(protocol.Message{Kind: shell.KindResize, Data: []byte(`{"columns":9}`)})
		}
	})
}

func FuzzSFTP(f *testing.F) {
	var stream []byte
	for _, request := range sftpRequests {
		stream = append(stream, request...)
	}
	f.Add(string(stream))
	fuzzSession(f, func(client *probe.Client, stream string) {
		client.Start(shell.KindSubsystem, "sftp")
		var framer shell.SFTPFramer
		for packet, rest, _ := framer.CutPacket([]byte(stream)); packet != nil; packet, rest, _ = framer.CutPacket(rest) {
			client.Send(protocol.Message{Kind: shell.KindSFTP, Data: packet})
		}
	})
}

func BenchmarkCommand(b *testing.B) {
	for _, command := range []string{"uname -a", "free -m | grep Mem | awk '{print $2, $3}'"} {
		b.Run(strings.Fields(command)[0], func(b *testing.B) {
			client := openClient(b, getFixture(b).emulator.Open, newBinding("root"))
			for b.Loop() {
				client.RunCommand(command)
			}
		})
	}
}

func BenchmarkIdleTerminal(b *testing.B) {
	open, initialSize := getFixture(b).emulator.Open, measureHeap()
	for b.Loop() {
		client := openClient(b, open, newBinding("root"))
		client.StartTerminal("xterm", 80)
		client.TypeLine("uname -a")
	}
	b.ReportMetric(float64(measureHeap()-initialSize)/float64(b.N), "bytes/session")
}

// BenchmarkSession runs the three kinds of session that dominate the peak workload.
func BenchmarkSession(b *testing.B) {
	const survey = `uname -a;whoami;grep -c ^processor /proc/cpuinfo;free -m | grep Mem | awk '{print $2, $3}';lscpu | grep -i model;` +
		`ls -lh $(which ls);crontab -l;w;df -h | head -n 2;cat /proc/mounts | head -n 3;echo Y2hlY2s= | base64 -d;uptime;mktemp -d`
	for name, run := range map[string]func(*probe.Client){
		"one command": func(c *probe.Client) { c.RunCommand("uname -s -v -n -r -m") },
		"upload":      func(c *probe.Client) { uploadFile(c, "/tmp/f", 64) },
		"survey": func(c *probe.Client) {
			for command := range strings.SplitSeq(survey, ";") {
				c.RunCommand(command)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			open := getFixture(b).emulator.Open
			b.ReportAllocs()
			for b.Loop() {
				client, err := probe.Open(b.Context(), open, newBinding("root"))
				testenv.RequireNoError(b, err)
				run(client)
				testenv.RequireNoError(b, client.Close())
			}
		})
	}
}
