package standby

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail for this process.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCommit changes a few fields of an 8 kB state, and waits for the standby over TLS on loopback.
func BenchmarkCommit(b *testing.B) {
	credentials := pkitest.New(b).Issue("proxy", pki.RoleProxy)
	listener, err := netio.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	testenv.RequireNoError(b, err)
	defer listener.Close()
	p := &testPair{}
	owner := p.startNodes(b.Context(), false, func(ctx context.Context) (client, server net.Conn) {
		client, err := netio.Dial(ctx, listener.Addr().(*net.TCPAddr).AddrPort())
		testenv.RequireNoError(b, err)
		server, err = listener.Accept()
		testenv.RequireNoError(b, err)
		secured, accepted := tls.Client(netio.Wrap(client), credentials.ClientConfig(pki.RoleProxy)), tls.Server(netio.Wrap(server), credentials.ServerConfig(pki.RoleProxy))
		go func() { _ = accepted.HandshakeContext(ctx) }() // The client reports a failure.
		testenv.RequireNoError(b, secured.HandshakeContext(ctx))
		return secured, accepted
	})
	state := make([]byte, 8192)
	_, _ = rand.Read(state) // It never fails.
	p.session.Commit(Commit{State: state})
	testenv.WaitUntil(b, "the session is protected", func() bool { return owner.CountProtected() == 1 })
	startTime := readCPUTime()
	for count := uint64(0); b.Loop(); count++ {
		for offset := 0; offset < len(state); offset += 1024 {
			binary.LittleEndian.PutUint64(state[offset:], count)
		}
		testenv.RequireNoError(b, p.session.Wait(b.Context(), p.session.Commit(Commit{State: state})))
	}
	b.ReportMetric(float64(readCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
}
