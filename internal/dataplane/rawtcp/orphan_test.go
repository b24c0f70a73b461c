package rawtcp_test

import (
	"io"
	"net"
	"testing"

	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/rawtcp"
)

// Without timestamps, the kernel gives the tuple of a TIME_WAIT socket to no other.
func TestRestoreReplacesAClosedSocketButNoOpenOne(t *testing.T) {
	testenv.RequireRoot(t)
	file, err := namespace.Create()
	testenv.RequireNoError(t, err)
	defer file.Close()
	var client, server net.Conn
	testenv.RequireNoError(t, namespace.Run(file, func() error {
		if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
			return err
		}
		if err := namespace.WriteSysctls(map[string]string{"ipv4/tcp_timestamps": "0"}); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		t.Cleanup(func() { listener.Close() })
		if client, err = net.Dial("tcp", listener.Addr().String()); err == nil {
			server, err = listener.Accept()
		}
		return err
	}))
	state := rawtcp.State{Tuple: rawtcp.Tuple{Source: server.LocalAddr().(*net.TCPAddr).AddrPort(), Destination: server.RemoteAddr().(*net.TCPAddr).AddrPort()}}
	restoreSocket := func() error {
		return namespace.Run(file, func() error {
			socket, err := state.RestoreSocket(rawtcp.Route{Device: "lo"}, net.KeepAliveConfig{}, nil)
			if err == nil {
				socket.Close()
			}
			return err
		})
	}
	if restoreSocket() == nil {
		t.Fatal("a restore has replaced an open connection")
	}
	_, err = server.Write([]byte("kept"))
	testenv.RequireNoError(t, err)
	server.Close()
	if received, err := io.ReadAll(client); string(received) != "kept" || err != nil {
		t.Fatalf("the open connection has delivered %q with the error %v", received, err)
	}
	client.Close()
	testenv.RequireNoError(t, restoreSocket())
}
