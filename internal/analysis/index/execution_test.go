package index

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/protocol/event"
)

func TestInputOfAnInlineProgramHasNotRun(t *testing.T) {
	for expected, commands := range map[bool][]string{
		true:  {"perl /tmp/a", "perl -w /tmp/a", "perl -Mfeature=say /tmp/a", "sh -e /tmp/a", "python3 -u /tmp/a", "python3 -E /tmp/a"},
		false: {"perl -pe1 /tmp/a", "perl -lanEsay /tmp/a", "ruby -pe1 /tmp/a", "python3 -mbase64 /tmp/a", "php -r1; /tmp/a"},
	} {
		for _, command := range commands {
			arguments := strings.Fields(command)
			paths := listRunPaths(event.Program{Path: "/usr/bin/" + arguments[0], Directory: "/tmp", Arguments: arguments})
			if actual := slices.Contains(paths, "/tmp/a"); actual != expected {
				t.Errorf("%q runs /tmp/a: %t, expected %t", command, actual, expected)
			}
		}
	}
}
