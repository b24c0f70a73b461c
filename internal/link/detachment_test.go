package link

import (
	"errors"
	"io"
	"net"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

func (*echoSession) AcceptDetached(conn net.Conn, setup DetachSetup, sendEvent func([]byte)) (protocol.Conn, error) {
	sendEvent([]byte(setup.Hostname))
	return wire.NewConn(conn, protocol.Input, 64, nil), nil
}

func startReading(leg *Leg) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := leg.Read()
		result <- err
	}()
	return result
}

func TestDetachIsRefusedWhileOutputIsUnprocessed(t *testing.T) {
	leg := openLeg(t, startClient(t, startEchoServer(t).address), OpenRequest{Detachable: true})
	defer leg.Close()
	testenv.RequireNoError(t, checkEcho(leg, "first"))
	readResult := startReading(leg)
	if _, err := leg.Detach(0, DetachSetup{}, nil); !errors.Is(err, ErrRefused) {
		t.Fatalf("Detach returned %v, expected a refusal", err)
	}
	testenv.RequireNoError(t, leg.Write(protocol.Message{Command: "second"}))
	testenv.RequireNoError(t, <-readResult)
}

func TestDetachedLegCarriesRawBytesUntilItsEnd(t *testing.T) {
	server := startEchoServer(t)
	leg := openLeg(t, startClient(t, server.address), OpenRequest{Detachable: true})
	defer leg.Close()
	testenv.RequireNoError(t, checkEcho(leg, "first"))
	readResult, events := startReading(leg), make(chan string, 1)
	detachment, err := leg.Detach(1, DetachSetup{Hostname: "mail"}, func(encoded []byte) { events <- string(encoded) })
	testenv.RequireNoError(t, err)
	requireErrorText(t, <-readResult, ErrDetached.Error())
	detachment.Start(func() bool { return true }, nil)

	_, err = io.WriteString(leg.GetTransport(), "raw")
	testenv.RequireNoError(t, err)
	echo, err := io.ReadAll(io.LimitReader(leg.GetTransport(), 3))
	if received := <-events; err != nil || string(echo) != "raw" || received != "mail" {
		t.Errorf("the echo is %q (error: %v) and the event is %q", echo, err, received)
	}
	detachment.Close()
	server.waitUntilIdle(t)
}
