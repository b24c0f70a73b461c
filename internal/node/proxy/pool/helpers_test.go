package pool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/node/agent"
	"decoysplice/internal/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// pausableListener delays all writes of its connections while paused is set.
type pausableListener struct {
	net.Listener
	ctx    context.Context
	paused atomic.Bool
}

type pausableConn struct {
	net.Conn
	listener *pausableListener
}

func listenPausable(t testing.TB) (*pausableListener, netip.AddrPort) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	return &pausableListener{Listener: listener, ctx: t.Context()}, listener.Addr().(*net.TCPAddr).AddrPort()
}

func (l *pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausableConn{Conn: conn, listener: l}, err
}

func (c pausableConn) Write(data []byte) (int, error) {
	for c.listener.paused.Load() && c.listener.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return c.Conn.Write(data)
}

// fakeHost is a decoy host whose sessions answer each Submit with their slot id.
type fakeHost struct {
	listener *pausableListener
	refusing atomic.Bool
	// slotCount counts full machines' slots that have not been released.
	slotCount atomic.Int64
	control   atomic.Pointer[link.Control]
}

func (h *fakeHost) Open(_ context.Context, request link.OpenRequest) (protocol.Conn, error) {
	if h.refusing.Load() {
		return nil, errors.New("injected refusal")
	}
	if strings.HasPrefix(request.Decoy, "full") && !request.Returning {
		h.slotCount.Add(1)
	}
	return decoy.NewConn(slotResponder(fmt.Sprint(request.Decoy, "/", request.SlotID))), nil
}

func (h *fakeHost) HandleFrame(frame link.Frame) error {
	h.slotCount.Add(-1)
	return frame.Decode(link.FrameRelease, new(uint64))
}

type slotResponder string

func (r slotResponder) Respond(input protocol.Message) ([]protocol.Message, bool) {
	if !input.Has(protocol.Submit) {
		return nil, false
	}
	return []protocol.Message{{Data: []byte(r), Flags: protocol.End}}, false
}

// fakeFirewall confirms containment unless failing is set.
type fakeFirewall struct{ failing, linksUp atomic.Bool }

func (f *fakeFirewall) ConfirmRules() error {
	if f.failing.Load() {
		return errors.New("injected failure")
	}
	return nil
}

func (f *fakeFirewall) EnableInterface(string) error {
	f.linksUp.Store(true)
	return nil
}

func (*fakeFirewall) LendTap(_ string, openTap func() error) error { return openTap() }

func (*fakeFirewall) AcceptForeignReplies(string) error { return nil }

func (f *fakeFirewall) DisableInterface(string) error {
	f.linksUp.Store(false)
	return nil
}

// testCluster has real agents. Host N has the decoys cheap-Na, cheap-Nb and
// full-N, which has fullSessionLimit slots.
type testCluster struct {
	authority *pkitest.Authority
	inventory []config.Agent
	agents    []*pausableListener
	hosts     []*fakeHost
	firewall  fakeFirewall
}

const fullSessionLimit = 2

// startCluster starts one agent for each of hostCounts.
func startCluster(t testing.TB, hostCounts ...int) *testCluster {
	c := &testCluster{authority: pkitest.New(t)}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for index, hostCount := range hostCounts {
		listener, address := listenPausable(t)
		settings := config.Agent{Node: config.Node{Name: fmt.Sprint("agent-", index), Machine: fmt.Sprint("machine-", index), Address: address}}
		for range hostCount {
			settings.Hosts = append(settings.Hosts, c.startHost(t, &servers))
		}
		server, err := agent.New(agent.Options{Hosts: settings.Hosts, ReturnTTL: time.Hour, GracePeriod: time.Minute, Firewall: &c.firewall})
		testenv.RequireNoError(t, err)
		settings.Socket = filepath.Join(t.TempDir(), "agent.sock")
		local, err := netio.ListenUnix(settings.Socket, 0o600)
		testenv.RequireNoError(t, err)
		security := c.authority.Issue(settings.Name, pki.RoleAgent).ServerConfig(pki.RoleProxy)
		servers.Go(func() { server.Serve(t.Context(), listener, local, security) })
		c.inventory, c.agents = append(c.inventory, settings), append(c.agents, listener)
	}
	return c
}

func (c *testCluster) startHost(t testing.TB, servers *sync.WaitGroup) config.DecoyHost {
	listener, address := listenPausable(t)
	started, suffix := &fakeHost{listener: listener}, fmt.Sprint("-", len(c.hosts))
	c.hosts = append(c.hosts, started)
	servers.Go(func() {
		link.Serve(t.Context(), listener, func(_ context.Context, control *link.Control) link.Handler {
			started.control.Store(control)
			return started
		})
	})
	return config.DecoyHost{Name: "host" + suffix, Address: address.Addr(), Port: address.Port(), Decoys: []config.Decoy{
		{Name: "cheap" + suffix + "a", Tier: protocol.Cheap, Persona: "web", Protocols: []string{"ssh"}},
		{Name: "cheap" + suffix + "b", Tier: protocol.Cheap, Persona: "web", Protocols: []string{"ssh"}},
		{Name: "full" + suffix, Tier: protocol.Full, Persona: "web", SessionLimit: fullSessionLimit},
	}}
}

func (c *testCluster) startPool(t testing.TB) *Pool { return c.startPoolOn(t, "proxy-machine") }

func (c *testCluster) startPoolOn(t testing.TB, machine string) *Pool {
	p := New(Options{Machine: machine, GracePeriod: time.Minute, TLS: c.authority.Issue("proxy", pki.RoleProxy).ClientConfig(pki.RoleAgent)})
	t.Cleanup(p.Close)
	p.SetAgents(c.inventory, Position{})
	waitUntilAvailable(t, p, 3*len(c.hosts))
	return p
}

func waitUntilAvailable(t testing.TB, p *Pool, expectedCount int) {
	t.Helper()
	testenv.WaitUntil(t, fmt.Sprint(expectedCount, " decoys are available"), func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		count := 0
		for _, candidate := range p.members {
			if candidate.available {
				count++
			}
		}
		return count == expectedCount
	})
}

var sessionCount atomic.Uint32

// newRequest returns the request of a new session from a new source.
func newRequest(tier protocol.Tier) Request {
	index := sessionCount.Add(1)
	return Request{Tier: tier, Binding: protocol.Binding{
		SessionID: fmt.Sprint(index), Persona: "web", Protocol: "ssh",
		Source: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)}), 40000),
		Target: netip.MustParseAddrPort("203.0.113.9:22"),
	}}
}

func openLease(t testing.TB, p *Pool, request Request) *Lease {
	t.Helper()
	lease, err := p.Open(t.Context(), request)
	testenv.RequireNoError(t, err)
	return lease
}

func readSlotID(t testing.TB, lease *Lease) string {
	t.Helper()
	testenv.RequireNoError(t, lease.Write(protocol.Message{Flags: protocol.Submit}))
	reply, err := lease.Read()
	testenv.RequireNoError(t, err)
	return string(reply.Data)
}

func expectUnavailable(t *testing.T, p *Pool, request Request) {
	t.Helper()
	if _, err := p.Open(t.Context(), request); !errors.Is(err, ErrUnavailable) {
		t.Errorf("Open returned error %v, expected ErrUnavailable", err)
	}
}

func expectFailure(t *testing.T, lease *Lease) {
	t.Helper()
	if _, err := lease.Read(); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("Read returned error %v, expected a failure", err)
	}
}
