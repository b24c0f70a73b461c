package testenv

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// UnitTrace records the system calls of one command that its systemd unit would refuse.
type UnitTrace struct {
	// Prefix precedes the command's arguments. The started process is the command itself.
	Prefix []string
	path   string
}

// NewUnitTrace takes the paths of a unit and its drop-ins. The command may run as any user.
func NewUnitTrace(t testing.TB, unitPaths ...string) UnitTrace {
	var allowed []string
	for _, path := range unitPaths {
		content, err := os.ReadFile(path)
		RequireNoError(t, err)
		for _, setting := range regexp.MustCompile(`(?m)^SystemCallFilter=(.*)`).FindAllStringSubmatch(string(content), -1) {
			allowed = append(allowed, expandCallSets(t, strings.Fields(setting[1]))...)
		}
	}
	output, err := os.CreateTemp("", "refused-calls")
	RequireNoError(t, err)
	t.Cleanup(func() { os.Remove(output.Name()) })
	RequireNoError(t, output.Close())
	RequireNoError(t, os.Remove(output.Name())) // strace creates it, as the command's user
	return UnitTrace{path: output.Name(), Prefix: []string{
		RequireProgram(t, "strace"), "--daemonize", "--follow-forks", "--seccomp-bpf", "--quiet=all", "--signal=none",
		"--output=" + output.Name(), "--trace=!?" + strings.Join(allowed, ",?"),
	}}
}

func expandCallSets(t testing.TB, names []string) (calls []string) {
	for _, name := range names {
		if !strings.HasPrefix(name, "@") {
			calls = append(calls, name)
			continue
		}
		listing, err := exec.Command(RequireProgram(t, "systemd-analyze"), "syscall-filter", name).Output()
		RequireNoError(t, err)
		members := strings.Fields(regexp.MustCompile(`#.*`).ReplaceAllString(string(listing), ""))[1:]
		calls = append(calls, expandCallSets(t, members)...)
	}
	return calls
}

// ListRefusedCalls returns the names of the calls so far.
func (u UnitTrace) ListRefusedCalls(t testing.TB) (names []string) {
	trace, err := os.ReadFile(u.path)
	RequireNoError(t, err)
	for _, call := range regexp.MustCompile(`(?m)^\d+ +(\w+)\(`).FindAllStringSubmatch(string(trace), -1) {
		names = append(names, call[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}
