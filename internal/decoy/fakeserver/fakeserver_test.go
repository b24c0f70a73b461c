package fakeserver

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/protocoltest"
)

func encodeQuery(name string, queryType uint16) string {
	query, _ := new(dns.Msg).SetQuestion(name, queryType).Pack()
	return string(binary.BigEndian.AppendUint16(nil, uint16(len(query)))) + string(query)
}

const mailDialog = "EHLO x\r\nMAIL FROM:<a>\r\nRCPT TO:<b>\r\nDATA\r\nRCPT TO:<in the body>\r\n.\r\nQUIT\r\n"

var streamCases = []struct {
	port                  uint16
	input, expectedOutput string
	expectedReports       []string
}{
	{
		53, encodeQuery("C2.example.test.", dns.TypeA) + encodeQuery("example.test.", dns.TypeMX),
		string(DeriveAddress("c2.example.test").AsSlice()), []string{"dns A C2.example.test", "dns MX example.test"},
	},
	{53, "\xff\xffoversized", "", []string{"tcp"}},
	{80, "GET /a?b HTTP/1.1\r\nHost: example.test\r\n\r\n", "200 OK", []string{"http GET http://example.test/a?b"}},
	{8080, "GET /a HTTP/1.1\r\nHost: example.test:8080\r\n\r\n", "200 OK", []string{"http GET http://example.test:8080/a"}},
	{41234, "GET /a HTTP/1.0\r\n\r\n", "200 OK", []string{"http GET http://192.0.2.8:41234/a"}},
	{
		80, "PUT http://example.test/up HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\nab",
		"100 Continue\r\n\r\nHTTP/1.1 200 OK", []string{"http PUT http://example.test/up"},
	},
	{80, "GET /" + strings.Repeat("a", headerSizeLimit) + " HTTP/1.1\r\n\r\n", "400 Bad Request", []string{"http GET http://192.0.2.8:80/" + strings.Repeat("a", headerSizeLimit-len("GET /"))}},
	{80, "GET /100%/a b HTTP/1.1\r\nhost: example.test\r\n\r\n", "400 Bad Request", []string{"http GET http://example.test/100%/a b"}},
	{80, "GET /a HTTP/1.1\nno colon\nHost: example.test\n\n", "400 Bad Request", []string{"http GET http://example.test/a"}},
	{80, "GET /unfinished HTTP/1.0\r\n", "400 Bad Request", []string{"http GET http://192.0.2.8:80/unfinished"}},
	{80, "GET /old\r\nHost: ignored.test\r\n", "400 Bad Request", []string{"http GET http://192.0.2.8:80/old"}},
	{443, "sample", "400 Bad Request", []string{"tcp"}},
	{6667, "NICK sample\r\n", "", []string{"tcp"}},
	{4444, "", "", []string{"tcp"}},
	{25, mailDialog, "\r\n221 ", []string{"smtp ", "smtp MAIL FROM:<a> RCPT TO:<b>"}},
	{587, mailDialog, "\r\n221 ", []string{"smtp ", "smtp MAIL FROM:<a> RCPT TO:<b>"}},
	{25, "RCPT " + strings.Repeat("a", commandSizeLimit) + "\r\n", "220 ", []string{"smtp "}},
}

func newDestination(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.8"), port)
}

// serveStream uses the read sizes of seed. It omits the samples of unknown protocols, whose length depends on them.
func serveStream(destination netip.AddrPort, input string, seed uint64) (output string, reports []string) {
	var written []byte
	_ = Connection{
		Input: protocoltest.NewSocket([]byte(input), seed), Destination: destination, IsReproducible: true,
		Output: writerFunc(func(data []byte) {
			offset, length := FindDate(data)
			written = slices.Concat(written, data[:offset], data[offset+length:])
		}),
		Report: func(protocolName, detail string) {
			if protocolName != TCP {
				protocolName += " " + detail
			}
			reports = append(reports, protocolName)
		},
	}.Serve()
	return string(written), reports
}

type writerFunc func(data []byte)

func (write writerFunc) Write(data []byte) (int, error) {
	write(data)
	return len(data), nil
}

// The clock of a synctest bubble never reaches silenceDelay.
func TestAnySplitIsAnsweredAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, current := range streamCases {
			for seed := range uint64(50) {
				output, reports := serveStream(newDestination(current.port), current.input, seed)
				if !slices.Equal(reports, current.expectedReports) || !strings.Contains(output, current.expectedOutput) || current.expectedOutput == "" && output != "" {
					t.Fatalf("seed %d: input %.60q gave reports %q and output %q", seed, current.input, reports, output)
				}
			}
		}
	})
}

func FuzzServices(f *testing.F) {
	for _, current := range streamCases {
		f.Add(current.input[:min(len(current.input), 256)], uint64(1))
	}
	f.Fuzz(func(t *testing.T, input string, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			for _, port := range []uint16{25, 53, 80, 8080} {
				wholeOutput, wholeReports := serveStream(newDestination(port), input, 0)
				if output, reports := serveStream(newDestination(port), input, seed); output != wholeOutput || !slices.Equal(reports, wholeReports) {
					t.Fatalf("port %d gave %q and %q for split input, expected %q and %q", port, output, reports, wholeOutput, wholeReports)
				}
			}
		})
	})
}

func TestGreetingsVaryByDestination(t *testing.T) {
	greetings, headers := map[string]bool{}, map[string]bool{}
	for index := range byte(100) {
		address := netip.AddrFrom4([4]byte{192, 0, 2, index})
		greeting, _ := serveStream(netip.AddrPortFrom(address, 25), "", 0)
		if other, _ := serveStream(netip.AddrPortFrom(address, 587), "", 0); other != greeting {
			t.Errorf("%s has the greetings %q and %q, expected one", address, greeting, other)
		}
		header, _ := serveStream(netip.AddrPortFrom(address, 80), "GET / HTTP/1.0\r\n\r\n", 0)
		greetings[greeting], headers[header] = true, true
	}
	if len(greetings) < 90 || len(headers) < 5 {
		t.Errorf("100 addresses have %d greetings and %d headers, expected at least 90 and 5", len(greetings), len(headers))
	}
}

// startConnection returns the client's end, the reports and the result of Serve.
func startConnection(t *testing.T, settings Connection) (net.Conn, <-chan string, <-chan error) {
	client, server := net.Pipe()
	t.Cleanup(func() { client.Close() })
	reports, result := make(chan string, 8), make(chan error, 1)
	settings.Input, settings.Output = server, server
	settings.Report = func(protocolName, detail string) { reports <- protocolName + " " + detail }
	go func() {
		defer server.Close()
		result <- settings.Serve()
	}()
	return client, reports, result
}

func expectReports(t *testing.T, reports <-chan string, expectedReports ...string) {
	t.Helper()
	for _, expected := range expectedReports {
		if report := <-reports; report != expected {
			t.Errorf("the report is %q, expected %q", report, expected)
		}
	}
}

func TestOpenConnectionWithUnknownProtocolIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, reports, _ := startConnection(t, Connection{Destination: newDestination(4444)})
		time.Sleep(silenceDelay)
		expectReports(t, reports, "tcp ")
		_, err := io.WriteString(client, "\x00\xffsample"+strings.Repeat("a", sampleSize))
		testenv.RequireNoError(t, err)
		expectReports(t, reports, "tcp \x00\xffsample"+strings.Repeat("a", sampleSize-8))
	})
}

func TestTLSReportsServerNameAndRequest(t *testing.T) {
	settings := &tls.Config{ServerName: "files.example.test", InsecureSkipVerify: true}
	synctest.Test(t, func(t *testing.T) {
		client, reports, _ := startConnection(t, Connection{Destination: newDestination(8443)})
		conn := tls.Client(client, settings)
		_, err := io.WriteString(conn, "GET /a HTTP/1.1\r\nHost: files.example.test:8443\r\n\r\n")
		testenv.RequireNoError(t, err)
		if reply, err := io.ReadAll(conn); err != nil || !strings.HasPrefix(string(reply), "HTTP/1.1 200 OK") {
			t.Errorf("the reply is %q with error %v, expected status 200", reply, err)
		}
		expectReports(t, reports, "tls files.example.test", "http GET https://files.example.test:8443/a")

		client, reports, _ = startConnection(t, Connection{Destination: newDestination(implicitTLSPort)})
		if greeting, err := bufio.NewReader(tls.Client(client, settings)).ReadString('\n'); !strings.HasPrefix(greeting, "220 ") {
			t.Errorf("the greeting is %q with error %v, expected status 220", greeting, err)
		}
		expectReports(t, reports, "tls files.example.test", "smtp ")

		client, _, result := startConnection(t, Connection{Destination: newDestination(443), IsReproducible: true})
		if tls.Client(client, settings).Handshake() == nil || !errors.Is(<-result, ErrRandomReply) {
			t.Error("a reproducible connection answered a handshake")
		}
	})
}

func TestTLSReportsTheRequestOfAClientWithOnlyRSASuites(t *testing.T) {
	for _, suite := range []uint16{tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_RSA_WITH_AES_128_CBC_SHA, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256} {
		synctest.Test(t, func(t *testing.T) {
			client, reports, _ := startConnection(t, Connection{Destination: newDestination(443)})
			conn := tls.Client(client, &tls.Config{ServerName: "files.example.test", InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{suite}})
			_, err := io.WriteString(conn, "GET /a HTTP/1.1\r\nHost: files.example.test\r\n\r\n")
			testenv.RequireNoError(t, err)
			_, err = io.ReadAll(conn)
			testenv.RequireNoError(t, err)
			expectReports(t, reports, "tls files.example.test", "http GET https://files.example.test/a")
		})
	}
}
