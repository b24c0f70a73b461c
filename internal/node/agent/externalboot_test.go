package agent

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

func TestMachineWithoutAFixedPortIsResetOnlyAfterAConnection(t *testing.T) {
	counter := filepath.Join(t.TempDir(), "resets")
	handler := startExternal(t, protocol.Full, "raw", config.ExternalService{}, "sh", "-c", `echo >>"$0"`, counter)
	request := newRequest(1)
	request.Binding.Target = netip.AddrPortFrom(request.Binding.Target.Addr(), 0) // always refused
	for range 3 {
		testenv.WaitUntil(t, "an open finds the port closed", func() bool {
			_, err := handler.Open(t.Context(), request)
			return errors.Is(err, errPortClosed)
		})
	}
	request.Binding.Target = netip.AddrPortFrom(request.Binding.Target.Addr(), startEchoServer(t).Port())
	for visitCount := range 2 {
		conn := openEcho(t, handler, request)
		if content, err := os.ReadFile(counter); len(content) != 1+visitCount {
			t.Errorf("%d resets after %d visits (error %v)", len(content), visitCount, err)
		}
		conn.Close()
	}
}
