package sinkhole

import (
	"io"
	"net"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/fakeserver"
)

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	listener, err := listenTCP(net.ListenConfig{}, "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	server := NewServer(Options{ConnectionLimit: 1})
	defer server.Close()
	server.serve = func(connection fakeserver.Connection) error {
		_, _ = io.WriteString(connection.Output, "greeting")
		panic("injected")
	}
	server.startWorker(listener, func() { server.acceptConnections(listener) })
	for range 2 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		testenv.RequireNoError(t, err)
		if output, err := io.ReadAll(conn); err != nil || string(output) != "greeting" {
			t.Errorf("output %q and error %v, expected the greeting", output, err)
		}
		conn.Close()
	}
}
