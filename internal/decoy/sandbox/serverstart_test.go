package sandbox

import (
	"os"
	"testing"
	"testing/fstest"

	"decoysplice/internal/base/testenv"
)

// A covered file cannot be opened, like one that is absent.
func TestCoveredProcessIsChargedForAllItsThreads(t *testing.T) {
	formatStat := func(pid, tickCount string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte(pid + " (mariadbd) S 1 1 1 0 -1 0 0 0 0 0 " + tickCount + " 0 0 0 20 0 2 0 5\n")}
	}
	directory := t.TempDir()
	testenv.RequireNoError(t, os.CopyFS(directory, fstest.MapFS{
		"742/task/742/stat": formatStat("742", "3"), "742/task/743/stat": formatStat("743", "97"), "743/stat": formatStat("743", "100"),
	}))
	file, err := os.Open(directory)
	testenv.RequireNoError(t, err)
	defer file.Close()
	p := procDirectory{file}
	if stat := p.readStat("742"); parseCommandName(stat) != "mariadbd" || p.measureCPUTime("742", stat) != 100*clockTick {
		t.Errorf("the process has the stat %q and the CPU time %v, expected mariadbd and 100 ticks", stat, p.measureCPUTime("742", stat))
	}
}
