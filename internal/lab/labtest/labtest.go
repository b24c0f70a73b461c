// Package labtest builds decoysplice and runs labs for tests.
package labtest

import (
	"bytes"
	"cmp"
	"flag"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

// Each generated lab would otherwise log its new keys.
func init() { slog.SetLogLoggerLevel(slog.LevelWarn) }

var hasShippedTimeouts = flag.Bool("shipped-timeouts", false, "do not raise the standby, takeover and failover timeouts of labs")

// Lab is a running lab that ends with its test.
type Lab struct {
	*lab.Lab
	// Binary is the executable that the nodes run.
	Binary string

	dialCount atomic.Uint32
}

// Start starts a lab once the machine has cores for it. Directory defaults to a
// temporary one and Binary to Build(t). If the test fails, the logs are kept in bin/test/logs.
func Start(t testing.TB, options lab.Options) *Lab {
	t.Helper()
	testenv.ReserveCores(t, LabCoreCount)
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.Binary == "" {
		options.Binary = Build(t)
	}
	// A saturated machine stalls a process for longer than the shipped timeouts. A test
	// with this suffix runs in test-timing, where the machine is otherwise idle.
	if !*hasShippedTimeouts && !strings.Contains(t.Name(), "WithShippedSettings") {
		options.Sessions.FailoverTimeout = cmp.Or(options.Sessions.FailoverTimeout, 2*time.Second)
		options.Sessions.StandbyTimeout = cmp.Or(options.Sessions.StandbyTimeout, time.Second)
		options.Sessions.TakeoverTimeout = cmp.Or(options.Sessions.TakeoverTimeout, 2*time.Second)
	}
	running, err := startWithSharedPersona(t, options)
	if err != nil {
		KeepLogs(t, options.Directory)
		t.Fatal(err)
	}
	return Adopt(t, running, options.Binary)
}

// Adopt makes a lab that the test started itself end with the test.
func Adopt(t testing.TB, running *lab.Lab, binary string) *Lab {
	t.Cleanup(func() {
		if t.Failed() {
			KeepLogs(t, running.Directory)
		}
		if err := running.Down(); err != nil {
			t.Error(err)
		}
	})
	return &Lab{Lab: running, Binary: binary}
}

// KeepLogs copies the logs of the lab in directory to bin/test/logs, and prints the end of each.
func KeepLogs(t testing.TB, directory string) {
	logDirectory := filepath.Join(directory, lab.LogDirectoryName)
	copyDirectory, err := os.MkdirTemp(testenv.GetOutputDirectory(t, "logs", testenv.GetQualifiedName(t)), "")
	if err == nil {
		err = os.CopyFS(copyDirectory, os.DirFS(logDirectory))
	}
	t.Logf("the logs are kept in %s (error: %v)", copyDirectory, err)
	entries, _ := os.ReadDir(logDirectory)
	for _, entry := range entries {
		if tail := lab.ReadLogTail(filepath.Join(logDirectory, entry.Name())); len(tail) > 0 {
			t.Logf("%s ends:\n%s", entry.Name(), tail)
		}
	}
}

// FindService returns the first service of protocol.
func (l *Lab) FindService(t testing.TB, protocol string) lab.Service {
	t.Helper()
	status, err := l.Status()
	for _, service := range status.Services {
		if service.Protocol == protocol {
			return service
		}
	}
	t.Fatalf("the lab has no %s service (error: %v)", protocol, err)
	return lab.Service{}
}

// RunCLI runs `decoysplice ARGUMENTS --dir DIRECTORY`, requires success and
// returns the standard output.
func (l *Lab) RunCLI(t testing.TB, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), l.Binary, append(arguments, "--dir", l.Directory)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("decoysplice %q: %v\n%s%s", arguments, err, output, &stderr)
	}
	return output
}

// Dial opens a TCP connection from the attacker's namespace. It needs root.
func (l *Lab) Dial(target netip.AddrPort) (net.Conn, error) {
	attacker, err := l.OpenNamespace(lab.AttackerNamespace)
	if err != nil {
		return nil, err
	}
	defer attacker.Close()
	return l.DialFrom(attacker, target, time.Minute)
}

// DialFrom opens a TCP connection from the namespace source. Tests identify a session
// by its source port, so that comes from a counter: the kernel can repeat a recent one.
func (l *Lab) DialFrom(source *os.File, target netip.AddrPort, timeout time.Duration) (conn net.Conn, err error) {
	const firstPort, firstEphemeralPort = 4096, 32768
	port := firstPort + l.dialCount.Add(1)%(firstEphemeralPort-firstPort)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: int(port)}, Timeout: timeout}
	err = namespace.Run(source, func() (err error) {
		conn, err = dialer.Dial("tcp", target.String())
		return err
	})
	return conn, err
}
