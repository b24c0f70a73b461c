package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/hrtimer"
	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/node/agent"
	"decoysplice/internal/node/decoyhost/changefeed"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session/pace"
)

// The timeouts are long, so that a busy machine causes no abort or fallback.
const testRules = `{version: 1, hold_timeout_ms: 60000, vote_deadline_ms: 60000, escalate: {ssh: [trigger]}, risky: {ssh: [risky]}, giveaway: [cowrie]}`

// testProxy is a server with a real pool, agent and capture nodes, and no kernel rules.
type testProxy struct {
	*server
	t        *testing.T
	captures *capturetest.Cluster
	host     testHost
}

// testHost answers each command with the number of commands that its leg has run.
type testHost struct {
	openCount, crashCount atomic.Int64
	// earlySize is the size of the reply to "trigger flood".
	earlySize atomic.Int64
	// turn delays all replies while it is locked.
	turn sync.RWMutex
}

func (*testHost) HandleFrame(link.Frame) error                 { return nil }
func (*testHost) ConfirmRules() error                          { return nil }
func (*testHost) LendTap(_ string, openTap func() error) error { return openTap() }
func (*testHost) EnableInterface(string) error                 { return nil }
func (*testHost) AcceptForeignReplies(string) error            { return nil }

func (*testHost) DisableInterface(string) error { return nil }

func (h *testHost) Open(_ context.Context, request link.OpenRequest) (protocol.Conn, error) {
	h.openCount.Add(1)
	opened := &testDecoy{host: h, name: request.Decoy}
	opened.Conn = decoy.NewConn(opened, protocol.EndMarker(0))
	if !strings.HasPrefix(request.Decoy, "full") {
		return opened, nil
	}
	source := changefeed.Source{Slot: opened, Encode: func(record []byte, _ bool) ([]byte, error) { return record, nil }}
	return &lateRecorder{Session: new(changefeed.Feed).OpenSession(opened, source, 0), host: h}, nil
}

// lateRecorder applies the request for changes only once it has returned testHost.earlySize bytes.
type lateRecorder struct {
	*changefeed.Session
	host     *testHost
	readSize int64
}

func (c *lateRecorder) RecordChanges() {
	if c.host.earlySize.Load() == 0 {
		c.Session.RecordChanges()
	}
}

func (c *lateRecorder) Read() (protocol.Message, error) {
	output, err := c.Session.Read()
	if c.readSize += int64(len(output.Data)); c.host.earlySize.Load() > 0 && c.readSize >= c.host.earlySize.Load() {
		c.Session.RecordChanges()
	}
	return output, err
}

// TakeRecord reports a slot in which no command writes.
func (d *testDecoy) TakeRecord(_ context.Context, record io.Writer) (decoy.RecordKind, error) {
	if d.hasBaseline {
		return decoy.RecordNone, nil
	}
	d.hasBaseline = true
	_, err := io.WriteString(record, d.name)
	return decoy.RecordBase, err
}

const floodPieceSize = 64 << 10

type testDecoy struct {
	protocol.Conn
	host         *testHost
	name         string
	commandCount int
	hasBaseline  bool
	closeOnce    sync.Once
}

func (d *testDecoy) Respond(input protocol.Message) ([]protocol.Message, bool) {
	d.host.turn.RLock()
	defer d.host.turn.RUnlock()
	d.commandCount++
	reply := fmt.Sprint(d.commandCount)
	switch {
	case input.Command == "trigger" && strings.HasPrefix(d.name, "full"):
		reply += " full"
	case input.Command == "trigger flood":
		piece := protocol.Message{Kind: shell.KindData, Flags: protocol.Stream, Data: make([]byte, floodPieceSize)}
		return append(slices.Repeat([]protocol.Message{piece}, int(d.host.earlySize.Load())/floodPieceSize), protocol.EndMarker(0)), false
	case input.Command == "risky" && d.name == "cheap-0":
		reply += " cowrie"
	case input.Command == "crash" && d.host.crashCount.CompareAndSwap(0, 1):
		reply = "crash"
	}
	return []protocol.Message{{Kind: shell.KindData, Flags: protocol.End, Data: []byte(reply)}}, false
}

func (d *testDecoy) Read() (protocol.Message, error) {
	output, err := d.Conn.Read()
	if string(output.Data) == "crash" {
		return protocol.Message{}, errors.New("injected crash")
	}
	return output, err
}

func (d *testDecoy) Close() error {
	d.closeOnce.Do(func() { d.host.openCount.Add(-1) })
	return d.Conn.Close()
}

func listenLoopback(t *testing.T) (net.Listener, netip.AddrPort) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	return listener, listener.Addr().(*net.TCPAddr).AddrPort()
}

func startTestProxy(t *testing.T) *testProxy {
	p := &testProxy{t: t, server: &server{node: config.Node{Directory: t.TempDir()}}, captures: capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})}
	current := &settings{deployment: &config.Deployment{Sessions: config.Sessions{FollowerDebt: time.Nanosecond, TranscriptLimitMiB: 64, TranscriptTotalMiB: 1024}}}
	var errs [3]error
	current.rules, errs[0] = rules.Parse("rules", []byte(testRules))
	current.catalog, errs[1] = verify.LoadCatalog()
	p.scheduler, errs[2] = hrtimer.NewScheduler()
	testenv.RequireNoError(t, errors.Join(errs[:]...))
	t.Cleanup(func() { p.scheduler.Close() })
	p.settings.Store(current)
	p.capture = p.captures.NewWriter("proxy")
	p.startDecoys()
	p.registerMetrics(monitor.New())
	return p
}

func (p *testProxy) startDecoys() {
	t, authority := p.t, pkitest.New(p.t)
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	hostListener, hostAddress := listenLoopback(t)
	servers.Go(func() {
		link.Serve(t.Context(), hostListener, func(context.Context, *link.Control) link.Handler { return &p.host })
	})
	host := config.DecoyHost{Name: "host", Address: hostAddress.Addr(), Port: hostAddress.Port()}
	for index, tier := range []protocol.Tier{protocol.Cheap, protocol.Cheap, protocol.Cheap, protocol.Full, protocol.Full} {
		host.Decoys = append(host.Decoys, config.Decoy{Name: fmt.Sprint(tier, "-", index), Tier: tier, Protocols: []string{"ssh"}, SessionLimit: 1000})
	}
	running, err := agent.New(agent.Options{Hosts: []config.DecoyHost{host}, GracePeriod: time.Minute, Firewall: &p.host})
	testenv.RequireNoError(t, err)
	local, err := netio.ListenUnix(filepath.Join(t.TempDir(), "s"), 0o600)
	testenv.RequireNoError(t, err)
	listener, address := listenLoopback(t)
	security := authority.Issue("agent", pki.RoleAgent).ServerConfig(pki.RoleProxy)
	servers.Go(func() { running.Serve(t.Context(), listener, local, security) })
	p.decoys = pool.New(pool.Options{Machine: "proxy", GracePeriod: time.Minute, TLS: authority.Issue("proxy", pki.RoleProxy).ClientConfig(pki.RoleAgent)})
	t.Cleanup(p.decoys.Close)
	p.decoys.SetAgents([]config.Agent{{Node: config.Node{Name: "agent", Machine: "agent", Address: address}, Hosts: []config.DecoyHost{host}}}, pool.Position{})
	testenv.WaitUntil(t, "the decoys are available", p.decoys.Ready)
}

// testAttacker takes the place of an adapter, and keeps its write barrier.
type testAttacker struct {
	t               *testing.T
	socket          *capturedConn
	inputs, outputs chan protocol.Message
	closeReason     chan string
}

func (p *testProxy) startSession() *testAttacker {
	return p.startWrappedSession(func(a *testAttacker) protocol.Conn { return a })
}

func (p *testProxy) startWrappedSession(wrap func(*testAttacker) protocol.Conn) *testAttacker {
	sessionID := record.NewSessionID()
	c := &connection{
		server: p.server, settings: p.settings.Load(), adapter: adapters.New(nil)["ssh"], profile: profile{latency: pace.NewModels(&persona.Persona{})},
		binding: protocol.Binding{SessionID: sessionID.String(), Protocol: "ssh", StartTime: time.Now()},
	}
	c.socket.ctx, c.socket.log, c.socket.waitSeconds = p.t.Context(), p.capture.OpenStream(sessionID), p.metrics.captureWait
	c.socket.capacityContext, c.socket.queue.changed.L = c.socket.ctx, &c.socket.queue.mutex
	a := &testAttacker{p.t, &c.socket, make(chan protocol.Message), make(chan protocol.Message, 1000), make(chan string, 1)}
	go func() {
		c.joinVisit()
		defer c.leaveVisit()
		if err := c.enterVisit(); err != nil {
			p.t.Error(err)
		}
		r := newRelay(c, wrap(a))
		c.relay.Store(r)
		p.relays.Store(r.binding.SessionID, r)
		reason := r.run()
		c.socket.log.Close()
		a.closeReason <- reason
	}()
	return a
}

func (a *testAttacker) Read() (protocol.Message, error) {
	input, isOpen := <-a.inputs
	if !isOpen {
		return input, io.EOF
	}
	return input, nil
}

func (a *testAttacker) Write(outputs ...protocol.Message) error {
	err := a.socket.waitForBarrier()
	for _, output := range outputs {
		if err == nil && len(output.Data) > 0 {
			a.outputs <- output
		}
	}
	return err
}

func (a *testAttacker) Close() error {
	close(a.outputs)
	return nil
}

func (a *testAttacker) sendCommand(command string) {
	a.inputs <- protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte(command), Command: command}
}

func (a *testAttacker) expectReply(expected string) {
	a.t.Helper()
	if output := <-a.outputs; string(output.Data) != expected {
		a.t.Errorf("the reply is %q, expected %q", output.Data, expected)
	}
}

func (a *testAttacker) runCommand(command, expected string) {
	a.t.Helper()
	a.sendCommand(command)
	a.expectReply(expected)
}

func (a *testAttacker) endSession() {
	a.t.Helper()
	if len(a.closeReason) > 0 {
		a.t.Error("the session has ended before the attacker's close")
	}
	close(a.inputs)
	// A testDecoy answers the half-close with its own, which comes first if the last Write has not returned yet.
	if reason := <-a.closeReason; reason != "attacker closed" && reason != "decoy closed" {
		a.t.Errorf("the session ended with %q", reason)
	}
}
