package agent

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/protocoltest"
)

func TestKnownIssueOfAHungExternalServer(t *testing.T) {
	t.Parallel()
	const detectionTimeout = 6 * time.Second // a hung emulator fails within 5 s
	address := protocoltest.Listen(t, func(conn net.Conn) error {
		_, _ = io.Copy(io.Discard, conn) // the agent may reset the connection
		return nil
	})
	request := newRequest(1)
	request.Binding.Protocol = modbus.Name
	conn := waitForSession(t, startExternal(t, protocol.Full, modbus.Name, config.ExternalService{Port: netip.MustParseAddrPort(address).Port()}, "true"), request)
	defer conn.Close()
	testenv.RequireNoError(t, conn.Write(modbus.NewRequest(1, 1, []byte{3, 0, 0, 0, 1})))
	failures := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			_, err = conn.Read()
		}
		failures <- err
	}()
	select {
	case err := <-failures:
		t.Errorf("the session fails now, with %v; delete the known issue", err)
	case <-time.After(detectionTimeout):
	}
}
