package full

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/shell"
)

func takeSnapshot(t testing.TB, slot decoy.Slot) *bytes.Buffer {
	t.Helper()
	var snapshot bytes.Buffer
	testenv.RequireNoError(t, writeWholeSnapshot(t, slot, func() io.Writer {
		snapshot.Reset()
		return &snapshot
	}))
	return &snapshot
}

// writeWholeSnapshot repeats a torn snapshot as a host does.
func writeWholeSnapshot(t testing.TB, slot decoy.Slot, openOutput func() io.Writer) (err error) {
	const attemptLimit = 9
	for range attemptLimit {
		if err = slot.(decoy.SnapshotSlot).WriteSnapshot(t.Context(), false, openOutput()); !errors.Is(err, decoy.ErrSnapshotTorn) {
			break
		}
	}
	return err
}

func restoreSnapshot(t testing.TB, machine *Machine, binding protocol.Binding, snapshot io.Reader) decoy.Slot {
	t.Helper()
	restored, err := machine.RestoreSnapshot(t.Context(), binding, bufio.NewReader(snapshot))
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { restored.Close() })
	return restored
}

func convertSavedSlot(t *testing.T, machine *Machine, slot decoy.Slot, binding protocol.Binding) *bytes.Buffer {
	t.Helper()
	var archive, snapshot bytes.Buffer
	testenv.RequireNoError(t, slot.(decoy.RebootableSlot).ShutDown(t.Context(), func(write func(io.Writer) error) error { return write(&archive) }))
	testenv.RequireNoError(t, machine.ConvertArchive(t.Context(), binding, bufio.NewReader(&archive), &snapshot))
	return &snapshot
}

func TestSnapshotOfAnIdleShellShowsNoReboot(t *testing.T) {
	const listing = "cat /tmp/f /proc/sys/kernel/random/boot_id; ls /etc/hosts; stat -c '%a %y' /tmp/f; hostname; grep btime /proc/stat"
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	client.runCommand("echo kept > /tmp/f; rm /etc/hosts; hostname changed")
	expected := client.runCommand(listing)
	expectMatch(t, expected, "^kept\n")
	testenv.WaitUntil(t, "the slot is idle", func() bool { return slot.(*sandboxSlot).sandbox.IsIdle(t.Context()) })
	restored := restoreSnapshot(t, machine, binding, takeSnapshot(t, slot))
	openShell(t, restored, binding).expectOutput(listing, expected)
	client.expectOutput(listing, expected)
}

// The job keeps two files equal, except during a rename. Its shell has job control, and so would report a stop.
func TestSnapshotFreezesProgramsUnnoticed(t *testing.T) {
	const job = `perl -e '$SIG{CONT} = sub { mkdir "/tmp/continued" }; mkdir "/tmp/a0"; for ($n = 0; ; $n++) { rename "/tmp/a$n", "/tmp/a" . ($n + 1) }'`
	for name, machine := range map[string]func() *Machine{
		"guest": func() *Machine { return startMachine(t, Options{}) },
		"sshd":  func() *Machine { return startRealMachine(t, "ssh", adapters.New(nil)["ssh"]) },
	} {
		machine, binding := machine(), newBinding("ssh", "root")
		slot := acquireSlot(t, machine, binding)
		client := openShell(t, slot, binding)
		client.runCommand("cat > /tmp/job <<'END'\nset -m; dash -c 'kill -STOP $$' &\n" + job + "; mkdir /tmp/stopped\nEND\nsetsid bash /tmp/job &>/dev/null </dev/null &")
		testenv.WaitUntil(t, name+": the job runs", func() bool { return strings.HasPrefix(client.runCommand("ls /tmp"), "a") })
		_, closed := io.Pipe()
		closed.Close()
		if err := writeWholeSnapshot(t, slot, func() io.Writer { return bufio.NewWriter(closed) }); !errors.Is(err, io.ErrClosedPipe) {
			t.Fatalf("%s: WriteSnapshot returned %v, expected the error of its output", name, err)
		}
		seenNames := map[string]bool{}
		for range 5 {
			restored := openShell(t, restoreSnapshot(t, machine, binding, takeSnapshot(t, slot)), binding)
			names := restored.runCommand("ls /tmp")
			expectMatch(t, names, `^a\d+\njob\n$`)
			seenNames[names] = true
			restored.expectOutput("pgrep -c perl; awk '{print $1 < 600}' /proc/uptime", "0\n1\n")
		}
		if len(seenNames) < 2 {
			t.Errorf("%s: the job has not continued after a snapshot", name)
		}
		client.expectOutput("ls -d /tmp/[b-z]*; ps -o state= -C perl,dash | sort | tr -d '\n'", "/tmp/job\nRT")
	}
}

func TestSnapshotOfASavedShellHasItsFiles(t *testing.T) {
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	openShell(t, slot, binding).runCommand("echo kept > /tmp/f; rm /etc/hosts")
	restored := restoreSnapshot(t, machine, binding, convertSavedSlot(t, machine, slot, binding))
	openShell(t, restored, binding).expectOutput("cat /tmp/f; ls /etc | grep -cx hosts", "kept\n0\n")
}

func TestSnapshotOfAnotherImageIsRefused(t *testing.T) {
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	for snapshot, expected := range map[string]string{
		`{"layers":[{"path":"/"}]}` + "\n": "needs the image",
		strings.Repeat(" ", 5<<20):         "header exceeds",
	} {
		_, err := machine.RestoreSnapshot(t.Context(), binding, bufio.NewReader(strings.NewReader(snapshot)))
		expectMatch(t, fmt.Sprint(err), expected)
	}
}

// The successor has made its own template, with another system identifier.
func TestDatabaseContinuesFromASnapshotOnAnotherHost(t *testing.T) {
	type step struct {
		changes         []string
		query, expected string
	}
	for _, c := range []struct {
		protocol, user string
		steps          []step
	}{
		{"postgres", "postgres", []step{
			{
				[]string{"CREATE TABLE t (id serial, v int)", "SET synchronous_commit = off", "INSERT INTO t (v) VALUES (7)"},
				"INSERT INTO t (v) SELECT v FROM t RETURNING id * v", "^14$",
			},
			{[]string{"CREATE UNLOGGED TABLE u AS SELECT 8"}, "TABLE u", "^8$"},
		}},
		{"mysql", "root", []step{
			{
				[]string{"SET GLOBAL innodb_flush_log_at_trx_commit = 0", "CREATE TABLE t (id serial, v int)", "INSERT INTO t (v) VALUES (7)"},
				"INSERT INTO t (v) SELECT v FROM t RETURNING id * v", "^14$",
			},
			{
				[]string{"CREATE TABLE m (v int KEY) ENGINE=MyISAM", "INSERT INTO m VALUES (8)", "CREATE TABLE a (v int KEY) ENGINE=Aria TRANSACTIONAL=0", "INSERT INTO a VALUES (9)"},
				"SELECT m.v * a.v + @@warning_count FROM m, a", "^72$",
			},
		}},
	} {
		t.Run(c.protocol, func(t *testing.T) {
			options := newDatabaseOptions(t, c.protocol)
			machine, binding := startMachine(t, options), newBinding(c.protocol, c.user)
			options.CacheDirectory = newCacheWithBaseLayer(t, machine, c.protocol)
			successor, slot := startMachine(t, options), acquireSlot(t, machine, binding)
			for _, step := range c.steps {
				expectMatch(t, runQueries(t, slot, binding, step.changes...), "^$")
				restored := restoreSnapshot(t, successor, binding, takeSnapshot(t, slot))
				expectMatch(t, runQueries(t, restored, binding, step.query), step.expected)
				expectMatch(t, runQueries(t, slot, binding, step.query), step.expected)
				restored = restoreSnapshot(t, machine, binding, takeSnapshot(t, restored))
				expectMatch(t, runQueries(t, restored, binding, "SELECT count(*) FROM t"), "^2$")
			}
			restored := restoreSnapshot(t, successor, binding, convertSavedSlot(t, machine, slot, binding))
			expectMatch(t, runQueries(t, restored, binding, "SELECT count(*) FROM t"), "^2$")
		})
	}
}

// newCacheWithBaseLayer saves the time of unpacking the image again.
func newCacheWithBaseLayer(t *testing.T, machine *Machine, protocolName string) string {
	directory, basePath := t.TempDir(), getBaseLayer(machine.services[protocolName].(*sandboxService).options.Layers).GetPath()
	testenv.RequireNoError(t, os.Mkdir(filepath.Join(directory, "layers"), 0o700))
	testenv.RequireNoError(t, os.Symlink(basePath, filepath.Join(directory, "layers", filepath.Base(basePath))))
	return directory
}

func BenchmarkSnapshot(b *testing.B) {
	for name, user := range map[string]string{"ssh": "root", "postgres": "postgres", "mysql": "root", "modbus": "", "s7comm": ""} {
		b.Run(name, func(b *testing.B) {
			machine, binding := startMachine(b, Options{Protocols: []string{name}, Adapters: adapters.New(nil)}), newBinding(name, user)
			slot := acquireSlot(b, machine, binding)
			encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
			var compressed bytes.Buffer
			for b.Loop() {
				compressed.Reset()
				encoder.Reset(&compressed)
				testenv.RequireNoError(b, errors.Join(writeWholeSnapshot(b, slot, func() io.Writer { return encoder }), encoder.Close()))
			}
			b.ReportMetric(float64(compressed.Len()), "bytes")
			snapshot, startTime := takeSnapshot(b, slot), time.Now()
			b.ReportMetric(float64(snapshot.Len()), "raw-bytes")
			restoreSnapshot(b, machine, binding, snapshot)
			b.ReportMetric(float64(time.Since(startTime).Milliseconds()), "restore-ms")
		})
	}
}

// wakingWriter calls wake before its first write, and discards all.
type wakingWriter struct{ wake func() }

func (w wakingWriter) Write(data []byte) (int, error) {
	w.wake()
	return len(data), nil
}

func TestSnapshotLeavesABlockedWriteAloneAndDetectsItsEnd(t *testing.T) {
	t.Parallel()
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	client.runCommand(`mkfifo /tmp/pipe; perl -e 'open(F, "+<", "/tmp/pipe"); print syswrite(F, "x" x 1e6)' &>/tmp/result & head -c 1 /tmp/pipe`)
	client.runCommand(`until grep -q ') S ' /proc/$(pgrep perl)/stat; do :; done`)
	takeSnapshot(t, slot)
	client.expectOutput("timeout 60 head -c 999999 /tmp/pipe | wc -c; until [ -s /tmp/result ]; do sleep 0.01; done; cat /tmp/result", "999999\n1000000")

	reader := openShell(t, slot, binding)
	reader.startChannel(shell.Setup{}, shell.KindExec, "echo $$ >/tmp/pid; echo ready; read; echo woken")
	reader.readUntil("ready")
	client.runCommand(`until grep -q ') S ' /proc/$(</tmp/pid)/stat; do :; done`)
	wake := sync.OnceFunc(func() {
		reader.send(shell.KindData, 0, "\n")
		reader.readUntil("woken")
	})
	if err := slot.(decoy.SnapshotSlot).WriteSnapshot(t.Context(), false, wakingWriter{wake}); !errors.Is(err, decoy.ErrSnapshotTorn) {
		t.Errorf("WriteSnapshot returned %v, expected ErrSnapshotTorn", err)
	}
}
