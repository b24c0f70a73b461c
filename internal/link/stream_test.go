package link

import (
	"bytes"
	"math/rand/v2"
	"net"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// bufferConn records writes, and returns them to Read in random pieces.
type bufferConn struct {
	net.Conn
	buffer bytes.Buffer
	random *rand.Rand
}

func newBufferConn(content []byte, seed uint64) *bufferConn {
	return &bufferConn{buffer: *bytes.NewBuffer(content), random: rand.New(rand.NewPCG(seed, 0))}
}

func (c *bufferConn) Read(data []byte) (int, error) {
	return c.buffer.Read(data[:1+c.random.IntN(min(len(data), 1<<c.random.IntN(13)))])
}

func (c *bufferConn) Write(data []byte) (int, error) {
	return c.buffer.Write(data)
}

func readAll(conn protocol.Conn) (messages []protocol.Message, err error) {
	for {
		message, err := conn.Read()
		if err != nil {
			return messages, err
		}
		messages = append(messages, message)
	}
}

var sampleMessages = []protocol.Message{
	{Channel: 3, Kind: protocol.FirstKind, Flags: protocol.Submit, Command: "id", Data: []byte("id")},
	{Kind: protocol.FirstKind, Data: bytes.Repeat([]byte("x"), 3*readBufferSize), Fields: []protocol.Field{{Offset: 1, Length: 2, Type: "pid"}}},
	protocol.EndMarker(3),
}

func TestOtherVersionIsRefused(t *testing.T) {
	socket := newStream(newBufferConn(nil, 0))
	testenv.RequireNoError(t, socket.writeJSON(frameHello, hello{Version: 2}))
	_, err := readHello(socket, frameHello)
	requireErrorText(t, err, "link version 2, expected 6")
}
