package contain_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/containment/sinkhole"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// sinkholeFixture is a bound slot with the events that it has reported.
type sinkholeFixture struct {
	t      *testing.T
	file   *os.File
	slot   *contain.Slot
	events eventSet
}

func startSinkholeFixture(t *testing.T) *sinkholeFixture {
	t.Parallel()
	f := &sinkholeFixture{t: t, file: createSlotNamespace(t)}
	var err error
	f.slot, err = contain.AttachSlot(f.file, "", func(attempt event.Egress) { f.events.addEvent(attempt.SessionID, attempt) })
	testenv.RequireNoError(t, errors.Join(err, f.slot.Bind(protocol.Binding{SessionID: "session"})))
	t.Cleanup(func() { f.slot.Close() })
	return f
}

// dialExpected connects as a program whose call is intercepted.
func (f *sinkholeFixture) dialExpected(network, destination string) (conn net.Conn) {
	f.slot.PrepareDestination(map[string]byte{"tcp": syscall.IPPROTO_TCP, "udp": syscall.IPPROTO_UDP}[network], netip.MustParseAddrPort(destination))
	testenv.RequireNoError(f.t, namespace.Run(f.file, func() (err error) {
		conn, err = net.Dial(network, destination)
		return err
	}))
	f.t.Cleanup(func() { conn.Close() })
	testenv.RequireNoError(f.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func (f *sinkholeFixture) expectEvents(expected ...string) {
	f.t.Helper()
	f.events.repeatUntilPresent(f.t, func() error { return nil }, expected...)
	for text := range f.events.texts.Range {
		if fmt.Sprintf("%.15s", text) == "session blocked" {
			f.t.Errorf("an answered attempt has the event %q", text)
		}
	}
}

func TestAttemptsPastTheConnectionLimitAreAnsweredAndReported(t *testing.T) {
	f := startSinkholeFixture(t)
	expected := []string{"session sinkholed http 198.51.100.7:8080 [GET http://example.test/a]"}
	for index := range 100 {
		destination := fmt.Sprintf("203.0.113.%d:6667", 1+index)
		f.dialExpected("tcp", destination)
		expected = append(expected, "session sinkholed tcp "+destination+" []")
	}
	conn := f.dialExpected("tcp", "198.51.100.7:8080")
	fmt.Fprint(conn, "GET /a HTTP/1.1\r\nHost: example.test\r\n\r\n")
	_, err := conn.Read(make([]byte, 512))
	testenv.RequireNoError(t, err)
	f.expectEvents(expected...)
}

func TestQueryWithoutAnInterceptedCallIsAnswered(t *testing.T) {
	f := startSinkholeFixture(t)
	destinations := []string{"203.0.113.2:53", "127.0.0.53:53"}
	if namespace.SupportsIPv6() {
		destinations = append(destinations, "[2001:db8::2]:53")
	}
	var socket *net.UDPConn
	testenv.RequireNoError(t, namespace.Run(f.file, func() (err error) {
		socket, err = net.ListenUDP("udp", nil)
		return errors.Join(err, socket.SetDeadline(time.Now().Add(time.Minute)))
	}))
	defer socket.Close()
	for index, destination := range destinations {
		// The name makes the packet longer than any header.
		name := fmt.Sprintf("%060d.%060d.example.test", index, index)
		for _, queryType := range []uint16{dns.TypeA, dns.TypeAAAA} {
			query, _ := new(dns.Msg).SetQuestion(name+".", queryType).Pack()
			_, _, err := socket.WriteMsgUDPAddrPort(query, nil, netip.MustParseAddrPort(destination))
			testenv.RequireNoError(t, err)
		}
		for range 2 {
			_, server, err := socket.ReadFromUDPAddrPort(make([]byte, 512))
			if err != nil || server.Addr().Unmap() != netip.MustParseAddrPort(destination).Addr() {
				t.Fatalf("the reply is from %s with error %v, expected one from %s", server, err, destination)
			}
		}
		f.expectEvents("session sinkholed dns "+name+" [A "+name+"]", "session sinkholed dns "+name+" [AAAA "+name+"]")
	}
}

func TestConnectedResolverSocketOutlastsTheClientTimeout(t *testing.T) {
	f := startSinkholeFixture(t)
	conn := f.dialExpected("udp", "203.0.113.2:53")
	time.Sleep(sinkhole.ClientTimeout + time.Second) // The idle time is the trigger.
	_, _, err := (&dns.Client{Timeout: time.Minute}).ExchangeWithConn(new(dns.Msg).SetQuestion("example.test.", dns.TypeA), &dns.Conn{Conn: conn})
	testenv.RequireNoError(t, err)
	f.expectEvents("session sinkholed dns example.test [A example.test]")
}
