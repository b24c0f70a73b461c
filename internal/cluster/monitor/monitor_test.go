package monitor

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
)

type testMonitor struct {
	*Monitor
	authority *pkitest.Authority
	node      config.Node
}

func startMonitor(t *testing.T) testMonitor {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := netip.MustParseAddrPort(listener.Addr().String())
	m := testMonitor{New(), pkitest.New(t), config.Node{Name: "proxy-1", Role: pki.RoleProxy, Address: address, MetricsPort: address.Port()}}
	credentials := m.authority.Issue(m.node.Name, m.node.Role)
	go func() { _ = m.Serve(t.Context(), listener, credentials) }()
	return m
}

func (m testMonitor) fetchAs(t *testing.T, role pki.Role, path string) (string, error) {
	body, err := Fetch(t.Context(), m.authority.Issue("client-"+string(role), role), m.node, path)
	return string(body), err
}

func TestEachPathRequiresItsRole(t *testing.T) {
	m := startMonitor(t)
	m.SetReadinessCheck(func() error { return nil })
	anonymous := m.authority.Issue("anonymous", pki.RoleOperator).ClientConfig(m.node.Role)
	anonymous.Certificates = nil
	for _, path := range []string{"/metrics", "/healthz", "/readyz", ProfilePath, ProfilePath + "heap"} {
		isPublic := !strings.HasPrefix(path, ProfilePath)
		for role, isAllowed := range map[pki.Role]bool{pki.RoleOperator: true, pki.RoleMonitor: isPublic, pki.RoleAnalyst: isPublic, pki.RoleAgent: false} {
			if _, err := m.fetchAs(t, role, path); (err == nil) != isAllowed {
				t.Errorf("%s as %s gives error %v", path, role, err)
			}
		}
		client := http.Client{Transport: &http.Transport{TLSClientConfig: anonymous}}
		if response, err := client.Get("https://" + m.node.MetricsAddress().String() + path); err == nil {
			response.Body.Close()
			t.Errorf("%s answered a client without a certificate", path)
		}
	}
}

func TestReadinessNamesItsCause(t *testing.T) {
	m := startMonitor(t)
	m.SetReadinessCheck(func() error { return errors.New("no capture node") })
	if _, err := m.fetchAs(t, pki.RoleMonitor, "/readyz"); err == nil || !strings.Contains(err.Error(), "no capture node") {
		t.Errorf("error is %v, expected the cause", err)
	}
}

func TestUndeclaredLabelValueAddsNoSeries(t *testing.T) {
	m := startMonitor(t)
	m.NewCounterSet("events_total", "Events.", "cause", "declared").Increment("attacker's text")
	body, err := m.fetchAs(t, pki.RoleMonitor, "/metrics")
	if err != nil || strings.Contains(body, "attacker") || !strings.Contains(body, `decoysplice_events_total{cause="other"} 1`) {
		t.Errorf("error %v and metrics:\n%s", err, body)
	}
}
