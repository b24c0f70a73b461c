package witness

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

func TestWitnessGrantsTheToken(t *testing.T) {
	authority, mux := pkitest.New(t), http.NewServeMux()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", authority.Issue("switch", pki.RoleSwitch).ServerConfig(pki.RoleProxy))
	testenv.RequireNoError(t, err)
	Handle(t.Context(), mux, visit.NewDirectory(time.Minute))
	go func() { _ = rpc.Serve(t.Context(), listener, mux) }() // The client shows a failure.

	witnesses := NewClient(t.Context(), authority.Issue("proxy", pki.RoleProxy).ClientConfig, time.Minute)
	var dialCount atomic.Int64
	visits := visit.NewClient(func(ctx context.Context, _ string, binding protocol.Binding) (protocol.Conn, error) {
		dialCount.Add(1)
		return witnesses.Open(ctx, pki.RoleSwitch, listener.Addr().(*net.TCPAddr).AddrPort(), link.OpenRequest{Binding: binding})
	})
	visits.SetOwners(visit.Owners{Witness: "switch"}, time.Minute)
	member := visits.Join(protocol.Binding{SessionID: "first"}, func(*visit.Member) {})
	defer member.Leave()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for range 20 {
		_, err = member.Enter(ctx)
		testenv.RequireNoError(t, err)
		member.Release()
	}
	if count := dialCount.Load(); count != 1 {
		t.Errorf("the member has joined %d times, expected 1", count)
	}
}
