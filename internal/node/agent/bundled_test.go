package agent

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// hungHost sends heartbeats, but finishes no open until resume is closed.
type hungHost struct {
	resume chan struct{}
	slots  sync.Map
	// earlyReleaseCount counts the releases of slots that do not exist.
	releaseCount, earlyReleaseCount atomic.Int64
}

func (h *hungHost) Open(ctx context.Context, request link.OpenRequest) (protocol.Conn, error) {
	receiveValue(ctx, h.resume)
	h.slots.Store(request.SlotID, nil)
	return decoy.NewConn(nil), nil // It gets no input.
}

func (h *hungHost) HandleFrame(frame link.Frame) error {
	var slotID uint64
	err := frame.Decode(link.FrameRelease, &slotID)
	if _, exists := h.slots.LoadAndDelete(slotID); exists {
		h.releaseCount.Add(1)
	} else {
		h.earlyReleaseCount.Add(1)
	}
	return err
}

type refusingHost struct{ hungHost }

func (*refusingHost) Open(context.Context, link.OpenRequest) (protocol.Conn, error) {
	return nil, errors.ErrUnsupported
}

func TestReturningOpenThatLosesItsHostIsNoRefusalOfTheSlot(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	a, err := New(Options{Hosts: []config.DecoyHost{{
		Address: address.Addr(), Port: address.Port(), Decoys: []config.Decoy{{Name: "decoy", Tier: protocol.Full, SessionLimit: 1}},
	}}})
	testenv.RequireNoError(t, err)
	backend := a.table.hosts[0].backend.(*bundledBackend)
	a.table.setContained(backend.host, true)
	hostContext, stopHost := context.WithCancel(t.Context())
	defer stopHost()
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	servers.Go(func() { backend.monitorHost(t.Context()) })
	hostStopped, host := make(chan struct{}), new(refusingHost)
	servers.Go(func() {
		defer close(hostStopped)
		link.Serve(hostContext, listener, func(context.Context, *link.Control) link.Handler { return host })
	})
	testenv.WaitUntil(t, "the host is ready", func() bool { return a.table.checkHosts() == nil })
	held, request := &lease{slot: &slot{decoy: backend.host.decoys[0]}}, link.OpenRequest{Decoy: "decoy", Returning: true}
	if _, err := backend.openLeg(held, request); !errors.Is(err, link.ErrRefused) || errors.Is(err, link.ErrHostNotReady) {
		t.Errorf("the host's refusal has become %v", err)
	}
	stopHost()
	<-hostStopped
	if _, err := backend.openLeg(held, request); !errors.Is(err, link.ErrHostNotReady) {
		t.Errorf("the error is %v, expected %v", err, link.ErrHostNotReady)
	}
}

func connectHungHost(t *testing.T) (proxyHandler, *bundledBackend, *hungHost) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	address, hung := listener.Addr().(*net.TCPAddr).AddrPort(), &hungHost{resume: make(chan struct{})}
	a, err := New(Options{Hosts: []config.DecoyHost{{
		Address: address.Addr(), Port: address.Port(), Decoys: []config.Decoy{{Name: "decoy", Tier: protocol.Full, SessionLimit: 1}},
	}}})
	testenv.RequireNoError(t, err)
	backend := a.table.hosts[0].backend.(*bundledBackend)
	backend.openTimeout = time.Millisecond
	a.table.setContained(backend.host, true)
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	servers.Go(func() { backend.monitorHost(t.Context()) })
	servers.Go(func() {
		link.Serve(t.Context(), listener, func(context.Context, *link.Control) link.Handler { return hung })
	})
	testenv.WaitUntil(t, "the host is ready", func() bool { return a.table.checkHosts() == nil })
	return proxyHandler{agent: a}, backend, hung
}

func TestAbandonedSpeculativeOpenIsReleasedBeforeAndAfterItsAnswer(t *testing.T) {
	handler, _, hung := connectHungHost(t)
	_, err := handler.Open(t.Context(), link.OpenRequest{Decoy: "decoy", Speculative: true, Binding: protocol.Binding{Protocol: "ssh"}})
	if !errors.Is(err, errOpenTimeout) {
		t.Fatalf("the error is %v, expected errOpenTimeout", err)
	}
	testenv.WaitUntil(t, "the pending open is released", func() bool { return hung.earlyReleaseCount.Load() == 1 })
	close(hung.resume)
	testenv.WaitUntil(t, "the late slot is released", func() bool { return hung.releaseCount.Load() == 1 })
}

func TestOpenOnHungHostTimesOutAndLeaksNoSlot(t *testing.T) {
	handler, backend, hung := connectHungHost(t)
	request := link.OpenRequest{Decoy: "decoy", Binding: protocol.Binding{Protocol: "ssh"}}
	for index := range abandonedOpenLimit + 5 {
		if _, err := handler.Open(t.Context(), request); !errors.Is(err, errOpenTimeout) {
			t.Fatalf("open %d returned the error %v, expected errOpenTimeout", index, err)
		}
	}
	close(hung.resume)
	testenv.WaitUntil(t, "the late slots are released", func() bool {
		return hung.releaseCount.Load() == abandonedOpenLimit && backend.abandonedCount.Load() == 0
	})
	backend.openTimeout = time.Minute
	waitForSession(t, handler, request).Close()
}
