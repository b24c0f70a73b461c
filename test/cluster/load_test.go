// Package cluster_test tests steering, the control plane and the lab with real
// processes.
package cluster_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"net/textproto"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

var smtpOnly = map[string]int{"smtp": 3}

func startLab(t testing.TB, options lab.Options) *labtest.Lab {
	testenv.RequireRoot(t)
	options.CheapCounts = smtpOnly
	return labtest.Start(t, options)
}

// load keeps SMTP sessions busy over IPv4 and IPv6, and fails at any error.
type load struct {
	t       testing.TB
	group   errgroup.Group
	stopped atomic.Bool
	// A session ends when generation changes.
	generation atomic.Int64
	// answered holds the generation of each worker's latest reply.
	answered [40]atomic.Int64
}

func startLoad(t testing.TB, running *labtest.Lab) *load {
	l, service := &load{t: t}, running.FindService(t, "smtp")
	for index := range l.answered {
		target := netip.AddrPortFrom([]netip.Addr{service.Address, service.Address6}[index%2], service.Port)
		l.group.Go(func() (err error) {
			for err == nil && !l.stopped.Load() {
				err = l.runSession(running, target, &l.answered[index])
			}
			l.stopped.Store(true)
			return err
		})
	}
	t.Cleanup(func() {
		l.stopped.Store(true)
		testenv.RequireNoError(t, l.group.Wait())
	})
	l.replaceSessions()
	return l
}

func (l *load) runSession(running *labtest.Lab, target netip.AddrPort, answered *atomic.Int64) error {
	generation := l.generation.Load()
	conn, err := running.Dial(target)
	if err != nil {
		return err
	}
	defer conn.Close()
	client := textproto.NewConn(conn)
	exchange := func(request string, expectedCode int) error {
		_, writeErr := fmt.Fprint(conn, request)
		deadlineErr := conn.SetDeadline(time.Now().Add(time.Minute))
		_, _, readErr := client.ReadResponse(expectedCode)
		return errors.Join(writeErr, deadlineErr, readErr)
	}
	// Postfix disconnects a client that sends over 100 commands without a message.
	sendMessage := func() error {
		return errors.Join(exchange("MAIL FROM:<a@example.test>\r\n", 250), exchange("RCPT TO:<postmaster@example.test>\r\n", 250),
			exchange("DATA\r\n", 354), exchange("text\r\n.\r\n", 250))
	}
	for err = exchange("", 220); err == nil; err = sendMessage() {
		if answered.Store(generation); l.generation.Load() != generation || l.stopped.Load() {
			return exchange("QUIT\r\n", 221)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return fmt.Errorf("session from %s: %w", conn.LocalAddr(), err)
}

// replaceSessions returns when each session has ended in order and its
// successor has been answered.
func (l *load) replaceSessions() {
	l.t.Helper()
	generation := l.generation.Add(1)
	for index := range l.answered {
		testenv.WaitUntil(l.t, "a new session is answered", func() bool { return l.answered[index].Load() == generation || l.stopped.Load() })
	}
	if l.stopped.Load() {
		l.t.Fatal("a session has failed")
	}
}

// getProxyReports returns what the first switch reports, by proxy name.
func getProxyReports(t testing.TB, running *labtest.Lab) map[string]steer.ProxyReport {
	var report steer.FlowsReport
	testenv.RequireNoError(t, json.NewDecoder(bytes.NewReader(running.RunCLI(t, "flows", "--json"))).Decode(&report))
	reports := map[string]steer.ProxyReport{}
	for _, proxy := range report.Proxies {
		reports[proxy.Name] = proxy
	}
	return reports
}

func waitForHealth(t testing.TB, running *labtest.Lab, name string, expected flowtable.Health) {
	t.Helper()
	testenv.WaitUntil(t, fmt.Sprintf("%s is %q", name, expected), func() bool { return getProxyReports(t, running)[name].Health == expected })
}
