// Package testenv holds the helpers that the tests of every package share. An
// unmet requirement on the machine skips the test, except in CI, where it fails.
package testenv

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

// HangTimeout bounds work that takes seconds of CPU time, so that a hang fails with its output.
// The race detector and a saturated machine together make such work a hundred times slower.
const HangTimeout = 10 * time.Minute

// Require skips or fails the test with reason unless satisfied is true. `make test` counts the skips.
func Require(t testing.TB, satisfied bool, reason string) {
	t.Helper()
	switch {
	case satisfied:
	case os.Getenv("CI") == "true":
		t.Fatal(reason)
	default:
		appendOutputLine(t, "skipped.txt", GetQualifiedName(t)+": "+reason)
		t.Skip(reason)
	}
}

// RequireRoot requires an effective user id of 0.
func RequireRoot(t testing.TB) {
	t.Helper()
	Require(t, os.Geteuid() == 0, "the test needs root")
}

// RequireProgram requires the executable name and returns its path.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	Require(t, err == nil, "the test needs the program "+name)
	return path
}

// RequireNoError fails the test unless err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls condition and fails the test if it stays false for a minute.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	const timeout, interval = time.Minute, 10 * time.Millisecond
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting until %s", timeout, description)
		}
	}
}
