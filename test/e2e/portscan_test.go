package e2e

import (
	"bufio"
	"errors"
	"io"
	"regexp"
	"strings"

	"decoysplice/internal/base/testenv"
)

// checkPortScan holds more connections than the proxies' connection_limit, from the source of an idle
// session. If they counted as sessions, that source would be dominant, and the next login would evict one.
func checkPortScan(g *target) {
	logIn := func(sourceIndex int) (runCommand func()) {
		socket, err := g.dialFromSource(sourceIndex)
		testenv.RequireNoError(g.t, err)
		g.t.Cleanup(func() { socket.Close() })
		reader := bufio.NewReader(socket)
		enterLine := func(line, expected string) {
			_, writeErr := io.WriteString(socket, line+"\r\n")
			text, err := readThrough(reader, ":~# ")
			testenv.RequireNoError(g.t, errors.Join(writeErr, err))
			expectContains(g.t, text, expected)
		}
		enterLine(g.User+"\r\n"+g.Password, "Debian")
		return func() { enterLine("echo $((6*7))", "\r\n42\r\n") }
	}
	probePort := func(sourceIndex int, port uint16) io.WriteCloser {
		scanned := *g
		scanned.Port = port
		socket, err := scanned.dialFromSource(sourceIndex)
		testenv.RequireNoError(g.t, err)
		g.t.Cleanup(func() { socket.Close() })
		return socket
	}
	runInFirstSession := logIn(0)
	for index := range uint16(4 * conformanceConnectionLimit) {
		probePort(0, 65535-100*index)
	}
	logIn(0)()
	logIn(1)()
	runInFirstSession()
	testenv.WaitUntil(g.t, "a proxy has dropped probes", func() bool {
		return regexp.MustCompile(`probes_dropped_total [1-9]`).Match(append(g.RunCLI(g.t, "metrics", "proxy-1"), g.RunCLI(g.t, "metrics", "proxy-2")...))
	})

	for payload, expected := range map[string]string{"GET /cgi-bin/status HTTP/1.0\r\n\r\n": "cgi-bin/status", "\x03\x00\x00\x13\x0e\xe0\x00": "030000130ee000"} {
		testenv.WaitUntil(g.t, "another source's probe is found by "+expected, func() bool {
			// An overloaded proxy drops a probe, so each attempt sends one.
			socket := probePort(2, 8080)
			_, _ = io.WriteString(socket, payload)
			socket.Close()
			listing := g.RunCLI(g.t, "sessions", "list", "--json", "--protocol", "raw", "--port", "8080", "--command", expected)
			return strings.Contains(string(listing), g.Address.String()+":8080")
		})
	}
}
