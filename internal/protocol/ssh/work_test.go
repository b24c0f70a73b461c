package ssh

import (
	"bytes"
	"errors"
	"testing"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

// limitingHost reports each request for work, and runs it once granted is closed.
type limitingHost struct {
	protocol.Host
	requested, granted chan struct{}
}

func (h limitingHost) RunLimitedWork(work func() error) error {
	h.requested <- struct{}{}
	<-h.granted
	return work()
}

func TestRepeatablePublicKeyWorkWaitsForTheLimiter(t *testing.T) {
	key, err := xssh.NewPublicKey(sshtest.GetIdentity().HostKeys[0].Public())
	testenv.RequireNoError(t, err)
	for name, test := range map[string]struct {
		payloads  [][]byte
		replyType byte
	}{
		"proof": {[][]byte{encode(wire.GlobalRequest, proveHostKeysRequest, true, key.Marshal())}, wire.RequestSuccess},
		"rekey": {[][]byte{sshtest.EncodeKexInit(sshtest.PlainMethods, packet.Ciphers[0].Name, false), encode(wire.KexDHInit, bytes.Repeat([]byte{9}, 32))}, wire.KexDHReply},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			host := &limitingHost{s.host, make(chan struct{}), make(chan struct{})}
			s.server.host = host
			runAsync(s.consumeInputs)
			// The reply to an earlier request does not wait.
			s.receiveReply(wire.RequestFailure, append([][]byte{encode(wire.GlobalRequest, keepaliveRequest, true)}, test.payloads...)...)
			replied := runAsync(func() error {
				_, err := s.client.ExchangePackets(test.replyType)
				return err
			})
			select {
			case <-host.requested:
			case err := <-replied:
				t.Fatalf("the request was answered without the limiter; error %v", err)
			}
			testenv.RequireNoError(t, s.server.Write())
			// A copy answers the request, which the original has consumed, while that still waits.
			var restored *serverConn
			encoded, err := snapshot.Encode(&s.server, protocol.NameExternals(s.server.conn, host))
			testenv.RequireNoError(t, errors.Join(err, snapshot.Decode(encoded, &restored, protocol.NameExternals(s.server.conn, s.host))))
			runAsync(func() error {
				_, err := restored.Read()
				return err
			})
			defer close(host.granted)
			testenv.RequireNoError(t, <-replied)
		})
	}
}
