package client

import (
	"io"
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func TestHalfCloseDuringACommandIsNoFailure(t *testing.T) {
	conn := connectToMockServer(t, func(request ssh.NewChannel) {
		_, requests, err := request.Accept()
		if err == nil {
			_ = (<-requests).Reply(true, nil) // The command never ends.
		}
	})
	testenv.RequireNoError(t, conn.Write(protocol.Message{Channel: 1, Kind: shell.KindExec, Flags: protocol.Submit}, protocol.Message{Kind: protocol.KindCloseWrite}))
	var err error
	for err == nil {
		_, err = conn.Read()
	}
	if err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
		t.Errorf("the error is %v, expected io.EOF", err)
	}
}
