package conformance

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

// unassignedType is answered by UNIMPLEMENTED with its sequence number.
const unassignedType = 15

var encode = sshtest.Encode

// probe is one scripted connection. It records all that the server sends, except
// for random values.
type probe struct {
	*sshtest.Client
	observations []string
	isClosed     bool
}

// compareServers runs script against both servers and requires equal observations.
func (p serverPair) compareServers(t *testing.T, script func(*probe)) []string {
	t.Helper()
	expected, actual := runProbe(t, p.sshdHost, script), runProbe(t, p.adapterHost, script)
	if diff := cmp.Diff(expected, actual); diff != "" {
		t.Errorf("observations differ (-sshd +adapter):\n%s", diff)
	}
	return expected
}

func runProbe(t *testing.T, host string, script func(*probe)) []string {
	conn, err := net.Dial("tcp", host+":22")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	p := &probe{Client: sshtest.NewClient(conn)}
	script(p)
	return p.observations
}

func (p *probe) recordObservation(format string, arguments ...any) {
	p.observations = append(p.observations, fmt.Sprintf(format, arguments...))
}

// checkError does not distinguish FIN from RST, which depends on whether our last
// write arrived before the server closed.
func (p *probe) checkError(err error) bool {
	if err != nil && !p.isClosed {
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
			err = io.EOF
		}
		p.isClosed = true
		p.recordObservation("%v", err)
	}
	return !p.isClosed
}

// observePacket returns nil once the connection is closed.
func (p *probe) observePacket() []byte {
	payload, err := p.ReceivePacket()
	if !p.checkError(err) {
		return nil
	}
	fields, stable := wire.NewReader(payload[1:]), payload[1:]
	switch payload[0] {
	case wire.KexInit:
		stable = stable[16:]
	case wire.KexDHReply, wire.KexGexReply:
		hostKey, _ := fields.ReadBytes(), fields.ReadBytes()
		if fields.Len() == 0 {
			p.recordObservation("group of %d bytes", len(hostKey))
		} else {
			p.recordObservation("type %d with host key %x", payload[0], hostKey)
		}
		return payload
	}
	p.recordObservation("type %d, padding %d: %q", payload[0], p.LastPacket[4], stable)
	if p.SessionID == nil {
		p.recordObservation("padding %x", p.LastPacket[packet.HeaderSize+len(payload):])
	}
	return payload
}

// sendCleartext sends data and half-closes, on a new connection.
func (p *probe) sendCleartext(data []byte) {
	line, err := p.Reader.ReadString('\n')
	p.recordObservation("%q %v", line, err)
	_, _ = p.Conn.Write(data) // A failure shows in the replies.
	_ = p.Conn.(*net.TCPConn).CloseWrite()
	if first, err := p.Reader.Peek(1); err == nil && first[0] != 0 {
		text, _ := io.ReadAll(p.Reader)
		p.recordObservation("%q", strings.TrimSuffix(string(text), "\r\n")) // A reset can discard the line end.
	}
	if p.observeUntil(wire.NewKeys); !p.isClosed {
		encrypted, _ := io.ReadAll(p.Reader)
		p.recordObservation("%d encrypted bytes", len(encrypted))
	}
}

// sendEncrypted sends packets and records the replies. It follows them with two
// round trips, since sshd sends some replies in a later iteration of its loop.
func (p *probe) sendEncrypted(data []byte) {
	for range 2 {
		if p.isClosed {
			return
		}
		expected := encode(wire.Unimplemented, int(p.Output.Sequence))
		_, _ = p.Conn.Write(append(data, p.SealPackets(encode(unassignedType))...))
		for data = nil; !p.isClosed; {
			if bytes.Equal(p.observePacket(), expected) {
				p.observations = p.observations[:len(p.observations)-1]
				break
			}
		}
	}
}

func (p *probe) sendEach(payloads ...[]byte) {
	for _, payload := range payloads {
		p.sendEncrypted(p.SealPackets(payload))
	}
}

func (p *probe) observeUntil(messageType byte) {
	for payload := p.observePacket(); payload != nil && payload[0] != messageType; {
		payload = p.observePacket()
	}
}
