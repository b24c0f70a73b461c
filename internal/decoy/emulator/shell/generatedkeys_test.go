package shell_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

var keySeedCount = flag.Int("key-seeds", 24, "number of generated sessions of keys")

func startSizedTerminal(term string, size shell.Size) (string, func(*probe.Client) probe.Reply) {
	return "", func(c *probe.Client) probe.Reply {
		c.Setup.Terminal = &shell.Terminal{Term: term, Size: size}
		c.Start(shell.KindShell, "")
		c.Setup.Terminal = nil
		return c.ReadExchange()
	}
}

// readline does not move up to a row whose index exceeds the height of the screen.
func TestLineThatEndsAtTheEdgeBelowTheScreenMatchesReadline(t *testing.T) {
	const columnCount, prefix = 40, "root@web-07:~# true "
	for rowCount, height := range map[uint32]int{0: 24, 2: 2, 5: 5, 50: 50} {
		pair := openPair(t, "root")
		pair.expectExact(startSizedTerminal("xterm", shell.Size{Columns: columnCount, Rows: rowCount}))
		for filledCount := height; filledCount <= height+3; filledCount++ {
			pair.typeKeys("true " + strings.Repeat("x", filledCount*columnCount-len(prefix)) + "|\r")
		}
	}
}

// readline scrolls on a screen of one row, and ignores a width of one column.
func TestTerminalOfOneRowOrColumnEscalates(t *testing.T) {
	for _, size := range []shell.Size{{Columns: 80, Rows: 1}, {Columns: 1, Rows: 24}} {
		_, start := startSizedTerminal("xterm", size)
		if reply := start(openClient(t, getFixture(t).emulator.Open, newBinding("root"))); !reply.Has(protocol.Unsupported) {
			t.Errorf("a terminal of %+v starts with %+v, expected an approximate reply", size, reply)
		}
	}
}

// typeGeneratedLine prefers lengths near a right edge. It reports false once the emulator has escalated.
func (p *sessionPair) typeGeneratedLine(random *rand.Rand, columnCount int) bool {
	edits := []string{"\x7f", "\x7f", "\x7f", "\x1b[D", "\x01x", "\x17", "\x1bbx", "\x1b[Ax", "\x15"} // Each has an echo.
	size := random.IntN(columnCount)
	if random.IntN(3) > 0 {
		size = []int{1, 1, 2, 3, 7, 27}[random.IntN(6)]*columnCount - len("root@web-07:~# true ") + random.IntN(5) - 2
	}
	if !p.compareKeys("true ") {
		return false
	}
	for batchLimit := 1 + size/[]int{1, 3, 20}[random.IntN(3)]; size > 0; {
		keys := make([]byte, min(1+random.IntN(batchLimit), size, 1000))
		for index := range keys {
			keys[index] = "abc  "[random.IntN(5)]
		}
		if size -= len(keys); !p.compareKeys(string(keys)) {
			return false
		}
	}
	for random.IntN(3) == 0 {
		if !p.compareKeys(edits[random.IntN(len(edits))]) || random.IntN(2) == 0 && !p.compareKeys("x") {
			return false
		}
	}
	finalKey := []string{"\r", "\r", "\r", "\x03"}[random.IntN(4)]
	return p.compare(finalKey, func(c *probe.Client) probe.Reply {
		c.SendKeys(finalKey)
		return c.ReadUntil(func(reply probe.Reply) bool { return reply.Has(protocol.End) || reply.Has(protocol.Unsupported) })
	})
}

func TestGeneratedKeysMatchReadlineOrEscalate(t *testing.T) {
	for seed := range *keySeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			term, locale := []string{"xterm", "xterm-256color", "dumb", "vt100"}[seed%4], []string{"C", "C.UTF-8"}[random.IntN(2)]
			size := shell.Size{Columns: []uint32{0, 31, 80, 133}[random.IntN(4)], Rows: []uint32{0, 2, 6, 24}[random.IntN(4)]}
			t.Log(term, locale, size)
			pair := openPair(t, "root", "LANG="+locale)
			pair.expectExact(startSizedTerminal(term, size))
			for lineCount := 0; lineCount < 8 && pair.typeGeneratedLine(random, int(cmp.Or(size.Columns, 80))); {
				lineCount++
			}
		})
	}
}
