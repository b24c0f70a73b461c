package attacker

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/history"
)

func TestTimedOutClientWaitsUntilTheCheckerCanReportAHang(t *testing.T) {
	const inputDelay = time.Millisecond
	for name, c := range map[string]struct {
		greeting                 string
		closeDelay, expectedWait time.Duration
	}{
		"no greeting":  {closeDelay: time.Hour, expectedWait: history.GreetingHangTimeout},
		"late refusal": {closeDelay: 11 * time.Second, expectedWait: 11*time.Second - inputDelay},
		"no reply":     {greeting: "220 ready", closeDelay: time.Hour, expectedWait: history.HangTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			go func() { _, _ = io.WriteString(server, c.greeting) }()
			defer time.AfterFunc(c.closeDelay, func() { server.Close() }).Stop()
			w := &wire{Conn: client, detectsHangs: true}
			w.reader = bufio.NewReader(socketReader{w})
			testenv.RequireNoError(t, w.SetDeadline(time.Now().Add(history.HangTimeout)))
			time.Sleep(inputDelay)
			w.beginExchange()
			sendTime := time.Now()
			w.written.time = sendTime
			_, err := io.ReadAll(w)
			if wait := time.Since(sendTime); wait != c.expectedWait || !errors.Is(err, os.ErrDeadlineExceeded) || !errors.Is(w.getFailure(), err) {
				t.Errorf("%s: error %v after %s, expected a timeout after %s", name, err, wait, c.expectedWait)
			}
		})
	}
}

func TestClientDetectsHangsIfItsTimeoutReachesTheHangTimeout(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	defer listener.Close()
	target := netip.MustParseAddrPort(listener.Addr().String())
	for timeout, expected := range map[time.Duration]bool{history.HangTimeout: true, history.HangTimeout - time.Millisecond: false} {
		w, err := dialWire(target.Addr(), target, timeout)
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, w.Conn.Close())
		if w.detectsHangs != expected {
			t.Errorf("with a timeout of %s, detectsHangs is %t", timeout, w.detectsHangs)
		}
	}
}
