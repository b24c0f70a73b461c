package protocoltest

import (
	"bytes"
	"net"
	"testing"

	"decoysplice/internal/protocol"
)

type recordingSocket struct {
	net.Conn
	written bytes.Buffer
}

func (s *recordingSocket) Write(data []byte) (int, error) { return s.written.Write(data) }

// CompareDecoys sends stream to an emulator and to a server. It fails unless
// their output is equal up to the emulator's first Unsupported reply, and
// returns the number of equal replies. The adapter must not wait for replies.
func CompareDecoys(t testing.TB, adapter protocol.Adapter, openEmulator Opener, serve func(net.Conn) error, stream []byte) (replyCount int) {
	t.Helper()
	socket := &recordingSocket{Conn: NewSocket(stream, 1)}
	if err := serve(socket); err != nil {
		t.Fatal(err)
	}
	conn, err := openEmulator(Binding)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	inputs := append(StreamParser{Adapter: adapter}.ReadMessages(t, stream, 0), protocol.Message{Kind: protocol.KindCloseWrite})
	// Write fails only after the deferred Close.
	go func() { _ = conn.Write(inputs...) }()
	for {
		reply, err := conn.Read()
		if reply.IsStateMessage() {
			continue
		}
		if reply.Has(protocol.Unsupported) || err != nil && socket.written.Len() == 0 {
			return replyCount
		}
		if err != nil || !bytes.HasPrefix(socket.written.Bytes(), reply.Data) {
			t.Fatalf("reply %d to %x:\nemulator %x (error %v)\nserver   %.300x", replyCount, stream, reply.Data, err, socket.written.Bytes())
		}
		if len(socket.written.Next(len(reply.Data))) > 0 {
			replyCount++
		}
	}
}
