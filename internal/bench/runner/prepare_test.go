package runner

import (
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/lab"
)

func TestPreparedRunHasItsHostKeys(t *testing.T) {
	directory := t.TempDir()
	settings := history.Settings{Overrides: workload.Overrides{Scale: 1}, SampleShare: 1}
	testenv.RequireNoError(t, Prepare(t.Context(), directory, "../../../test/checker/testdata/visits.yaml", settings, lab.Options{}))
	// Three decoys have six addresses, and each key has two primes.
	if primes, err := os.ReadDir(filepath.Join(directory, LabDirectoryName, "identities", "primes")); len(primes) < 12 {
		t.Errorf("%d primes are stored, expected at least 12 (error %v)", len(primes), err)
	}
}
