package shell_test

import (
	_ "embed"
	"fmt"
	"os"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

//go:embed testdata/reconnaissance.txt
var reconnaissanceLines string

// Each line has a session of its own, whose identity differs from those that were learned.
func TestReconnaissanceMatchesSandbox(t *testing.T) {
	testenv.Require(t, os.Geteuid() == 0, "without root, slots do not follow the host model")
	for index, line := range strings.Split(strings.TrimSpace(reconnaissanceLines), "\n") {
		for _, user := range []string{"root", "admin"} {
			t.Run(fmt.Sprint(user, " line ", index+1), func(t *testing.T) {
				pair := openPair(t, user)
				pair.expectExact(runCommand(line))
				if strings.HasSuffix(line, "# exec only") {
					return
				}
				pair.expectExact(startTerminal("xterm", 500))
				pair.expectExact(typeLine(line))
			})
		}
	}
}
