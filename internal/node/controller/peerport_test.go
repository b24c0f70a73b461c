package controller

import (
	"bytes"
	"net/http"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
)

func TestRevokedControllerIsRefusedAndItsReplacementJoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	stolen := c.loadCredentials("controller-3")
	transport := &http.Transport{TLSClientConfig: stolen.ClientConfig(pki.RoleController)}
	defer transport.CloseIdleConnections()
	reachesEtcd := func(index int) bool {
		response, err := (&http.Client{Transport: transport}).Get(getPeerURL(c.deployment.Controllers[index]).JoinPath("members").String())
		if err == nil {
			response.Body.Close()
		}
		return err == nil
	}
	testenv.WaitUntil(t, "the key reaches etcd", func() bool { return reachesEtcd(0) })
	revocations, err := pki.Revoke(c.deployment.PKIDirectory, stolen.Name, stolen.Role)
	testenv.RequireNoError(t, err)
	c.storeChange(control.Change{Revocations: revocations})
	for index := range 2 {
		c.waitForStatus(index)
		if reachesEtcd(index) {
			t.Errorf("the revoked key reaches the etcd member %d", index)
		}
	}
	expected := c.applyRules("later")
	c.stop[2]()
	c.startControllers(2)
	if actual := c.waitForStatus(2).Settings.Rules; !bytes.Equal(actual, expected) {
		t.Errorf("rules = %q, expected %q", actual, expected)
	}
}
