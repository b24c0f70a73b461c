package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"reflect"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// bufferConn records writes, and returns them to Read in random pieces.
type bufferConn struct {
	net.Conn
	buffer     bytes.Buffer
	random     *rand.Rand
	writeCount int
}

func newBufferConn(content []byte, seed uint64) *bufferConn {
	return &bufferConn{buffer: *bytes.NewBuffer(content), random: rand.New(rand.NewPCG(seed, 0))}
}

func (c *bufferConn) Read(data []byte) (int, error) {
	return c.buffer.Read(data[:1+c.random.IntN(min(len(data), 1<<c.random.IntN(13)))])
}

func (c *bufferConn) Write(data []byte) (int, error) {
	c.writeCount++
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

func newDedicatedLeg(conn net.Conn) *Leg {
	return &Leg{client: &Client{Control: &Control{ctx: context.Background()}}, connection: newStream(conn)}
}

var sampleMessages = []protocol.Message{
	{Channel: 3, Kind: protocol.FirstKind, Flags: protocol.Submit, Command: "id", Data: []byte("id")},
	{Kind: protocol.FirstKind, Data: bytes.Repeat([]byte("x"), 3*readBufferSize), Fields: []protocol.Field{{Offset: 1, Length: 2, Type: "pid"}}},
	protocol.EndMarker(3),
}

func encodeSamples(t testing.TB) []byte {
	conn := newBufferConn(nil, 0)
	testenv.RequireNoError(t, newStream(conn).Write(sampleMessages...))
	if conn.writeCount != 1 {
		t.Fatalf("a batch took %d writes, expected 1", conn.writeCount)
	}
	return conn.buffer.Bytes()
}

func TestAnySplitGivesTheSameMessages(t *testing.T) {
	encoded := append(encodeSamples(t), 0, 0, 0, 0, byte(frameEnd))
	for seed := range uint64(300) {
		messages, err := readAll(newDedicatedLeg(newBufferConn(encoded, seed)))
		if !errors.Is(err, io.EOF) || !reflect.DeepEqual(messages, sampleMessages) {
			t.Fatalf("seed %d: read %d messages and error %v", seed, len(messages), err)
		}
	}
}

func TestTruncationIsNotEOF(t *testing.T) {
	encoded := encodeSamples(t)
	for _, length := range []int{1, headerSize, headerSize + 1, len(encoded) - 1} {
		if _, err := readAll(newDedicatedLeg(newBufferConn(encoded[:length], 0))); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("length %d: error is %v", length, err)
		}
	}
}

func TestOversizedFrameIsRefusedFromItsHeader(t *testing.T) {
	_, err := newDedicatedLeg(newBufferConn([]byte{0xff, 0xff, 0xff, 0xff, byte(frameMessage)}, 0)).Read()
	requireErrorText(t, err, "4294967295 exceeds")
}

func FuzzRead(f *testing.F) {
	f.Add(encodeSamples(f), uint64(1))
	f.Fuzz(func(t *testing.T, encoded []byte, seed uint64) {
		var messages []protocol.Message
		for input := newStream(newBufferConn(encoded, seed)); ; {
			frame, _ := input.readFrame()
			message, err := protocol.DecodeMessage(frame.Payload)
			if frame.Type != frameMessage || err != nil {
				break
			}
			messages = append(messages, message)
		}
		output := newBufferConn(nil, 0)
		testenv.RequireNoError(t, newStream(output).Write(messages...))
		if !bytes.HasPrefix(encoded, output.buffer.Bytes()) {
			t.Fatal("the decoded messages do not encode to a prefix of the input")
		}
	})
}
