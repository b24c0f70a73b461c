package e2e

import (
	"testing"
	"time"

	"decoysplice/internal/lab"
)

// backpressureCases need programs that only a full machine has.
var backpressureCases = []string{"unread_output", "unread_pipe", "unread_terminal_input", "many_unread_inputs"}

func TestBackpressureOnAChannelBlocksNoOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{ReturnTTL: time.Minute, CheapCounts: map[string]int{"ssh": len(backpressureCases) + 6}})
	for _, name := range append(backpressureCases, "unread_download") {
		t.Run(name, func(t *testing.T) { c.takeTarget(t, "ssh").runParamiko(name, "perl -e 1") })
	}
	for _, name := range []string{"handoff_after_unread_output", "handoff_after_a_blocked_write", "handoff_after_truncated_output"} {
		t.Run(name, func(t *testing.T) { c.takeTarget(t, "ssh").runParamiko(name, "") })
	}
	for _, name := range []string{"unread_pipe", "unread_download"} {
		t.Run(name+" on an emulator", func(t *testing.T) {
			g := c.takeTarget(t, "ssh")
			g.runParamiko(name, "")
			g.expectSession("cheap", "none")
		})
	}
}

func TestBackpressureOnAnExternalHostBlocksNoOtherChannel(t *testing.T) {
	t.Parallel()
	startClusterWithSSHHost(t, "full-ssh.yaml").takeTarget(t, "ssh").runParamiko("unread_output,unread_pipe,unread_terminal_input,unread_download", "perl -e 1")
}
