package netio

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestUncorkSendsWhatTryUncorkLeft(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	testenv.RequireNoError(t, err)
	receiver, err := WrapListener(listener).Accept()
	testenv.RequireNoError(t, err)
	defer receiver.Close()

	var expected []byte
	sender, chunk := Wrap(socket), make([]byte, CorkCapacity)
	for hasRoom := true; hasRoom; hasRoom = TryUncork(sender) {
		_, _ = rand.Read(chunk)
		expected = append(expected, chunk...)
		Cork(sender)
		_, err := sender.Write(chunk)
		testenv.RequireNoError(t, err)
	}
	if TryCork(sender, 1) {
		t.Error("TryCork succeeded with unsent bytes")
	}
	go func() {
		defer sender.Close()
		_ = Uncork(sender) // An error truncates the received bytes.
	}()
	if received, err := io.ReadAll(receiver); err != nil || !bytes.Equal(received, expected) {
		t.Fatalf("received %d bytes that differ from the %d sent, error %v", len(received), len(expected), err)
	}
}
