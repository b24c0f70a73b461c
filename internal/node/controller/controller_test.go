package controller

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// testCluster runs the example deployment's controllers on loopback addresses.
type testCluster struct {
	t          testing.TB
	deployment *config.Deployment
	stop       [3]func()
	// waitsForNodes applies to later starts. Other tests run few nodes, and so serve users as --trust-disk does.
	waitsForNodes bool
}

// startCluster takes the example deployment, or an extension of it.
func startCluster(t testing.TB, source string) *testCluster {
	t.Helper()
	network := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(256))
	source = strings.NewReplacer("10.10.0.", network, "rules: rules.yaml", "").Replace(source)
	c := newCluster(t, filepath.Join(t.TempDir(), config.FileName), []byte(source))
	c.startControllers(0, 1, 2)
	return c
}

func newCluster(t testing.TB, path string, source []byte) *testCluster {
	t.Helper()
	deployment, err := config.Parse(path, source)
	c := &testCluster{t: t, deployment: deployment}
	testenv.RequireNoError(c.t, err)
	_, err = pki.IssueMissing(deployment.PKIDirectory, deployment.ListCertificateRoles())
	testenv.RequireNoError(c.t, err)
	return c
}

func (c *testCluster) loadCredentials(name string) *pki.Credentials {
	credentials, err := pki.Load(c.deployment.PKIDirectory, name)
	testenv.RequireNoError(c.t, err)
	return credentials
}

func callController[Request, Response any](c *testCluster, index int, caller string, method rpc.Method[Request, Response], request Request) (Response, error) {
	client := control.NewClient(c.deployment.Controllers[index:index+1], c.loadCredentials(caller))
	defer client.Close()
	return control.Call(c.t.Context(), client, method, request)
}

func (c *testCluster) launchController(index int, trustsDisk bool) {
	node := c.deployment.Controllers[index]
	ctx, cancel := context.WithCancel(c.t.Context())
	launched := &controller{node: node, credentials: c.loadCredentials(node.Name), deployment: c.deployment, trustsDisk: trustsDisk, trustsRevocations: !c.waitsForNodes}
	result := make(chan error, 1)
	go func() { result <- launched.run(ctx, monitor.New()) }()
	c.stop[index] = sync.OnceFunc(func() {
		cancel()
		testenv.RequireNoError(c.t, <-result)
	})
	c.t.Cleanup(c.stop[index])
}

func (c *testCluster) startControllers(indexes ...int) {
	for _, index := range indexes {
		c.launchController(index, false)
	}
	for _, index := range indexes {
		c.waitForStatus(index)
	}
}

func (c *testCluster) stopControllers() {
	for _, stop := range c.stop {
		stop()
	}
}

func (c *testCluster) waitForStatus(index int) (status control.Status) {
	testenv.WaitUntil(c.t, "the controller answers", func() bool {
		var err error
		status, err = callController(c, index, config.AnalystName, control.GetStatus, struct{}{})
		return err == nil
	})
	return status
}

func (c *testCluster) applyRules(pattern string) []byte {
	content := fmt.Appendf(nil, "version: 1\nescalate: {ssh: [%s]}\n", pattern)
	testenv.WaitUntil(c.t, "the change is stored", func() bool {
		_, err := callController(c, 0, config.OperatorName, control.ApplyChange, control.Change{Rules: content})
		return err == nil
	})
	return content
}

func (c *testCluster) joinNode(name string) *control.Member {
	node, _ := c.deployment.FindNode(name)
	testenv.RequireNoError(c.t, os.MkdirAll(node.Directory, 0o700))
	member, err := control.Join(c.t.Context(), c.deployment, c.loadCredentials(name), node)
	testenv.RequireNoError(c.t, err)
	return member
}

func (c *testCluster) waitForRules(member *control.Member, expected []byte) {
	testenv.WaitUntil(c.t, "the member has the rules", func() bool { return bytes.Equal(member.GetState().Rules, expected) })
}

func TestTableFollowsMembershipAndDrain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	switchMember := c.joinNode("switch-1")
	proxyMember := c.joinNode("proxy-1")
	proxyMember.Watch(func(state control.State) { proxyMember.RejectState(state, os.ErrNotExist) })
	testenv.WaitUntil(t, "the status shows the rejection", func() bool { return c.waitForStatus(2).Members["proxy-1"].Failure == os.ErrNotExist.Error() })
	version, err := callController(c, 1, config.OperatorName, control.ApplyChange, control.Change{Drain: map[string]bool{"proxy-2": true}})
	testenv.RequireNoError(c.t, err)
	testenv.WaitUntil(t, "the table shows the registration and the drain", func() bool {
		table := switchMember.GetState().Table
		first, second := table.Proxies[0], table.Proxies[1]
		return table.Version.Settings == version && first.Registered && !first.Drained && !second.Registered && second.Drained
	})
}

func TestCertificatesAllowOnlyTheirRolesCalls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	for name, role := range c.deployment.ListCertificateRoles() {
		if _, err := callController(c, 0, name, control.ApplyChange, control.Change{}); (err == nil) != (role == pki.RoleOperator) {
			t.Errorf("a change by %s gives error %v", name, err)
		}
		transport := &http.Transport{TLSClientConfig: c.loadCredentials(name).ClientConfig(pki.RoleController), DisableKeepAlives: true}
		response, err := (&http.Client{Transport: transport}).Get(getPeerURL(c.deployment.Controllers[0]).JoinPath("members").String())
		if err == nil {
			response.Body.Close()
		}
		if (err == nil) != (role == pki.RoleController) {
			t.Errorf("an etcd peer request by %s gives error %v", name, err)
		}
	}
	if _, err := callController(c, 0, "agent-1", requestAdmission, struct{}{}); err == nil {
		t.Error("an agent was admitted to etcd")
	}
}

// The controller that missed a change and the one that lost it would form a
// majority if the latter voted before it had caught up.
func TestControllerWithEmptyOrOldDiskCatchesUp(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, string(config.ExampleFile))
			directory, backup := c.deployment.Controllers[0].Directory, t.TempDir()
			if disk == "old" {
				c.stop[0]()
				testenv.RequireNoError(c.t, os.CopyFS(backup, os.DirFS(directory)))
				c.waitForStatus(1)
				c.startControllers(0)
			}
			c.stop[2]()
			expected := c.applyRules("confirmed")
			c.stop[0]()
			testenv.RequireNoError(c.t, os.RemoveAll(directory))
			testenv.RequireNoError(c.t, os.CopyFS(directory, os.DirFS(backup)))
			c.startControllers(0, 2)
			c.stop[1]()
			if actual := c.waitForStatus(0).Settings.Rules; !bytes.Equal(actual, expected) {
				t.Errorf("rules = %q, expected %q", actual, expected)
			}
		})
	}
}

func TestNodeCachesItsSettingsOnceItsDiskWorks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	node, _ := c.deployment.FindNode("switch-1")
	cachePath := filepath.Join(node.Directory, control.CacheFileName)
	testenv.RequireNoError(t, os.MkdirAll(cachePath, 0o700)) // No file can replace it.
	expected := c.applyRules("first")
	c.waitForRules(c.joinNode("switch-1"), expected)
	testenv.RequireNoError(t, os.Remove(cachePath))
	testenv.WaitUntil(t, "the cache exists", func() bool {
		_, err := os.Stat(cachePath)
		return err == nil
	})
	c.stopControllers()
	c.waitForRules(c.joinNode("switch-1"), expected)
}

func TestNodesOutliveAllControllersAndTheirDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	expected := c.applyRules("first")
	c.waitForRules(c.joinNode("switch-1"), expected)
	c.stopControllers()
	restarted := c.joinNode("switch-1")
	c.waitForRules(restarted, expected)

	c.startControllers(0, 1, 2)
	if actual := c.waitForStatus(2).Settings.Rules; !bytes.Equal(actual, expected) {
		t.Fatalf("rules after a restart of all controllers = %q, expected %q", actual, expected)
	}

	c.stopControllers()
	for _, node := range c.deployment.Controllers {
		testenv.RequireNoError(c.t, os.RemoveAll(node.Directory))
	}
	c.startControllers(0, 1, 2)
	testenv.WaitUntil(t, "the switch has registered", func() bool { return len(c.waitForStatus(0).Members) == 1 })
	if actual := restarted.GetState().Rules; !bytes.Equal(actual, expected) {
		t.Fatalf("new controllers rolled the rules back to %q", actual)
	}
	c.waitForRules(restarted, c.applyRules("second"))
}
