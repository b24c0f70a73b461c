package ssh

import (
	"errors"
	"io"
	"slices"
	"testing"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// runMockDecoy starts a program through Connect, and lets answer play the server.
// It returns the kinds of the outputs after the greeting, and the error of Read.
func runMockDecoy(t *testing.T, answer func(xssh.Conn, xssh.Channel, *xssh.Request) error) (kinds []protocol.Kind, err error) {
	clientSocket, serverSocket := createSocketPair(t)
	result := runAsync(func() error {
		conn, opened, err := acceptWithLibrary(serverSocket)
		if err != nil {
			return err
		}
		channel, requests, err := (<-opened).Accept()
		if err != nil {
			return err
		}
		return answer(conn, channel, <-requests)
	})
	decoy, err := New().Connect(t.Context(), clientSocket, protocol.Server{User: "root"})
	testenv.RequireNoError(t, err)
	defer decoy.Close()
	testenv.RequireNoError(t, decoy.Write(newMessage(shell.KindSetup, protocol.Continue, "{}", ""), newMessage(shell.KindExec, protocol.Submit, "id", "id")))
	testenv.RequireNoError(t, <-result)
	for {
		output, err := decoy.Read()
		if output.Kind != protocol.KindNone {
			kinds = append(kinds, output.Kind)
		}
		if err != nil || output.Kind == shell.KindClose {
			return kinds, err
		}
	}
}

func TestConnectRejectsChannelsOfTheDecoy(t *testing.T) {
	kinds, err := runMockDecoy(t, func(conn xssh.Conn, _ xssh.Channel, request *xssh.Request) error {
		for _, channelType := range []string{"forwarded-tcpip", "x11", "auth-agent@openssh.com", "session"} {
			if _, _, err := conn.OpenChannel(channelType, nil); err == nil {
				t.Errorf("a channel of type %s was accepted", channelType)
			}
		}
		return request.Reply(false, nil)
	})
	if expected := []protocol.Kind{shell.KindEOF, shell.KindClose}; !slices.Equal(kinds, expected) {
		t.Errorf("kinds %v and error %v for a refused program, expected %v", kinds, err, expected)
	}
}

func TestConnectAcceptsCloseWithoutConfirmation(t *testing.T) {
	kinds, err := runMockDecoy(t, func(_ xssh.Conn, channel xssh.Channel, _ *xssh.Request) error {
		_, statusErr := channel.SendRequest("exit-status", false, make([]byte, 4))
		_, writeErr := io.WriteString(channel, "uid=0\n")
		return errors.Join(statusErr, writeErr, channel.Close())
	})
	if expected := []protocol.Kind{shell.KindData, shell.KindEOF, shell.KindExitStatus, shell.KindClose}; !slices.Equal(kinds, expected) {
		t.Errorf("kinds %v and error %v, expected %v", kinds, err, expected)
	}
}

func TestConnectReportsLostConnection(t *testing.T) {
	kinds, err := runMockDecoy(t, func(conn xssh.Conn, _ xssh.Channel, request *xssh.Request) error {
		return errors.Join(request.Reply(true, nil), conn.Close())
	})
	if len(kinds) > 0 || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("kinds %v and error %v, expected only %v", kinds, err, io.ErrUnexpectedEOF)
	}
}
