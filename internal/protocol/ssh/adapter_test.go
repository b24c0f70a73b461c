package ssh

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

func TestLoginAttemptsAreRecorded(t *testing.T) {
	clientSocket, serverSocket := createSocketPair(t)
	host := sshtest.NewHost(map[string]string{"auth_methods": "publickey,password,keyboard-interactive"})
	signer, err := xssh.NewSignerFromSigner(host.Identity().HostKeys[2])
	testenv.RequireNoError(t, err)
	answerPrompts := func(_, _ string, prompts []string, _ []bool) ([]string, error) {
		return slices.Repeat([]string{sshtest.Password}, len(prompts)), nil
	}
	result := runAsync(func() error {
		_, _, _, err := xssh.NewClientConn(clientSocket, "", &xssh.ClientConfig{
			User: sshtest.User, HostKeyCallback: xssh.InsecureIgnoreHostKey(),
			Auth: []xssh.AuthMethod{xssh.PublicKeys(signer), xssh.Password("wrong"), xssh.KeyboardInteractive(answerPrompts)},
		})
		return err
	})
	_, login, err := New().Accept(t.Context(), serverSocket, host)
	testenv.RequireNoError(t, errors.Join(err, <-result))
	expected := []event.Login{
		{Method: "publickey", User: "root", Credential: strings.TrimSpace(string(xssh.MarshalAuthorizedKey(signer.PublicKey())))},
		{Method: "password", User: "root", Credential: "wrong"},
		{Method: "keyboard-interactive", User: "root", Credential: sshtest.Password, Success: true},
	}
	if actual := sshtest.ListEvents[event.Login](host); !slices.Equal(actual, expected) || login.User != "root" {
		t.Errorf("user %q with attempts %v, expected %v", login.User, actual, expected)
	}
}

func TestClientIsRecorded(t *testing.T) {
	properties := sshtest.ListEvents[event.Client](startSession(t).host)[0].Properties
	expected := fmt.Sprintf("%x", md5.Sum([]byte(sshtest.StrictMethods+";chacha20-poly1305@openssh.com;hmac-sha2-256;none")))
	if properties["version"] != sshtest.ClientVersion || properties["hassh"] != expected {
		t.Errorf("properties %v, expected HASSH %s", properties, expected)
	}
}

func TestInvalidSettingsAreNamed(t *testing.T) {
	for key, value := range map[string]string{"version": "x", "max_startups": "10:30:5", "auth_methods": "hostbased", "login_grace_time": "2m"} {
		if _, err := parseSettings(sshtest.NewHost(map[string]string{key: value}).Persona()); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%s = %q gave error %v", key, value, err)
		}
	}
}

func TestCancelledAcceptReleasesStartup(t *testing.T) {
	adapter, host := New(), sshtest.NewHost(map[string]string{"max_startups": "1"})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 {
		_, socket := createSocketPair(t)
		if _, _, err := adapter.Accept(ctx, socket, host); !errors.Is(err, context.Canceled) {
			t.Errorf("error %v, expected %v", err, context.Canceled)
		}
	}
}

// The session has compression, and key exchanges that each side starts.
func TestDecryptOpenSSHSession(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	var upload []byte
	for index := range 200_000 {
		upload = fmt.Appendln(upload, index)
	}
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "sshpass"), "-p", sshtest.Password, testenv.RequireProgram(t, "ssh"),
		"-F", "/dev/null", "-C", "-oRekeyLimit=100K", "-oKexAlgorithms=curve25519-sha256", "-oPubkeyAuthentication=no",
		"-oStrictHostKeyChecking=no", "-oUserKnownHostsFile=/dev/null", "ssh://root@"+listener.Addr().String(), "cat")
	command.Stdin = bytes.NewReader(upload)
	result := runAsync(func() error {
		defer listener.Close()
		return command.Run()
	})
	socket, host := new(recordingConn), sshtest.NewHost(nil)
	socket.Conn, err = listener.Accept()
	testenv.RequireNoError(t, err)
	defer socket.Close()
	conn, _, err := New().Accept(t.Context(), socket, host)
	testenv.RequireNoError(t, err)
	s := &testSession{t: t, server: conn.(*serverConn)}
	s.server.output.BlockCount = 1 << 40 // ChaCha20 does not depend on it.
	for s.readInput().Kind != shell.KindEOF {
		if s.server.output.NeedsRekey() && s.server.exchange == nil {
			t.Fatal("the server did not start to replace exhausted keys")
		}
	}
	testenv.RequireNoError(t, conn.Write(newMessage(shell.KindExitStatus, 0, "0", ""), newMessage(shell.KindClose, 0, "", "")))
	_ = s.consumeInputs()
	testenv.RequireNoError(t, <-result)

	secrets := sshtest.ListEvents[event.Secret](host)
	payloads, err := decryptInput(socket.received.Bytes()[:socket.received.Len()-1], secrets)
	testenv.RequireNoError(t, err)
	var decrypted []byte
	for _, payload := range payloads {
		if payload[0] == wire.ChannelData {
			decrypted = append(decrypted, payload[9:]...)
		}
	}
	if !bytes.Equal(decrypted, upload) || len(secrets) < 5 {
		t.Errorf("%d secrets gave %d bytes, expected at least 5 and the upload of %d", len(secrets), len(decrypted), len(upload))
	}
	if _, err := decryptInput(socket.received.Bytes(), secrets[:2]); !errors.Is(err, packet.ErrCorrupt) {
		t.Errorf("error %v with missing secrets, expected %v", err, packet.ErrCorrupt)
	}
}

func TestDecryptIgnoresRejectedNewKeys(t *testing.T) {
	s := startSession(t)
	s.sendPackets(encode(wire.NewKeys))
	s.client.Output.Sequence = 0
	last := encode(wire.KexDHInit, strings.Repeat("k", 32))
	result := runAsync(s.consumeInputs)
	s.receiveReply(wire.NewKeys, sshtest.EncodeKexInit(sshtest.PlainMethods, "aes128-ctr", false), last)
	s.server.Close()
	if err := <-result; !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Read returned %v, expected %v", err, net.ErrClosed)
	}
	payloads, err := decryptInput(s.server.conn.(*recordingConn).received.Bytes(), sshtest.ListEvents[event.Secret](s.host))
	if err != nil || !bytes.Equal(payloads[len(payloads)-1], last) {
		t.Errorf("payloads %q and error %v, expected %q last", payloads, err, last)
	}
}
