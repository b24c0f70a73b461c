package shell_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// formatDoubling returns commands that give the variable x 2**count copies of value.
func formatDoubling(value string, count int) string {
	return "x='" + value + "'; " + strings.Repeat(`x="$x$x"; `, count)
}

func TestDeepOrSlowCommandIsRefused(t *testing.T) {
	name := strings.Repeat("d", 250)
	longestPath := "/tmp/" + strings.Repeat(name+"/../", 16)
	longestPath += strings.Repeat("/", 4095-len(longestPath))
	for name, command := range map[string]string{
		"scp nesting":        "mkdir /tmp/" + name + "; " + formatDoubling("D0755 0 a\n", 12) + `echo -n "$x" | scp -r -t ` + longestPath,
		"division chain":     "echo $((1" + strings.Repeat("/1", 20_000) + "))",
		"counted repetition": "echo a | grep -E '((" + strings.Repeat("a?", 490) + "){99}){10}b'",
		"slow pattern":       formatDoubling("abcdefgh", 17) + `echo "$x" | cut -c2- | grep -ciE '(.*[a-z]){80}@'`,
		"quadratic matching": formatDoubling("a", 14) + `echo $x | grep -oE 'a*b|a' | wc -l`,
		"large set of tr":    formatDoubling("\t\t\t\t\t\t\t", 15) + `echo "$x" | tr -d '` + strings.Repeat("0-Z", 300) + "' | wc -c",
		"long PATH":          formatDoubling(":", 18) + "PATH=/usr/bin$x; missing",
	} {
		t.Run(name, func(t *testing.T) {
			client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
			if reply := client.RunCommand(command); len(reply) == 0 || !reply[0].IsRefusal() {
				t.Errorf("the reply %.200q is no refusal", reply.GetText(shell.KindData))
			}
		})
	}
}

func TestWaitingCommandsHoldBoundedMemory(t *testing.T) {
	const sessionCount, heapLimit = 16, 400 << 20
	largeValue := formatDoubling("abcdefg", 17)
	for name, command := range map[string]string{
		"patterns":     "p='(a?a?a?a?a?a?a?a?a?a?){99}b'; cat" + strings.Repeat(` | sed -E "/$p/p;/$p/p;/$p/p;/$p/p;/$p/p;/$p/p"`, 100),
		"nested loops": largeValue + strings.Repeat(`for i in a "a$x"; do `, 50) + "cat" + strings.Repeat("; done", 50),
		"pipes":        largeValue + "cat" + strings.Repeat(` | { head -n 1 <&2; echo "a$x"; } 2<&0 < /dev/null <<< "b$x"`, 40),
		"awk columns":  formatDoubling("a ", 17) + `{ echo "$x"; cat; }` + strings.Repeat(" | awk 1", 10) + " > /dev/null",
	} {
		t.Run(name, func(t *testing.T) {
			open, initialSize := getFixture(t).emulator.Open, measureHeap()
			for range sessionCount {
				openClient(t, open, newBinding("root")).Start(shell.KindExec, command)
			}
			if size := measureHeap(); size > initialSize+heapLimit {
				t.Errorf("%d sessions hold %d MiB, expected at most %d", sessionCount, (size-initialSize)>>20, heapLimit>>20)
			}
			if reply := openClient(t, open, newBinding("root")).RunCommand("id | grep -c root"); reply.GetText(shell.KindData) != "1\n" {
				t.Errorf("another session got %+v", reply)
			}
		})
	}
}

func TestFinishedCommandsReturnTheirMemory(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.StartTerminal("dumb", 500)
	client.TypeLine(formatDoubling("abcdefg", 16))
	for index := range 100 {
		if client.TypeLine(fmt.Sprintf(`: "$x"; echo "$x" %d | sort | wc -c`, index)).Has(protocol.Unsupported) {
			t.Fatalf("command %d is unsupported", index)
		}
	}
}

func TestCommandThatStartsHundredsOfProgramsEscalates(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	if !client.RunCommand(formatDoubling("a ", 9) + "for i in $x; do id; done > /dev/null").Has(protocol.Approximate) {
		t.Error("the reply lacks Approximate, so a later hold would wait for the whole replay")
	}
}

func TestDeepTreeIsRefusedBeforeItCostsMemory(t *testing.T) {
	const allocationLimit = 32 << 20
	formatPath := func(depth int) string { return strings.Repeat("/a", depth)[1:] }
	for command, expectsRefusal := range map[string]bool{
		"mkdir -p " + formatPath(60) + "; cp -r a b; mkdir c; mv b c; chmod -R 700 c; rm -r a c": false,
		"mkdir -p " + formatPath(1000) + "; cp -r a b":                                           true,
		"mkdir -p " + formatPath(40) + " b/" + formatPath(40) + "; cp -r b " + formatPath(40):    true,
		"mkdir -p " + formatPath(40) + " b/" + formatPath(40) + "; mv b " + formatPath(40):       true,
	} {
		client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply := client.RunCommand("cd /tmp; " + command)
		runtime.ReadMemStats(&after)
		if size := after.TotalAlloc - before.TotalAlloc; reply[0].IsRefusal() != expectsRefusal || size > allocationLimit {
			t.Errorf("%.30q allocated %d bytes and replied %.60q, expected a refusal: %t", command, size, reply.GetText(shell.KindStderr), expectsRefusal)
		}
	}
}
