package protocoltest

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

// scriptedSocket returns fixed bytes and discards writes.
type scriptedSocket struct {
	unread []byte
	// random is nil if each read returns as much as fits.
	random *rand.Rand
}

// NewSocket returns a socket that yields stream and then io.EOF, and discards
// writes. Unless seed is 0, it draws the size of each read from seed.
func NewSocket(stream []byte, seed uint64) net.Conn {
	socket := &scriptedSocket{unread: stream}
	if seed != 0 {
		socket.random = rand.New(rand.NewPCG(seed, 0))
	}
	return socket
}

func (s *scriptedSocket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		return 0, io.EOF
	}
	if s.random != nil {
		buffer = buffer[:min(len(buffer), 1+s.random.IntN(1<<s.random.IntN(8)))]
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (*scriptedSocket) Write(data []byte) (int, error)   { return len(data), nil }
func (*scriptedSocket) Close() error                     { return nil }
func (*scriptedSocket) LocalAddr() net.Addr              { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }
func (s *scriptedSocket) RemoteAddr() net.Addr           { return s.LocalAddr() }
func (*scriptedSocket) SetDeadline(time.Time) error      { return nil }
func (*scriptedSocket) SetReadDeadline(time.Time) error  { return nil }
func (*scriptedSocket) SetWriteDeadline(time.Time) error { return nil }

// StreamParser parses one direction of a protocol with an adapter.
type StreamParser struct {
	Adapter   protocol.Adapter
	Direction protocol.Direction
	// Respond is optional. Its result is written after each message is read.
	Respond func(protocol.Message) []protocol.Message
}

// ReadMessages returns the messages in stream, with the read sizes of seed.
func (p StreamParser) ReadMessages(t testing.TB, stream []byte, seed uint64) []protocol.Message {
	t.Helper()
	var conn protocol.Conn
	var err error
	if p.Direction == protocol.Input {
		conn, _, err = p.Adapter.Accept(t.Context(), NewSocket(stream, seed), &Host{})
	} else {
		conn, err = p.Adapter.Connect(t.Context(), NewSocket(stream, seed), protocol.Server{})
	}
	if err == nil && p.Direction == protocol.Input {
		err = conn.Write(protocol.EndMarker(0)) // The greeting.
	}
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var messages []protocol.Message
	for {
		message, err := conn.Read()
		if err != nil {
			return messages
		}
		if size := max(len(message.Data), len(message.Command)); size > protocol.MaxDataSize {
			t.Fatalf("message has %d bytes, above the limit", size)
		}
		rewritten := p.Adapter.Rewrite(p.Direction, message, func(value protocol.Value) []byte { return value.Data })
		if !bytes.Equal(rewritten.Data, message.Data) {
			t.Fatalf("identity rewrite changed %q to %q", message.Data, rewritten.Data)
		}
		messages = append(messages, message)
		if p.Respond != nil {
			if err := conn.Write(p.Respond(message)...); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// CheckSplit fails unless the read sizes of seed give the same messages as
// reads of the whole stream, apart from the boundaries between Stream pieces.
func (p StreamParser) CheckSplit(t testing.TB, stream []byte, seed uint64) {
	t.Helper()
	expected, actual := JoinStreams(p.ReadMessages(t, stream, 0)), JoinStreams(p.ReadMessages(t, stream, seed))
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("seed %d on %q:\nexpected %+v\nactual   %+v", seed, stream, expected, actual)
	}
}

// Fuzz runs CheckSplit on fuzzed streams. Without -fuzz it is a property test
// of each of streams under a fixed set of seeds.
func (p StreamParser) Fuzz(f *testing.F, streams ...string) {
	const seedCount = 50
	for _, stream := range streams {
		for seed := range uint64(seedCount) {
			f.Add([]byte(stream), seed+1)
		}
	}
	f.Fuzz(func(t *testing.T, stream []byte, seed uint64) { p.CheckSplit(t, stream, seed) })
}

// JoinStreams joins adjacent Stream pieces of one kind, up to a Submit or End.
func JoinStreams(messages []protocol.Message) []protocol.Message {
	var joined []protocol.Message
	const boundary = protocol.Submit | protocol.End
	for _, message := range messages {
		last := len(joined) - 1
		if last < 0 || joined[last].Kind != message.Kind || !joined[last].Has(protocol.Stream) || joined[last].Has(boundary) {
			message.Data = slices.Clip(message.Data)
			joined = append(joined, message)
			continue
		}
		joined[last].Data = append(joined[last].Data, message.Data...)
		joined[last].Flags |= message.Flags & boundary
		joined[last].Command = message.Command
	}
	return joined
}
