package agent

import (
	"crypto/ed25519"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/protocoltest"
)

func startEchoServer(t *testing.T) netip.AddrPort {
	return netip.MustParseAddrPort(protocoltest.Listen(t, func(conn net.Conn) error {
		_, err := io.Copy(conn, conn)
		return err
	}))
}

// startExternal returns the handler of an agent with one external host.
func startExternal(t *testing.T, tier protocol.Tier, protocolName string, service config.ExternalService, resetCommand ...string) proxyHandler {
	settings := config.DecoyHost{
		Address:  netip.MustParseAddr("127.0.0.1"),
		Decoys:   []config.Decoy{{Name: "decoy", Tier: tier}},
		External: &config.External{Services: map[string]config.ExternalService{protocolName: service}, ResetCommand: resetCommand},
	}
	a, err := New(Options{Hosts: []config.DecoyHost{settings}, Directory: t.TempDir(), ReturnTTL: returnTTL, Adapters: adapters.New(nil), Firewall: &bridgedFirewall{}})
	testenv.RequireNoError(t, err)
	host := a.table.hosts[0]
	a.table.setContained(host, true)
	var monitor sync.WaitGroup
	monitor.Go(func() { a.runHosts(t.Context()) })
	t.Cleanup(monitor.Wait)
	return proxyHandler{agent: a}
}

func waitForSession(t *testing.T, handler proxyHandler, request link.OpenRequest) (conn protocol.Conn) {
	t.Helper()
	testenv.WaitUntil(t, "the host accepts a session", func() bool {
		conn, _ = handler.Open(t.Context(), request)
		return conn != nil
	})
	return conn
}

// openEcho opens a session and checks that it reaches the echo server.
func openEcho(t *testing.T, handler proxyHandler, request link.OpenRequest) *leasedConn {
	t.Helper()
	conn := waitForSession(t, handler, request)
	testenv.RequireNoError(t, conn.Write(protocol.Message{Kind: protocol.KindRaw, Data: []byte("x")}))
	for reply := (protocol.Message{}); string(reply.Data) != "x"; {
		var err error
		reply, err = conn.Read()
		testenv.RequireNoError(t, err)
	}
	return conn.(*leasedConn)
}

func TestVirtualMachineIsResetBetweenAttackers(t *testing.T) {
	counter := filepath.Join(t.TempDir(), "resets")
	expectResetCount := func(expected int) {
		t.Helper()
		if content, err := os.ReadFile(counter); len(content) != expected {
			t.Fatalf("%d resets (error %v), expected %d", len(content), err, expected)
		}
	}
	handler := startExternal(t, protocol.Full, "raw", config.ExternalService{Port: startEchoServer(t).Port()}, "sh", "-c", `echo >>"$0"`, counter)
	request := newRequest(1)
	first := openEcho(t, handler, request)
	if _, err := handler.Open(t.Context(), newRequest(2)); err == nil {
		t.Fatal("two attackers share the machine")
	}
	first.Retain()
	request.Returning, request.Slot = true, first.lease.slot.name
	openEcho(t, handler, request).Close()
	first.Close()
	expectResetCount(1)

	second := openEcho(t, handler, newRequest(2))
	expectResetCount(2)
	second.Close()
	openEcho(t, handler, newRequest(3))
	expectResetCount(3)
}

func TestDeadMachineOfADepartedVisitIsReset(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testenv.RequireNoError(t, err)
	handler, request := startExternal(t, protocol.Full, "raw", config.ExternalService{Port: listener.Addr().(*net.TCPAddr).AddrPort().Port()}, "true"), newRequest(1)
	first := waitForSession(t, handler, request).(*leasedConn)
	first.Retain()
	first.Close()
	listener.Close()
	request.Returning, request.Slot = true, first.lease.slot.name
	testenv.WaitUntil(t, "the slot is gone", func() bool {
		_, err := handler.Open(t.Context(), request)
		return err != nil && first.lease.slot.ctx.Err() != nil
	})
}

func TestFailedResetKeepsTheMachineOutOfService(t *testing.T) {
	path := filepath.Join(t.TempDir(), "repaired")
	handler := startExternal(t, protocol.Full, "raw", config.ExternalService{Port: startEchoServer(t).Port()}, "sh", "-c", `test -e "$0" || ! touch "$0.failed"`, path)
	testenv.WaitUntil(t, "a reset fails", func() bool {
		_, err := os.Stat(path + ".failed")
		return err == nil
	})
	if _, err := handler.Open(t.Context(), newRequest(1)); err == nil {
		t.Fatal("the machine got a session without a reset")
	}
	testenv.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	openEcho(t, handler, newRequest(1))
}

func TestThirdPartyEmulatorServesManySessionsOnTheContactedPort(t *testing.T) {
	handler, target := startExternal(t, protocol.Cheap, "raw", config.ExternalService{}), startEchoServer(t)
	for index := range 3 {
		request := newRequest(index)
		request.Binding.Target = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), target.Port())
		openEcho(t, handler, request)
	}
}

func TestLoginUsesTheAttackersUserNameAndTheOperatorsPassword(t *testing.T) {
	signer, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	testenv.RequireNoError(t, err)
	logins := make(chan string, 1)
	server := &ssh.ServerConfig{PasswordCallback: func(client ssh.ConnMetadata, password []byte) (*ssh.Permissions, error) {
		logins <- client.User() + ":" + string(password)
		return nil, nil
	}}
	server.AddHostKey(signer)
	address := netip.MustParseAddrPort(protocoltest.Listen(t, func(conn net.Conn) error {
		transport, _, requests, err := ssh.NewServerConn(conn, server)
		if err != nil {
			return err
		}
		ssh.DiscardRequests(requests)
		return transport.Close()
	}))
	handler, request := startExternal(t, protocol.Cheap, "ssh", config.ExternalService{Port: address.Port(), Password: "operator"}), newRequest(1)
	request.Binding.Protocol, request.Binding.Login.User = "ssh", "admin"
	defer waitForSession(t, handler, request).Close()
	if login := <-logins; login != "admin:operator" {
		t.Errorf("logged in as %q", login)
	}
}

func TestEgressEventsAreAttributed(t *testing.T) {
	var events []event.Egress
	external := &config.External{Services: map[string]config.ExternalService{"raw": {}}}
	a, err := New(Options{
		Firewall: &bridgedFirewall{},
		Hosts: []config.DecoyHost{
			{Name: "vm", Interface: "decoy0", Decoys: []config.Decoy{{Name: "decoy", Tier: protocol.Full}}, External: external},
			{Name: "shared", Interface: "decoy1", Decoys: []config.Decoy{{Name: "sandbox", Tier: protocol.Full}}},
		},
		Adapters:     adapters.New(nil),
		RecordEgress: func(attempt event.Egress) { events = append(events, attempt) },
	})
	testenv.RequireNoError(t, err)
	a.table.setContained(a.table.hosts[0], true)
	a.table.setReady(a.table.hosts[0], true)
	a.table.completeReset(a.table.hosts[0])
	request := newRequest(1)
	grantLease(t, a.table, request)

	a.ReportBlocked("decoy0", event.Egress{})
	a.ReportBlocked("decoy1", event.Egress{})
	if a.table.hosts[1].egress.reportSlotAttempt(event.Egress{Decoy: "decoy"}) == nil {
		t.Error("a host reported an event of another host's decoy")
	}
	if expected := []event.Egress{{Decoy: "decoy", SessionID: request.Binding.SessionID}, {Decoy: "shared"}}; !slices.Equal(events, expected) {
		t.Errorf("events are %+v, expected %+v", events, expected)
	}
}
