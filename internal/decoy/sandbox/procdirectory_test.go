package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestListPIDsFindsProcessesInAnyOrderOfEntries(t *testing.T) {
	listPIDs := func(path string) []string {
		directory, err := os.Open(path)
		testenv.RequireNoError(t, err)
		defer directory.Close()
		return slices.Sorted(slices.Values(procDirectory{directory}.listPIDs()))
	}
	if pids := listPIDs("/proc"); !slices.Contains(pids, strconv.Itoa(os.Getpid())) || slices.Contains(pids, "self") {
		t.Errorf("/proc has the PIDs %q, expected %d among only numbers", pids, os.Getpid())
	}
	directory := t.TempDir()
	for _, name := range []string{"1", "meminfo", "702"} {
		testenv.RequireNoError(t, os.Mkdir(filepath.Join(directory, name), 0o755))
	}
	if pids, expected := listPIDs(directory), []string{"1", "702"}; !slices.Equal(pids, expected) {
		t.Errorf("the PIDs are %q, expected %q", pids, expected)
	}
}
