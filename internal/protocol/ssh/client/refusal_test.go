package client

import (
	"crypto/ed25519"
	"net"
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/shell"
)

func connectToMockServer(t *testing.T, answer func(ssh.NewChannel)) protocol.Conn {
	signer, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	testenv.RequireNoError(t, err)
	settings := &ssh.ServerConfig{NoClientAuth: true}
	settings.AddHostKey(signer)
	socket, err := net.Dial("tcp", protocoltest.Listen(t, func(conn net.Conn) error {
		_, channels, _, err := ssh.NewServerConn(conn, settings)
		if err != nil {
			return err
		}
		for request := range channels {
			answer(request)
		}
		return nil
	}))
	testenv.RequireNoError(t, err)
	conn, err := Connect(socket, protocol.Server{User: "root"})
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestRefusedChannelsAreClosed(t *testing.T) {
	conn := connectToMockServer(t, func(request ssh.NewChannel) {
		_ = request.Reject(ssh.ConnectionFailed, "open failed") // An error also ends the connection.
	})
	testenv.RequireNoError(t, conn.Write(
		protocol.Message{Channel: 1, Kind: shell.KindExec, Flags: protocol.Submit}, protocol.Message{Channel: 2, Kind: shell.KindExec, Flags: protocol.Submit}))
	_, err := conn.Read() // the greeting
	testenv.RequireNoError(t, err)
	for range 2 {
		if output, err := conn.Read(); output.Kind != shell.KindClose || !output.Has(protocol.End) {
			t.Fatalf("the output is %+v (error %v), expected the close of a channel", output, err)
		}
	}
}
