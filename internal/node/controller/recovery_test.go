package controller

import (
	"bytes"
	"os"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
)

// The snapshot has the controller's current member id, so etcd would accept its vote.
func TestRestoredSnapshotCannotOutvoteAConfirmedChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	directory, backup := c.deployment.Controllers[0].Directory, t.TempDir()
	c.stop[2]()
	c.applyRules("older")
	testenv.RequireNoError(c.t, os.CopyFS(backup, os.DirFS(directory)))
	expected := c.applyRules("confirmed")
	c.stopControllers()
	testenv.RequireNoError(c.t, os.RemoveAll(directory))
	testenv.RequireNoError(c.t, os.CopyFS(directory, os.DirFS(backup)))

	c.launchController(0, false)
	c.launchController(2, false)
	const observationPeriod = 2 * quorumTimeout
	time.Sleep(observationPeriod)
	if status, err := callController(c, 0, config.AnalystName, control.GetStatus, struct{}{}); err == nil {
		t.Errorf("two outdated controllers answered with rules %q", status.Settings.Rules)
	}
	c.launchController(1, false)
	for index := range c.stop {
		if actual := c.waitForStatus(index).Settings.Rules; !bytes.Equal(actual, expected) {
			t.Errorf("rules = %q, expected %q", actual, expected)
		}
	}
}

func TestTrustedDisksRecoverWithoutALostController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	c.stop[2]()
	expected := c.applyRules("confirmed")
	c.stopControllers()
	c.launchController(0, true)
	c.launchController(1, true)
	if actual := c.waitForStatus(0).Settings.Rules; !bytes.Equal(actual, expected) {
		t.Errorf("rules = %q, expected %q", actual, expected)
	}
}
