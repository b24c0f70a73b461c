package testenv

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// expectedDurations has the longest lines of a run's durations.txt. It decides only the order of admission.
//
//go:embed durations.txt
var expectedDurations string

var packageDirectory, _ = os.Getwd()

// FindModuleRoot returns the checkout of the package under test.
var FindModuleRoot = sync.OnceValue(func() string {
	directory := packageDirectory
	for directory != filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory
		}
		directory = filepath.Dir(directory)
	}
	return packageDirectory
})

// GetOutputDirectory creates and returns the directory bin/test/ELEMENTS of the checkout, which outlives the test.
func GetOutputDirectory(t testing.TB, elements ...string) string {
	t.Helper()
	directory := filepath.Join(FindModuleRoot(), "bin", "test", filepath.Join(elements...))
	RequireNoError(t, os.MkdirAll(directory, 0o755))
	return directory
}

// GetQualifiedName returns PACKAGE.TEST.
func GetQualifiedName(t testing.TB) string { return filepath.Base(packageDirectory) + "." + t.Name() }

func getExpectedDuration(t testing.TB) time.Duration {
	for line := range strings.Lines(expectedDurations) {
		if seconds, name, _ := strings.Cut(strings.TrimSpace(line), " "); name == GetQualifiedName(t) {
			duration, _ := time.ParseDuration(seconds + "s")
			return duration
		}
	}
	return 0
}

// recordDuration exists because the durations that go test prints include the wait for admission.
func recordDuration(t testing.TB, duration time.Duration) {
	appendOutputLine(t, "durations.txt", fmt.Sprintf("%.0f %s", duration.Seconds(), GetQualifiedName(t)))
}

// appendOutputLine appends line to the file bin/test/NAME, which all test processes share.
func appendOutputLine(t testing.TB, name, line string) {
	file, err := os.OpenFile(filepath.Join(GetOutputDirectory(t), name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	RequireNoError(t, err)
	defer file.Close()
	_, err = fmt.Fprintln(file, line)
	RequireNoError(t, err)
}
