package agent

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

func TestProbeForARestartOpensNoConnection(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 77, 0, 1)})
	testenv.RequireNoError(t, err)
	defer listener.Close()
	address := netip.MustParseAddrPort(listener.Addr().String())
	b := &externalBackend{host: &hostState{DecoyHost: config.DecoyHost{Address: address.Addr()}}}
	if b.isPortClosed(t.Context(), address.Port(), time.Now().Add(restartPollInterval)) {
		t.Error("the listening port counts as closed")
	}
	testenv.RequireNoError(t, listener.SetDeadline(time.Now().Add(restartPollInterval)))
	if _, err := listener.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the server's accept has the error %v, expected a timeout", err)
	}
	if listener.Close(); !b.isPortClosed(t.Context(), address.Port(), time.Now().Add(time.Minute)) {
		t.Error("the closed port counts as listening")
	}
}

// An agent that has restarted does not know whether the server has too.
func TestKnownIssueOfAServerThatRestartsWithItsAgent(t *testing.T) {
	restarted := &restartTracker{refusalCount: 1}
	testenv.RequireNoError(t, restarted.admitSession(protocol.Binding{NeedsEarlierWrites: true}))
}
