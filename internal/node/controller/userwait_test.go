package controller

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
)

func TestErasedControllersRefuseARevokedOperatorBeforeTheFirstPoll(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	c.expectRefusalBeforeTheFirstPoll(func() {
		c.eraseControllers()
		for index := range c.deployment.Controllers {
			c.launchController(index, false)
		}
	})
}

func TestRestoredControllersRefuseARevokedOperatorBeforeTheFirstPoll(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	c.applyRules("backup")
	c.expectRefusalBeforeTheFirstPoll(c.backUpDisks())
}

// expectRefusalBeforeTheFirstPoll revokes the operator. loseRevocation must restart the controllers, and not wait for them.
func (c *testCluster) expectRefusalBeforeTheFirstPoll(loseRevocation func()) {
	t := c.t
	stolen := control.NewClient(c.deployment.Controllers[:1], c.loadCredentials(config.OperatorName))
	defer stolen.Close()
	revocations, err := pki.Revoke(c.deployment.PKIDirectory, config.OperatorName, pki.RoleOperator)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.Remove(filepath.Join(c.deployment.PKIDirectory, "revoked.json")))
	c.storeChange(control.Change{Revocations: revocations})
	c.waitForStatus(0)
	cached, err := callController(c, 0, "switch-1", control.Poll, control.Report{})
	testenv.RequireNoError(t, err)
	loseRevocation()
	// A node without a cache shows that the controller serves, and must not end the wait.
	testenv.WaitUntil(t, "the controller answers", func() bool {
		_, err := callController(c, 0, "proxy-1", control.Poll, control.Report{})
		return err == nil
	})

	sent, result := make(chan struct{}), make(chan error, 1)
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { close(sent) }}
	go func() {
		_, err := control.Call(httptrace.WithClientTrace(t.Context(), trace), stolen, control.GetStatus, struct{}{})
		result <- err
	}()
	<-sent
	_, err = callController(c, 0, "switch-1", control.RestoreSettings, control.SignedSettings{Settings: *cached.Settings, Signature: *cached.Signature})
	testenv.RequireNoError(t, err)
	if <-result == nil {
		t.Error("the revoked operator has read the settings")
	}
}

func TestControllersRefuseUsersUntilMostNodesHaveRegistered(t *testing.T) {
	t.Parallel()
	for name, prepareLoss := range map[string]func(*testCluster) (restart func()){
		"backups": (*testCluster).backUpDisks,
		"erased": func(c *testCluster) func() {
			return func() {
				c.eraseControllers()
				for index := range c.deployment.Controllers {
					c.launchController(index, false)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startCluster(t, string(config.ExampleFile)).expectRefusalWhileMostNodesAreDown(prepareLoss)
		})
	}
}

// expectRefusalWhileMostNodesAreDown gives a revocation to the smallest majority of the nodes.
func (c *testCluster) expectRefusalWhileMostNodesAreDown(prepareLoss func(*testCluster) (restart func())) {
	t := c.t
	nodes := c.deployment.ListNodes()[len(c.deployment.Controllers):]
	informed, others := nodes[:len(nodes)/2+1], nodes[len(nodes)/2+1:]
	c.applyRules("backup")
	for _, node := range nodes {
		c.cacheVersion(node.Name, 2) // A backup has these registrations.
	}
	restart := prepareLoss(c)
	stolen := control.NewClient(c.deployment.Controllers[:1], c.loadCredentials(config.OperatorName))
	defer stolen.Close()
	revocations, err := pki.Revoke(c.deployment.PKIDirectory, config.OperatorName, pki.RoleOperator)
	testenv.RequireNoError(t, errors.Join(err, os.Remove(filepath.Join(c.deployment.PKIDirectory, "revoked.json"))))
	version := c.storeChange(control.Change{Revocations: revocations})
	for _, node := range informed {
		c.cacheVersion(node.Name, version)
	}

	c.waitsForNodes = true
	restart()
	for _, node := range others {
		c.joinNode(node.Name)
	}
	testenv.WaitUntil(t, "the other nodes have registered", func() bool {
		_, err := control.Call(t.Context(), stolen, control.GetStatus, struct{}{})
		if err == nil {
			t.Fatal("the revoked operator has read the settings")
		}
		return strings.Contains(err.Error(), fmt.Sprintf("and %d have", len(others)))
	})
	for _, node := range informed[:len(informed)-len(others)] {
		c.joinNode(node.Name)
	}
	if status := c.waitForStatus(0); len(status.Settings.Revocations) != 1 {
		t.Errorf("revocations = %v, expected %v", status.Settings.Revocations, revocations)
	}
	if _, err := control.Call(t.Context(), stolen, control.GetStatus, struct{}{}); err == nil {
		t.Error("the revoked operator has read the settings")
	}
}

func TestNodeRefusesSettingsOfAnAuthorThatItKnowsAsRevoked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	c.storeChange(control.Change{Drain: map[string]bool{"proxy-1": true}})
	// Without a signature, the node cannot give its revocation to the controllers.
	cached := c.waitForStatus(0).Settings
	cached.Version, cached.Lineage, cached.Revocations = 2, control.Lineage{}, pki.Revocations{config.OperatorName: time.Now()}
	node, _ := c.deployment.FindNode("switch-1")
	content, err := json.Marshal(map[string]any{"format_version": 1, "settings": cached})
	testenv.RequireNoError(t, errors.Join(err, os.MkdirAll(node.Directory, 0o700), os.WriteFile(filepath.Join(node.Directory, control.CacheFileName), content, 0o600)))
	member := c.joinNode(node.Name)
	testenv.WaitUntil(t, "the node has judged the settings", func() bool {
		return member.GetState().Version != cached.Version || strings.Contains(c.waitForStatus(0).Members[node.Name].Failure, "revoked certificate")
	})
	if version := member.GetState().Version; version != cached.Version {
		t.Errorf("version = %d, expected %d", version, cached.Version)
	}
}
