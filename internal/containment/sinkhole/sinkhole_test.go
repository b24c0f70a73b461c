package sinkhole

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"decoysplice/internal/protocol/protocoltest"
)

func encodeQuery(name string, queryType uint16) string {
	query, _ := new(dns.Msg).SetQuestion(name, queryType).Pack()
	return string(binary.BigEndian.AppendUint16(nil, uint16(len(query)))) + string(query)
}

var streamCases = []struct {
	service, input, expectedOutput string
	expectedDetails                []string
}{
	{
		service: "dns", input: encodeQuery("C2.example.test.", dns.TypeA) + encodeQuery("example.test.", dns.TypeMX),
		expectedOutput: string(deriveAddress("c2.example.test.").To4()), expectedDetails: []string{"A C2.example.test", "MX example.test"},
	},
	{service: "dns", input: "\xff\xffoversized"},
	{
		service: "http", input: "GET /a?b HTTP/1.1\r\nHost: example.test\r\n\r\n",
		expectedOutput: "200 OK", expectedDetails: []string{"GET http://example.test/a?b"},
	},
	{
		service: "http", input: "PUT http://example.test/up HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\nab",
		expectedOutput: "100 Continue\r\n\r\nHTTP/1.1 200 OK", expectedDetails: []string{"PUT http://example.test/up"},
	},
	{service: "http", input: "GET /" + strings.Repeat("a", headerSizeLimit) + " HTTP/1.1\r\n\r\n", expectedDetails: []string{"malformed request"}},
	{
		service: "smtp", input: "EHLO x\r\nMAIL FROM:<a>\r\nRCPT TO:<b>\r\nDATA\r\nRCPT TO:<in the body>\r\n.\r\nQUIT\r\n",
		expectedOutput: "<LF>\r\n250 2.0.0 Ok\r\n221", expectedDetails: []string{"", "MAIL FROM:<a> RCPT TO:<b>"},
	},
	{service: "smtp", input: "RCPT " + strings.Repeat("a", commandSizeLimit) + "\r\n", expectedDetails: []string{""}},
}

// serveStream runs the named TCP service on input, with the read sizes of seed.
func serveStream(name, input string, seed uint64, output io.Writer) (details []string) {
	for _, service := range Services {
		if service.name == name && service.serve != nil {
			service.serve(protocoltest.NewSocket([]byte(input), seed), output, "", func(detail string) { details = append(details, detail) })
		}
	}
	return details
}

func TestAnySplitIsAnsweredAndReported(t *testing.T) {
	for _, current := range streamCases {
		for seed := range uint64(50) {
			var output strings.Builder
			details := serveStream(current.service, current.input, seed, &output)
			if !slices.Equal(details, current.expectedDetails) || !strings.Contains(output.String(), current.expectedOutput) {
				t.Fatalf("seed %d: input %.60q gave details %q and output %q", seed, current.input, details, &output)
			}
		}
	}
}

func FuzzServices(f *testing.F) {
	for _, current := range streamCases {
		f.Add(current.input[:min(len(current.input), 256)], uint64(1))
	}
	f.Fuzz(func(t *testing.T, input string, seed uint64) {
		for _, name := range []string{"dns", "http", "smtp"} {
			if whole, split := serveStream(name, input, 0, io.Discard), serveStream(name, input, seed, io.Discard); !slices.Equal(whole, split) {
				t.Fatalf("%s reported %q for split input, expected %q", name, split, whole)
			}
		}
	})
}

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &Server{options: Options{ConnectionLimit: 1}, ctx: t.Context()}
	service := Service{serve: func(_ io.Reader, output io.Writer, _ string, _ func(string)) {
		_, _ = io.WriteString(output, "greeting")
		panic("injected")
	}}
	server.startWorker(listener, func() { server.acceptConnections(listener, service) })
	for range 2 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if output, err := io.ReadAll(conn); err != nil || string(output) != "greeting" {
			t.Errorf("output %q and error %v, expected the greeting", output, err)
		}
		conn.Close()
	}
}
