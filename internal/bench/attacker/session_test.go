package attacker

import (
	"bufio"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

const mailWorkload = `
version: 1
duration_s: 3600
sessions: [[0, 1]]
escalations: {percent_per_min: [[0, 100]]}
timeout_ms: 60000
decoys: {cheap: {smtp: 1}}
scripts:
  mail:
    protocol: smtp
    weights: {escalating: 1}
    steps:
      - {send: 'EHLO a', expect: '^250 (?P<name>.+)$'}
      - {send: 'VRFY {{name}}', escalate: true, expect: '^252 {{name}}$'}
`

// Replies with which serveReplies does something else than write them.
const (
	replyClose   = "close"
	replySilence = "silence"
)

// serveReplies accepts one connection on loopback and answers its lines with
// replies. If there are none, the returned address refuses connections.
func serveReplies(t *testing.T, replies []string) netip.AddrPort {
	t.Helper()
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	if len(replies) == 0 {
		return netip.AddrPortFrom(address.Addr().Next(), address.Port())
	}
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		lines := bufio.NewScanner(conn)
		for _, reply := range append([]string{"220 ready"}, replies...) {
			if reply == replyClose {
				return
			}
			if reply != replySilence {
				_, _ = io.WriteString(conn, reply+"\r\n")
			}
			lines.Scan()
		}
	}()
	return address
}

// runFirstSession runs the first escalating session of the workload source against address.
func runFirstSession(t *testing.T, source, protocolName string, address netip.AddrPort) (*workload.Workload, *history.Session) {
	t.Helper()
	w, err := workload.Parse("test", []byte(source), workload.Overrides{Scale: 1})
	if err != nil {
		t.Fatal(err)
	}
	services := map[string][]history.Service{protocolName: {{Address: address}}}
	generator := &Generator{
		Workload:         w,
		Manifest:         &history.Manifest{FirstSource: netip.MustParseAddr("127.0.0.1"), Services: services},
		ReportEscalation: func(history.Flow, bool) {},
		startTime:        time.Now(),
	}
	return w, runSession(t.Context(), generator, workload.NewPlanner(w).ListEscalating(workload.AllSessions)[0])
}

func TestSessionClassifiesWhatItObserves(t *testing.T) {
	for expectedCause, replies := range map[string][]string{
		"":                    {"250-first\r\n250 a.b", "252 a.b"},
		history.CauseExpect:   {"250 a.b", "252 axb"},
		history.CauseProtocol: {"2250 a.b"},
		history.CauseReset:    {replyClose},
		history.CauseTimeout:  {replySilence},
		history.CauseRefused:  nil,
	} {
		source := mailWorkload
		if expectedCause == history.CauseTimeout {
			source = strings.Replace(source, "60000", "1000", 1)
		}
		w, record := runFirstSession(t, source, workload.SMTP, serveReplies(t, replies))
		var failure history.Failure
		if record.Failure != nil {
			failure = *record.Failure
		}
		if failure.Cause != expectedCause || !record.Escalates || !w.GetWindow().Contains(record.EscalateTime) {
			t.Errorf("replies %q: failure %+v and session %+v, expected cause %q and a due escalate step", replies, failure, record, expectedCause)
		}
		if expectedCause == "" {
			if last := record.Connections[0].Exchanges[2]; last.Command != "VRFY a.b" || last.WireSize != int64(len("EHLO a\r\nVRFY a.b\r\n")) {
				t.Errorf("the last exchange is %+v", last)
			}
		}
	}
}
