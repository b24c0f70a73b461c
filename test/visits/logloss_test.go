package visits

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestLossOfAllDisksOfASoleCellIsReported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, CaptureCount: 2, FullCount: 1, CheapCounts: map[string]int{"ssh": 1}})
	c.newVisitor(t, "ssh").expectOnce("echo content", "content")
	testenv.WaitUntil(t, "a controller has a receipt", func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.Directory, "data", "controller-*", "receipts.v1", "capture-?")) // The pattern is valid.
		return len(paths) > 0
	})
	// No writer survives that could name its batches.
	for _, action := range []func(string) error{c.EraseDisk, c.Restart} {
		for _, name := range []string{"proxy-1", "agent-1", "capture-1", "capture-2"} {
			testenv.RequireNoError(t, action(name))
		}
	}
	var output []byte
	testenv.WaitUntil(t, "both nodes answer a read", func() bool {
		var err error
		output, err = exec.CommandContext(t.Context(), c.Binary, "sessions", "list", "--dir", c.Directory).CombinedOutput()
		return err == nil || strings.Contains(string(output), "no copy left")
	})
	expectContains(t, string(output), "batches have no copy left")
	c.RunCLI(t, "capture", "accept-loss")
	c.RunCLI(t, "health", "--wait", "1m")
}
