package pool

import (
	"testing"

	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

func TestLocalAgentIsReachedWithEitherSocket(t *testing.T) {
	for name, disableOther := range map[string]func(*testCluster){
		"Unix": func(c *testCluster) { c.agents[0].paused.Store(true) },
		"TCP":  func(c *testCluster) { c.inventory[0].Socket += ".missing" },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			disableOther(c)
			readSlotID(t, openLease(t, c.startPoolOn(t, "machine-0"), newRequest(protocol.Cheap)))
		})
	}
}

func TestOnlyAProxyGetsAShortcutAndOnlyToAConfiguredHost(t *testing.T) {
	c := startCluster(t, 1)
	c.startPool(t)
	for _, request := range []struct {
		role          pki.Role
		hostName      string
		expectedCount int
	}{{pki.RoleProxy, "host-0", 2}, {pki.RoleProxy, "unknown", 0}, {pki.RoleCapture, "host-0", 0}} {
		settings := c.authority.Issue(string(request.role), request.role).ClientConfig(pki.RoleAgent)
		conns, err := link.RequestShortcut(t.Context(), c.inventory[0].Socket, settings, request.hostName)
		if len(conns) != request.expectedCount || (err == nil) != (len(conns) > 0) {
			t.Errorf("%+v gave %d sockets and the error %v", request, len(conns), err)
		}
		for _, conn := range conns {
			conn.Close()
		}
	}
}
