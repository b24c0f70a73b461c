package micro

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"slices"

	"decoysplice/internal/lab"
)

// client is one session. Closing its socket ends it.
type client interface {
	// runExchange sends a request that depends on number, and checks the reply.
	runExchange(number int) error
}

// uploader is a client whose protocol carries files.
type uploader interface {
	uploadPayload(content *payload) error
}

// connectFunc completes the handshake of a protocol on conn.
type connectFunc func(conn net.Conn, service lab.Service) (client, error)

// checkReply sends request and requires exactly the bytes of expected.
func checkReply(conn io.ReadWriter, request, expected []byte) error {
	if _, err := conn.Write(request); err != nil {
		return err
	}
	reply := make([]byte, len(expected))
	if length, err := io.ReadFull(conn, reply); err != nil {
		return fmt.Errorf("after %q of the reply to %q: %w", reply[:length], request, err)
	}
	if !bytes.Equal(reply, expected) {
		return fmt.Errorf("the reply to %q is %q, expected %q", request, reply, expected)
	}
	return nil
}

// The Modbus functions that handoffRules and voteRules distinguish.
const (
	ordinaryFunction   = 3
	riskyFunction      = 4
	escalatingFunction = 16
)

type modbusClient struct {
	conn     net.Conn
	function byte
}

func connectModbus(function byte) connectFunc {
	return func(conn net.Conn, _ lab.Service) (client, error) { return modbusClient{conn, function}, nil }
}

func (c modbusClient) checkPDU(number int, request, expected []byte) error {
	encodeFrame := func(pdu []byte) []byte {
		return append([]byte{byte(number >> 8), byte(number), 0, 0, 0, byte(1 + len(pdu)), 1}, pdu...)
	}
	return checkReply(c.conn, encodeFrame(request), encodeFrame(expected))
}

// runExchange sends 12 bytes and receives 257.
func (c modbusClient) runExchange(number int) error {
	const registerCount = 124
	expected := [2 + 2*registerCount]byte{c.function, 2 * registerCount}
	return c.checkPDU(number, []byte{c.function, 0, 0, 0, registerCount}, expected[:])
}

func (c modbusClient) triggerHandoff() error {
	return c.checkPDU(0, []byte{escalatingFunction, 1, 0, 0, 1, 2, 0, 7}, []byte{escalatingFunction, 1, 0, 0, 1})
}

type s7Client struct{ conn net.Conn }

func connectS7(conn net.Conn, _ lab.Service) (client, error) {
	const (
		connectionRequest  = "\x03\x00\x00\x16\x11\xe0\x00\x00\x00\x01\x00\xc0\x01\x0a\xc1\x02\x01\x00\xc2\x02\x01\x02"
		setupCommunication = "\x03\x00\x00\x19\x02\xf0\x80\x32\x01\x00\x00\x00\x00\x00\x08\x00\x00\xf0\x00\x00\x01\x00\x01\x01\xe0"
	)
	for _, request := range []string{connectionRequest, setupCommunication} {
		var header struct{ Version, Length uint16 }
		if _, err := io.WriteString(conn, request); err != nil {
			return nil, err
		}
		if err := binary.Read(conn, binary.BigEndian, &header); err != nil {
			return nil, err
		}
		if _, err := io.CopyN(io.Discard, conn, int64(header.Length)-4); err != nil {
			return nil, err
		}
	}
	return s7Client{conn}, nil
}

// runExchange reads two bytes of the flag memory.
func (c s7Client) runExchange(number int) error {
	const referenceOffset = 11
	request := []byte("\x03\x00\x00\x1f\x02\xf0\x80\x32\x01\x00\x00\x00\x00\x00\x0e\x00\x00\x04\x01\x12\x0a\x10\x02\x00\x02\x00\x00\x83\x00\x00\x00")
	expected := []byte("\x03\x00\x00\x1b\x02\xf0\x80\x32\x03\x00\x00\x00\x00\x00\x02\x00\x06\x00\x00\x04\x01\xff\x04\x00\x10\x00\x00")
	binary.BigEndian.PutUint16(request[referenceOffset:], uint16(number))
	binary.BigEndian.PutUint16(expected[referenceOffset:], uint16(number))
	return checkReply(c.conn, request, expected)
}

type smtpClient struct{ *textproto.Conn }

func connectSMTP(conn net.Conn, _ lab.Service) (client, error) {
	c := smtpClient{textproto.NewConn(conn)}
	_, _, err := c.ReadResponse(220)
	return c, err
}

func (c smtpClient) sendLine(line string, expectedCode int) error {
	if err := c.PrintfLine("%s", line); err != nil {
		return err
	}
	_, _, err := c.ReadResponse(expectedCode)
	return err
}

// mailSteps is one transaction. Servers limit the commands outside transactions.
var mailSteps = []struct {
	line string
	code int
}{
	{"HELO client.example.test", 250}, {"MAIL FROM:<a@example.test>", 250},
	{"RCPT TO:<postmaster@example.test>", 250}, {"DATA", 354}, {".", 250},
}

func (c smtpClient) runExchange(number int) error {
	step := mailSteps[number%len(mailSteps)]
	return c.sendLine(step.line, step.code)
}

func (c smtpClient) uploadPayload(content *payload) error {
	for _, step := range mailSteps {
		if step.line == "." {
			_, _ = c.W.Write(content.data) // sendLine reports the writer's error.
		}
		if err := c.sendLine(step.line, step.code); err != nil {
			return err
		}
	}
	return nil
}

// payload is random base64 text in lines, which every uploader can send.
type payload struct {
	data   []byte
	digest [sha256.Size]byte
}

func newPayload(size int) *payload {
	const bytesPerLine, lineSize = 57, 78
	random := make([]byte, size/lineSize*bytesPerLine)
	rand.Read(random)
	data := make([]byte, 0, size)
	for line := range slices.Chunk(random, bytesPerLine) {
		data = append(base64.StdEncoding.AppendEncode(data, line), "\r\n"...)
	}
	return &payload{data: data, digest: sha256.Sum256(data)}
}
