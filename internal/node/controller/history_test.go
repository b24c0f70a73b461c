package controller

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
)

// backUpControllers returns a function that restarts all controllers on their present disks.
func (c *testCluster) backUpControllers() (restore func()) {
	launch := c.backUpDisks()
	return func() {
		launch()
		for index := range c.deployment.Controllers {
			c.waitForStatus(index)
		}
	}
}

// backUpDisks is backUpControllers with a function that does not wait for the controllers.
func (c *testCluster) backUpDisks() (launch func()) {
	backup := c.t.TempDir()
	c.stopControllers()
	for _, node := range c.deployment.Controllers {
		testenv.RequireNoError(c.t, os.CopyFS(filepath.Join(backup, node.Name), os.DirFS(node.Directory)))
	}
	c.startControllers(0, 1, 2)
	return func() {
		c.eraseControllers()
		for _, node := range c.deployment.Controllers {
			testenv.RequireNoError(c.t, os.CopyFS(node.Directory, os.DirFS(filepath.Join(backup, node.Name))))
		}
		for index := range c.deployment.Controllers {
			c.launchController(index, false)
		}
	}
}

// waitUntilFollowing runs the node name until it has the controllers' latest settings, and returns them.
func (c *testCluster) waitUntilFollowing(name string) (settings control.Settings) {
	member := c.joinNode(name)
	testenv.WaitUntil(c.t, name+" has the controllers' settings", func() bool {
		status := c.waitForStatus(0)
		settings = member.GetState().Settings
		return status.Members[name].SettingsVersion == status.Settings.Version && settings.Version == status.Settings.Version
	})
	return settings
}

func TestRestoredControllersMergeAnEarlyChangeWithTheCachedSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	c.applyRules("backup")
	restore := c.backUpControllers()
	rules := c.applyRules("lost")
	c.cacheVersion("proxy-1", c.storeChange(control.Change{Drain: map[string]bool{"cheap-1": true, "proxy-2": true}}))
	c.cacheVersion("switch-1", c.storeChange(control.Change{Drain: map[string]bool{"full-1": true}, Revocations: pki.Revocations{config.MonitorName: time.Now().Add(-48 * time.Hour)}}))
	restore()

	// The operator comes first, then the outdated node, and then the current one.
	c.storeChange(control.Change{Drain: map[string]bool{"proxy-2": false, "proxy-3": true}})
	c.waitUntilFollowing("proxy-1")
	actual := c.waitUntilFollowing("switch-1")
	if !slices.Equal(actual.Drained, []string{"cheap-1", "full-1", "proxy-3"}) || len(actual.Revocations) != 1 || !bytes.Equal(actual.Rules, rules) {
		t.Errorf("drained = %q, revocations = %v, rules restored: %t", actual.Drained, actual.Revocations, bytes.Equal(actual.Rules, rules))
	}
}

func TestRestoredControllersDiscardTheChangesOfARevokedOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	stolen := control.NewClient(c.deployment.Controllers, c.loadCredentials(config.OperatorName))
	defer stolen.Close()
	restore := c.backUpControllers()
	revocations, err := pki.Revoke(c.deployment.PKIDirectory, config.OperatorName, pki.RoleOperator)
	testenv.RequireNoError(t, errors.Join(err, os.Remove(filepath.Join(c.deployment.PKIDirectory, "revoked.json"))))
	c.cacheVersion("proxy-1", c.storeChange(control.Change{Revocations: revocations}))
	c.cacheVersion("switch-1", c.storeChange(control.Change{Drain: map[string]bool{"full-1": true}}))
	restore()
	testenv.WaitUntil(t, "the stolen key makes a change", func() bool {
		_, err := control.Call(t.Context(), stolen, control.ApplyChange, control.Change{Drain: map[string]bool{"proxy-1": true}})
		return err == nil
	})
	c.waitUntilFollowing("proxy-1")
	c.storeChange(control.Change{Drain: map[string]bool{"proxy-2": true}})
	if actual := c.waitUntilFollowing("switch-1"); !slices.Equal(actual.Drained, []string{"full-1", "proxy-2"}) || len(actual.Revocations) != 1 {
		t.Errorf("drained = %q, revocations = %v, expected full-1, proxy-2 and the operator", actual.Drained, actual.Revocations)
	}
}

func TestBackupFromBeforeAnErasureKeepsTheNewerSettings(t *testing.T) {
	t.Parallel()
	for name, erasureCount := range map[string]int{"one erasure": 1, "two erasures": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, string(config.ExampleFile))
			c.applyRules("backup")
			c.storeChange(control.Change{Inventory: c.deployment.Source, Drain: map[string]bool{"proxy-2": false}})
			restore := c.backUpControllers()
			version := c.storeChange(control.Change{Drain: map[string]bool{"full-1": true}})
			c.cacheVersion("switch-1", version)
			for range erasureCount {
				c.eraseControllers()
				c.startControllers(0, 1, 2)
				c.cacheVersion("switch-1", version+1)
				version = c.storeChange(control.Change{})
				c.cacheVersion("switch-1", version)
			}
			rules := c.applyRules("newer")
			inventory := slices.Concat(c.deployment.Source, []byte("sinkhole_directory: downloads\n"))
			c.cacheVersion("switch-1", c.storeChange(control.Change{Inventory: inventory, Drain: map[string]bool{"proxy-2": true}}))
			expected := c.waitForStatus(0).Settings
			restore()

			// proxy-1 caches an early change on top of the backup, and returns after switch-1.
			c.cacheVersion("proxy-1", c.storeChange(control.Change{Drain: map[string]bool{"proxy-3": true}}))
			for _, node := range []string{"switch-1", "proxy-1"} {
				actual := c.waitUntilFollowing(node)
				hasRules, hasInventory := bytes.Equal(actual.Rules, rules), bytes.Equal(actual.Inventory, expected.Inventory)
				if !slices.Equal(actual.Drained, []string{"full-1", "proxy-2", "proxy-3"}) || !hasRules || !hasInventory {
					t.Errorf("%s: drained = %q, rules restored: %t, inventory restored: %t", node, actual.Drained, hasRules, hasInventory)
				}
			}
		})
	}
}
