package controller

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
)

func (c *testCluster) storeChange(change control.Change) (version int64) {
	testenv.WaitUntil(c.t, "the change is stored", func() bool {
		var err error
		version, err = callController(c, 0, config.OperatorName, control.ApplyChange, change)
		return err == nil
	})
	return version
}

// cacheVersion runs the node name until it has version.
func (c *testCluster) cacheVersion(name string, version int64) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	node, _ := c.deployment.FindNode(name)
	testenv.RequireNoError(c.t, os.MkdirAll(node.Directory, 0o700))
	member, err := control.Join(ctx, c.deployment, c.loadCredentials(name), node)
	testenv.RequireNoError(c.t, err)
	testenv.WaitUntil(c.t, name+" has the version", func() bool { return member.GetState().Version >= version })
}

func (c *testCluster) eraseControllers() {
	c.stopControllers()
	for _, node := range c.deployment.Controllers {
		testenv.RequireNoError(c.t, os.RemoveAll(node.Directory))
	}
}

func TestErasedControllersRestoreTheNewestCachedSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	c.cacheVersion("proxy-1", c.storeChange(control.Change{Drain: map[string]bool{"cheap-1": true}}))
	inventory := slices.Concat(c.deployment.Source, []byte("sinkhole_directory: downloads\n"))
	version := c.storeChange(control.Change{
		Inventory: inventory, Drain: map[string]bool{"cheap-1": false, "full-1": true, "proxy-2": true},
		Revocations: pki.Revocations{config.MonitorName: time.Now().Add(-48 * time.Hour)},
	})
	c.cacheVersion("switch-1", version)
	c.eraseControllers()
	c.startControllers(0, 1, 2)

	// The operator comes first, then the outdated node, and then the current one.
	rules := c.applyRules("later")
	c.cacheVersion("proxy-1", c.storeChange(control.Change{Drain: map[string]bool{"proxy-2": false, "proxy-3": true}})+1)
	member := c.joinNode("switch-1")
	member.Watch(func(state control.State) {
		if filepath.Base(state.Deployment.SinkholeDirectory) != "downloads" {
			t.Errorf("version %d has the controllers' first inventory", state.Version)
		}
	})
	c.waitForRules(member, rules)
	if settings := c.waitForStatus(1).Settings; !slices.Equal(settings.Drained, []string{"full-1", "proxy-3"}) || len(settings.Revocations) != 1 || settings.Version <= version {
		t.Errorf("version %d after %d has the drains %q and the revocations %v", settings.Version, version, settings.Drained, settings.Revocations)
	}
}

func TestNodeCannotForgeSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	update, err := callController(c, 0, "proxy-1", control.Poll, control.Report{})
	testenv.RequireNoError(t, err)
	forged := *update.Settings
	forged.Version++
	own, err := forged.SignWith(c.loadCredentials("proxy-1"))
	testenv.RequireNoError(t, err)
	for _, signature := range []*pki.Signature{update.Signature, own, {}} {
		_, err := callController(c, 0, "proxy-1", control.RestoreSettings, control.SignedSettings{Settings: forged, Signature: *signature})
		if err == nil || !strings.Contains(err.Error(), "no valid signature") {
			t.Errorf("error = %v, expected a refusal", err)
		}
	}
}

func TestSettingsOfAnEarlierAuthorityAreOvertaken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	const versionLead = 60 // seconds
	var version int64
	for range versionLead {
		version = c.storeChange(control.Change{})
	}
	c.cacheVersion("switch-1", version)
	c.eraseControllers()
	testenv.RequireNoError(t, os.RemoveAll(c.deployment.PKIDirectory))
	c = newCluster(t, c.deployment.Path, c.deployment.Source)
	c.startControllers(0, 1, 2)
	member := c.joinNode("switch-1")
	testenv.WaitUntil(t, "the switch has registered", func() bool { return len(c.waitForStatus(0).Members) == 1 })
	if _, err := callController(c, 0, config.OperatorName, control.ApplyChange, control.Change{}); err == nil || !strings.Contains(err.Error(), "config apply") {
		t.Errorf("a change without an inventory gives error %v, expected a refusal", err)
	}
	version = c.storeChange(control.Change{Inventory: c.deployment.Source})
	testenv.WaitUntil(t, "the switch has the version", func() bool { return member.GetState().Version == version })
}

func TestControllersRestartWithoutARemovedOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	c.stop[2]()
	inventory := regexp.MustCompile(`(?m)^.*name: controller-3.*\n(    .*\n)*`).ReplaceAll(c.deployment.Source, nil)
	if bytes.Equal(inventory, c.deployment.Source) {
		t.Fatal("the example has no controller-3")
	}
	c.storeChange(control.Change{Inventory: inventory})
	c.stopControllers()
	c.startControllers(0, 1)
}

func TestNodesRestartOnTheirCachesAndLocalTunnelPort(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	version := c.storeChange(control.Change{Inventory: slices.Concat(c.deployment.Source, []byte("steering: {tunnel_port: 4799}\n"))})
	c.cacheVersion("switch-1", version)
	c.stopControllers()
	c.deployment = new(*c.deployment)
	c.deployment.Rules = filepath.Join(t.TempDir(), "rules.yaml")
	testenv.RequireNoError(t, os.WriteFile(c.deployment.Rules, []byte("version: 1\nescalat: {}"), 0o600))
	c.startControllers(0, 1, 2)
	if state := c.joinNode("switch-1").GetState(); state.Version != version || state.Deployment.Steering.TunnelPort != c.deployment.Steering.TunnelPort {
		t.Errorf("version = %d, tunnel_port = %d, expected %d and that of the local file", state.Version, state.Deployment.Steering.TunnelPort, version)
	}
}

func TestRestartedNodeKeepsItsLastAcceptedSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	expected := c.applyRules("accepted")
	startNode := func() (*control.Member, *atomic.Bool) {
		member, hasAccepted := c.joinNode("capture-1"), new(atomic.Bool)
		member.Watch(func(state control.State) {
			if bytes.Contains(state.Rules, []byte("[rejected")) {
				member.RejectState(state, os.ErrInvalid)
			} else {
				hasAccepted.Store(bytes.Equal(state.Rules, expected))
			}
		})
		return member, hasAccepted
	}
	member, _ := startNode()
	c.waitForRules(member, expected)
	c.waitForRules(member, c.applyRules("rejected1"))
	c.waitForRules(member, c.applyRules("rejected2"))
	if _, hasAccepted := startNode(); !hasAccepted.Load() {
		t.Error("the restarted node lacks the settings that it last accepted")
	}
}

func TestRestoreDiscardsTheChangesOfARevokedOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	stolen := control.NewClient(c.deployment.Controllers, c.loadCredentials(config.OperatorName))
	defer stolen.Close()
	revocations, err := pki.Revoke(c.deployment.PKIDirectory, config.OperatorName, pki.RoleOperator)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.Remove(filepath.Join(c.deployment.PKIDirectory, "revoked.json")))
	// The inventory also lacks one of the controllers that will start again.
	inventory := regexp.MustCompile(`.*name: controller-3.*\n`).ReplaceAll(c.deployment.Source, nil)
	c.cacheVersion("switch-1", c.storeChange(control.Change{Inventory: inventory, Revocations: revocations}))
	expected := c.waitForStatus(0).Settings
	c.eraseControllers()
	c.startControllers(0, 1, 2)
	testenv.WaitUntil(t, "the stolen key makes a change", func() bool {
		_, err := control.Call(t.Context(), stolen, control.ApplyChange, control.Change{Rules: []byte("version: 1\n"), Drain: map[string]bool{"proxy-1": true}})
		return err == nil
	})
	c.joinNode("switch-1")
	testenv.WaitUntil(t, "the settings are restored", func() bool { return c.waitForStatus(0).Settings.Lineage.RestoredVersion > 0 })
	if actual := c.waitForStatus(0).Settings; len(actual.Drained) > 0 || !bytes.Equal(actual.Rules, expected.Rules) || !bytes.Equal(actual.Inventory, expected.Inventory) {
		t.Errorf("drained = %q, rules = %.20q, inventory restored: %t", actual.Drained, actual.Rules, bytes.Equal(actual.Inventory, expected.Inventory))
	}
}
