package packet_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/protocol/event"
)

func getProxyPID(t testing.TB, running *labtest.Lab) int {
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node lab.Node) bool { return node.Name == proxyName })].PID
}

func insertAfter(file, anchor, code string) labtest.Replacement {
	return labtest.Replacement{File: file, Old: anchor, New: anchor + "\n" + code + "\n"}
}

// faultyProxy panics in each kind of goroutine that a session has. Its parser
// also reports the result of creating a file.
var faultyProxy = []labtest.Replacement{
	insertAfter("internal/protocol/smtp/accept.go", "input := NewCommand(line)", `
		if input.Command == "NOOP parser" { panic("parser") }
		if path, ok := bytes.CutPrefix([]byte(input.Command), []byte("NOOP create ")); ok { panic(fmt.Sprint(os.WriteFile(string(path), nil, 0o600))) }`),
	insertAfter("internal/session/input.go", "func (m *Machine) HandleInput(input protocol.Message) {", `if input.Command == "NOOP machine" { panic("machine") }`),
	insertAfter("internal/node/proxy/leg.go", "output protocol.Message) {", `if len(output.Data) > 3 && string(output.Data[:3]) == "503" { panic("leg") }`),
	insertAfter("internal/protocol/smtp/accept.go", "c.lastReply = output.Data", `if ParseReplyCode(output.Data) == 501 { panic("writer") }`),
}

func TestFaultyProxyIsConfined(t *testing.T) {
	t.Parallel()
	running := startLab(t, config.Sessions{}, faultyProxy...)
	unaffected := dialService(t, running, "smtp", false)
	requirePanic := func(t *testing.T, command, expectedCause string) {
		c := dialService(t, running, "smtp", false)
		testenv.RequireNoError(t, c.sendText(command+"\r\n"))
		_, err := io.Copy(io.Discard, c.reader)
		testenv.RequireNoError(t, err)
		events := waitForEvent(t, running, c, "close").events
		if last := events[len(events)-1]; last != (event.Close{Reason: "panic: " + expectedCause}) {
			t.Errorf("%q ends with %v, expected a panic with %q", command, last, expectedCause)
		}
		unaffected.runCommand(t, "RSET", 250)
	}
	t.Run("a panic ends only its session", func(t *testing.T) {
		for command, cause := range map[string]string{"NOOP parser": "parser", "NOOP machine": "machine", "DATA": "leg", "HELO": "writer"} {
			requirePanic(t, command, cause)
		}
	})
	t.Run("files outside its directories are read-only", func(t *testing.T) {
		_, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
		testenv.Require(t, errno == 0, "the test needs Landlock")
		path := filepath.Join(t.TempDir(), "created")
		requirePanic(t, "NOOP create "+path, "open "+path+": permission denied")
	})
	t.Run("every thread has only two network capabilities", func(t *testing.T) {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", getProxyPID(t, running)))
		if len(paths) == 0 {
			t.Fatal("the proxy has no thread")
		}
		for _, path := range paths {
			status, err := os.ReadFile(path)
			testenv.RequireNoError(t, err)
			for _, expected := range []string{fmt.Sprintf("CapPrm:\t%016x", 1<<unix.CAP_NET_ADMIN|1<<unix.CAP_NET_BIND_SERVICE), "NoNewPrivs:\t1"} {
				if !strings.Contains(string(status), expected) {
					t.Fatalf("%s lacks %q:\n%s", path, expected, status)
				}
			}
		}
	})
	unaffected.endSession(t)
}
