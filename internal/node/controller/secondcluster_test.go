package controller

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/rpc"
)

// startErasedFounder restarts controller-1 without data, with a file that lists no other controller.
func (c *testCluster) startErasedFounder() *testCluster {
	c.stop[0]()
	testenv.RequireNoError(c.t, os.RemoveAll(c.deployment.Controllers[0].Directory))
	founder := newCluster(c.t, c.deployment.Path, regexp.MustCompile(`(?m)^.*name: controller-[23].*\n`).ReplaceAll(c.deployment.Source, nil))
	founder.launchController(0, false)
	return founder
}

func (c *testCluster) waitForDrains(index int, expected ...string) {
	testenv.WaitUntil(c.t, "the controller has the drains", func() bool { return slices.Equal(c.waitForStatus(index).Settings.Drained, expected) })
}

func TestErasedFounderWithItsFirstInventoryRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	c.storeChange(control.Change{Drain: map[string]bool{"cheap-1": true}})
	founder := c.startErasedFounder()
	founder.waitForDrains(0, "cheap-1")
	founder.storeChange(control.Change{Drain: map[string]bool{"full-1": true}})
	c.waitForDrains(1, "cheap-1", "full-1")
}

func TestErasedFounderTakesANodesSettingsOnlyAfterAskingTheirControllers(t *testing.T) {
	t.Parallel()
	for _, areOthersErased := range []bool{false, true} {
		c := startCluster(t, string(config.ExampleFile))
		c.storeChange(control.Change{Drain: map[string]bool{"cheap-1": true}})
		c.waitForDrains(0, "cheap-1")
		cached, err := callController(c, 0, "switch-1", control.Poll, control.Report{})
		testenv.RequireNoError(t, err)
		restoreSettings := func() error {
			_, err := callController(c, 0, "switch-1", control.RestoreSettings, control.SignedSettings{Settings: *cached.Settings, Signature: *cached.Signature})
			return err
		}
		if c.stopControllers(); areOthersErased {
			c.eraseControllers()
		}
		founder := c.startErasedFounder()
		founder.waitForStatus(0)
		if err := restoreSettings(); !errors.Is(err, rpc.ErrUnavailable) {
			t.Fatalf("while the other controllers are down, the restoration gives the error %v", err)
		}
		c.launchController(1, false)
		c.launchController(2, false)
		testenv.WaitUntil(t, "the founder serves again", func() bool { return restoreSettings() == nil })
		founder.storeChange(control.Change{Drain: map[string]bool{"full-1": true}})
		c.waitForDrains(1, "cheap-1", "full-1")
		founder.stop[0]()
		c.stopControllers()
	}
}
