package shell_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
)

const webRequest = "GET /a HTTP/1.1\r\nHost: www.example.test\r\n\r\n"

// forwardInputs sends each of inputs once the channel is open, and then an EOF.
func forwardInputs(target string, inputs ...string) (string, func(*probe.Client) probe.Reply) {
	return "", func(c *probe.Client) probe.Reply {
		c.Start(shell.KindForward, target)
		reply := c.ReadUntil(func(reply probe.Reply) bool { return reply[len(reply)-1].Kind == shell.KindForwardResult })
		if reply.Has(protocol.End) {
			return reply
		}
		for _, input := range inputs {
			c.Send(protocol.Message{Kind: shell.KindData, Flags: protocol.Continue | protocol.Stream | protocol.Opaque, Data: []byte(input)})
		}
		return append(reply, c.Finish()...)
	}
}

func TestForwardingMatchesASlot(t *testing.T) {
	t.Parallel()
	dialogs := [][]string{
		nil, {webRequest}, {webRequest[:2], webRequest[2:20], webRequest[20:] + webRequest}, {webRequest[:20]}, {"sample"}, {"\x00\x01\r\n", "more"},
		{"POST /up HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 30000\r\n\r\n", strings.Repeat("a", 30000)},
		{"EHLO client.example.test\r\n", "MAIL FROM:<a@example.test>\r\nRCPT TO:<b@example.test>\r\nDATA\r\n", "text\r\n.\r\nOTHER\r\nQUIT\r\n", "NOOP\r\n"},
	}
	for index, user := range []string{"root", "admin"} {
		pair := openPair(t, user)
		for _, host := range [][]string{{"192.0.2.25", "www.example.test", "203.0.113.1"}, {"198.51.100.23", "Mail-1.Example.TEST"}}[index] {
			for _, port := range []int{25, 80, 443, 8080} {
				for _, dialog := range dialogs {
					t.Logf("%s:%d %.40q", host, port, dialog)
					pair.expectExact(forwardInputs(fmt.Sprint(host, ":", port), dialog...))
				}
			}
			pair.expectExact(runCommand("echo $$"))
		}
	}
}

func TestForwardedDateMayAdvanceInAReplay(t *testing.T) {
	const lag, layout = time.Hour, "Mon, 02 Jan 2006 15:04:05"
	f := getFixture(t)
	_, exchange := forwardInputs("192.0.2.8:80", webRequest)
	expected := exchange(openClient(t, f.emulator.Open, newBinding("root")))
	actual := slices.Clone(expected)
	index := slices.IndexFunc(actual, func(output protocol.Message) bool { return len(output.Fields) > 0 })
	actual[index].Data = []byte(time.Now().UTC().Add(lag).Format(layout))
	compared := verify.Exchange{Expected: expected, Actual: actual, Lag: lag, LagUncertainty: time.Minute}
	if divergence := f.catalog.NewVerifier("ssh", shell.Codec{}).Compare(compared); divergence != nil {
		t.Errorf("%s\n%s", divergence.Reason, divergence.Diff)
	}
}

func TestOtherForwardingEscalates(t *testing.T) {
	open := getFixture(t).emulator.Open
	for _, target := range []string{
		"127.0.0.1:80", "localhost:80", "ip6-localhost:80", "a.localhost:80", "web-07:80", "203.0.113.80:80", "203.0.113.255:80", "0.0.0.0:80",
		"[2001:db8::1]:80", "192.0.2.25:22", "192.0.2.25:0", "192.0.537:80", "a..example.test:80", ":80",
	} {
		_, exchange := forwardInputs(target)
		if reply := exchange(openClient(t, open, newBinding("root"))); !slices.ContainsFunc(reply, protocol.Message.IsRefusal) {
			t.Errorf("forwarding to %s was answered, expected a refusal", target)
		}
	}
	for name, input := range map[string]string{"a TLS handshake": "\x16\x03\x01", "a long input": strings.Repeat("a", 1<<20)} {
		_, exchange := forwardInputs("192.0.2.25:8443", input, "a")
		if reply := exchange(openClient(t, open, newBinding("root"))); !slices.ContainsFunc(reply, protocol.Message.IsRefusal) {
			t.Errorf("%s was answered, expected a refusal", name)
		}
	}
	_, exchange := forwardInputs("192.0.2.25:25", slices.Repeat([]string{"RCPT TO:<b@example.test>\r\n"}, 300)...)
	if reply := exchange(openClient(t, open, newBinding("root"))); !slices.ContainsFunc(reply, protocol.Message.IsRefusal) {
		t.Error("300 recipients were answered, expected a refusal")
	}
}

func TestForwardedRequestsAreReported(t *testing.T) {
	var mutex sync.Mutex
	var reports []string
	client := openClient(t, func(binding protocol.Binding) (protocol.Conn, error) {
		return getFixture(t).emulator.(decoy.ForwardingEmulator).OpenWithSinkhole(binding, decoy.Sinkhole{Report: func(protocolName, destination, detail string) {
			mutex.Lock()
			defer mutex.Unlock()
			reports = append(reports, fmt.Sprint(protocolName, " ", destination, " ", detail))
		}})
	}, newBinding("root"))
	_, exchange := forwardInputs("192.0.2.8:8080", webRequest)
	exchange(client)
	if expected := "http 192.0.2.8:8080 GET http://www.example.test/a"; !slices.Contains(reports, expected) {
		t.Errorf("the reports are %q, expected %q", reports, expected)
	}
}
