package agent

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
)

// returnTTLHost stores the value of the latest link.FrameReturnTTL.
type returnTTLHost struct {
	link.Handler
	returnTTL atomic.Int64
}

func (h *returnTTLHost) HandleFrame(frame link.Frame) error {
	var value int64
	err := frame.Decode(link.FrameReturnTTL, &value)
	h.returnTTL.Store(value)
	return err
}

func TestHostIsSentEachReturnTTL(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	address, host := listener.Addr().(*net.TCPAddr).AddrPort(), new(returnTTLHost)
	a, err := New(Options{Hosts: []config.DecoyHost{{Address: address.Addr(), Port: address.Port()}}, ReturnTTL: time.Second})
	testenv.RequireNoError(t, err)
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	servers.Go(func() { a.table.hosts[0].backend.monitorHost(t.Context()) })
	servers.Go(func() {
		link.Serve(t.Context(), listener, func(_ context.Context, control *link.Control) link.Handler {
			go control.Send(link.FrameUtilization, link.Utilization{AcceptsReturnTTL: true})
			return host
		})
	})
	testenv.WaitUntil(t, "the host has the initial value", func() bool { return host.returnTTL.Load() == int64(time.Second) })
	a.SetReturnTTL(time.Hour)
	testenv.WaitUntil(t, "the host has the raised value", func() bool { return host.returnTTL.Load() == int64(time.Hour) })
}
