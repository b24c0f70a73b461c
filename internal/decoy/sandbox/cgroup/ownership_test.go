package cgroup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

func TestOnlyCgroupsOfExitedOwnersAreRemoved(t *testing.T) {
	const otherOwner, exitedOwner = 1, 2
	directory := t.TempDir()
	own, other := formatName(ownerID, 1), formatName(otherOwner, 1)
	for _, name := range []string{own, other, formatName(exitedOwner, 1), NamePrefix + "RELEASED-1", "foreign"} {
		testenv.RequireNoError(t, os.Mkdir(filepath.Join(directory, name), 0o755))
	}
	expectRemaining := func(expected ...string) {
		t.Helper()
		removeUnused([]parent{{directory: directory}})
		entries, err := os.ReadDir(directory)
		testenv.RequireNoError(t, err)
		var actual []string
		for _, entry := range entries {
			actual = append(actual, entry.Name())
		}
		if slices.Sort(expected); !slices.Equal(actual, expected) {
			t.Errorf("%q remain, expected %q", actual, expected)
		}
	}
	lock := lockOwnership(directory, otherOwner)
	expectRemaining(own, other, "foreign")
	unix.Close(lock)
	expectRemaining(own, "foreign")
}
