package generic

import (
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// linkConn is a connection from an agent to its decoy host.
type linkConn struct{ net.Conn }

func (linkConn) LocalAddr() net.Addr  { return &net.TCPAddr{IP: net.IPv4(10, 1, 0, 1), Port: 50000} }
func (linkConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 1, 0, 2), Port: 21} }

func TestRepliesHaveNoAddressOfTheLink(t *testing.T) {
	agent, decoy := net.Pipe()
	defer decoy.Close()
	binding := protocol.Binding{Source: netip.MustParseAddrPort("198.51.100.7:40000"), Target: netip.MustParseAddrPort("203.0.113.9:21")}
	conn, err := New(Framing{Greeting: true, Request: Frame{Type: FrameLine}, Reply: Frame{Type: FrameLine}}).Connect(t.Context(), linkConn{agent}, protocol.Server{Binding: binding})
	testenv.RequireNoError(t, err)
	defer conn.Close()
	for reply, expected := range map[string]string{
		"227 Entering Passive Mode (10,1,0,2,195,80).\r\n":  "227 Entering Passive Mode (203,0,113,9,195,80).\r\n",
		"220 Server [::ffff:10.1.0.2] greets 10.1.0.1.\r\n": "220 Server [::ffff:203.0.113.9] greets 198.51.100.7.\r\n",
		"200 10.1.0.25 110.1.0.2 3.10.1.0.2 10,1,0,2,1\r\n": "200 10.1.0.25 110.1.0.2 3.10.1.0.2 10,1,0,2,1\r\n",
	} {
		go func() { _, _ = io.WriteString(decoy, reply) }() // Read reports a failure.
		if message, err := conn.Read(); err != nil || string(message.Data) != expected {
			t.Errorf("the reply is %q (error %v), expected %q", message.Data, err, expected)
		}
	}
}

func TestAddressThatSpansReadsIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent, decoy := net.Pipe()
		defer decoy.Close()
		binding := protocol.Binding{Target: netip.MustParseAddrPort("203.0.113.9:21")}
		conn, err := New(Framing{Greeting: true, Request: Frame{Type: FrameLine}, Reply: Frame{Type: FrameLine}}).Connect(t.Context(), linkConn{agent}, protocol.Server{Binding: binding})
		testenv.RequireNoError(t, err)
		defer conn.Close()
		go func() {
			for _, character := range "(10,1,0,2,195,80) 10.1.0.2 10.1.0.25\r\nwaiting 10" {
				_, _ = io.WriteString(decoy, string(character)) // Read reports a failure.
			}
		}()
		const expected = "(203,0,113,9,195,80) 203.0.113.9 10.1.0.25\r\nwaiting 10"
		for text := ""; text != expected; {
			message, err := conn.Read()
			if text += string(message.Data); err != nil || !strings.HasPrefix(expected, text) {
				t.Fatalf("the reply is %q (error %v), expected %q", text, err, expected)
			}
		}
	})
}

func TestEchoOfADigitDoesNotWaitForAnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent, decoy := net.Pipe()
		defer decoy.Close()
		framing := Framing{Greeting: true, Request: Frame{Type: FrameLine, Telnet: true}, Reply: Frame{Type: FrameLine}}
		conn, err := New(framing).Connect(t.Context(), linkConn{agent}, protocol.Server{Binding: protocol.Binding{Target: netip.MustParseAddrPort("203.0.113.9:23")}})
		testenv.RequireNoError(t, err)
		defer conn.Close()
		startTime := time.Now()
		for _, key := range "10.1" {
			go func() { _, _ = io.WriteString(decoy, string(key)) }() // Read reports a failure.
			if echo, err := conn.Read(); string(echo.Data) != string(key) || time.Since(startTime) > 0 {
				t.Fatalf("the echo of %q is %q after %s, with the error %v", key, echo.Data, time.Since(startTime), err)
			}
		}
	})
}
