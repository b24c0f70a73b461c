package protocoltest

import (
	"context"
	"errors"
	"io"
	"net"
	"os/exec"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// Opener opens a session on a decoy.
type Opener = func(protocol.Binding) (protocol.Conn, error)

// Listen calls serve for each connection to the returned address, until the
// test ends. Clients observe the errors of serve as a close.
func Listen(t testing.TB, serve func(net.Conn) error) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer socket.Close()
				_ = serve(socket)
			}()
		}
	}()
	return listener.Addr().String()
}

// NewOpener returns an Opener that reaches a server through adapter.Connect.
func NewOpener(adapter protocol.Adapter, network, address string) Opener {
	return func(binding protocol.Binding) (protocol.Conn, error) {
		socket, err := net.Dial(network, address)
		if err != nil {
			return nil, err
		}
		if err := socket.SetDeadline(time.Now().Add(testenv.HangTimeout)); err != nil {
			return nil, err
		}
		return adapter.Connect(context.Background(), socket, protocol.Server{Binding: binding})
	}
}

// StartRelay returns an address at which adapter accepts clients and relays
// their messages to a decoy.
func StartRelay(t testing.TB, adapter protocol.Adapter, host protocol.Host, open Opener) string {
	t.Helper()
	return Listen(t, func(socket net.Conn) error {
		attackerConn, login, err := adapter.Accept(context.Background(), socket, host)
		if err != nil {
			return err
		}
		defer attackerConn.Close()
		binding := Binding
		binding.Login = login
		decoyConn, err := open(binding)
		if err != nil {
			return err
		}
		defer decoyConn.Close()
		go func() {
			if !errors.Is(copyMessages(decoyConn, attackerConn), io.EOF) || decoyConn.Write(protocol.Message{Kind: protocol.KindCloseWrite}) != nil {
				decoyConn.Close()
			}
		}()
		return copyMessages(attackerConn, decoyConn)
	})
}

func copyMessages(destination, source protocol.Conn) error {
	for {
		message, err := source.Read()
		if err == nil && !message.IsStateMessage() {
			err = destination.Write(message)
		}
		if err != nil {
			return err
		}
	}
}

// SendAll sends request to address in one write, half-closes, and returns all
// that the server sends.
func SendAll(t testing.TB, address string, request []byte) []byte {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	_, writeErr := socket.Write(request)
	if err := errors.Join(writeErr, socket.(*net.TCPConn).CloseWrite(), socket.SetDeadline(time.Now().Add(testenv.HangTimeout))); err != nil {
		t.Fatal(err)
	}
	reply, err := io.ReadAll(socket)
	if err != nil {
		t.Fatalf("read after %q: %v", reply, err)
	}
	return reply
}

// RunClient requires program, runs it and returns its stdout and stderr.
func RunClient(t testing.TB, program string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testenv.HangTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, testenv.RequireProgram(t, program), arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
	}
	return string(output)
}
