package agent

import (
	"errors"
	"io"
	"net"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

func TestOnlyALiveExternalServerEndsASession(t *testing.T) {
	for name, test := range map[string]struct {
		tier                               protocol.Tier
		isBusy, isDead, isReset, isFailure bool
	}{
		"a killed emulator":      {tier: protocol.Cheap, isDead: true, isFailure: true},
		"an emulator's close":    {tier: protocol.Cheap},
		"a stopped service":      {tier: protocol.Full, isBusy: true, isDead: true},
		"a killed idle service":  {tier: protocol.Full, isDead: true, isFailure: true},
		"a live service's reset": {tier: protocol.Full, isReset: true},
		"a dead machine's reset": {tier: protocol.Full, isDead: true, isReset: true, isFailure: true},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			testenv.RequireNoError(t, err)
			defer listener.Close()
			request := newRequest(1)
			request.Binding.Target = listener.Addr().(*net.TCPAddr).AddrPort()
			session := waitForSession(t, startExternal(t, test.tier, "raw", config.ExternalService{}, "true"), request)
			defer session.Close()
			server, err := listener.AcceptTCP()
			testenv.RequireNoError(t, err)
			if test.isBusy {
				testenv.RequireNoError(t, session.Write(protocol.Message{Kind: protocol.KindRaw, Flags: protocol.Submit, Data: []byte("x")}))
				_, err = server.Read(make([]byte, 1))
				testenv.RequireNoError(t, err)
			}
			if test.isReset {
				testenv.RequireNoError(t, server.SetLinger(0))
			}
			if test.isDead {
				listener.Close()
			}
			for server.Close(); err == nil; {
				_, err = session.Read()
			}
			if errors.Is(err, io.EOF) == test.isFailure {
				t.Errorf("the session ended with %q; a failure is expected: %t", err, test.isFailure)
			}
		})
	}
}
