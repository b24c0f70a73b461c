package full

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
)

// saveIdleSlot waits for the end of the slot's programs.
func saveIdleSlot(t *testing.T, slot decoy.Slot, store decoy.StoreFunc) (err error) {
	t.Helper()
	testenv.WaitUntil(t, "the slot is idle", func() bool {
		err = slot.(decoy.SavableSlot).Save(t.Context(), store)
		return !errors.Is(err, decoy.ErrSlotBusy)
	})
	return err
}

func discardArchive(write func(io.Writer) error) error { return write(io.Discard) }

// saveAndRestore begins with a Save whose output fails.
func saveAndRestore(t *testing.T, machine *Machine, slot decoy.Slot, binding protocol.Binding) decoy.Slot {
	t.Helper()
	_, closed := io.Pipe()
	closed.Close()
	if err := saveIdleSlot(t, slot, func(write func(io.Writer) error) error { return write(bufio.NewWriter(closed)) }); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("Save returned %v, expected the error of its output", err)
	}
	var archive bytes.Buffer
	testenv.RequireNoError(t, saveIdleSlot(t, slot, func(write func(io.Writer) error) error { return write(&archive) }))
	testenv.RequireNoError(t, slot.Close())
	restored, err := machine.Restore(t.Context(), binding, bufio.NewReader(&archive))
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { restored.Close() })
	return restored
}

// checkRestoredShell restores on successor, as after a restart of the host.
func checkRestoredShell(t *testing.T, machine, successor *Machine, user string) {
	// Some of these need root, or several user ids.
	const changes = `cd /tmp; echo text > plain; ln plain hard; ln -s /absent soft; mkfifo pipe; echo 1 > $'\xff\n'; cp /bin/true setuid
		chown 12:34 setuid; chmod 4711 setuid; truncate -s 1T sparse; echo end >> sparse; fallocate -l 1M allocated; touch -d '1950-01-02 03:04:05.678' old
		perl -MIO::Socket::UNIX -e 'IO::Socket::UNIX->new(Local => "socket")'; mkdir -p a/b; echo secret > a/b/c; chmod 0 a/b/c a/b; chmod 2750 a
		echo shared > /dev/shm/s; echo lock > /run/lock/l; echo hidden > /dev/.h; echo 1 > locked; chattr +i locked; chattr +d old; echo 1 >> ~/.profile
		rm -r /etc/hosts /usr/bin/yes /usr/share/base-files /run/udev /dev/core; mkdir /usr/share/base-files; echo 1 >> /etc/motd; hostname changed
		echo '@daily date' | crontab -; crontab -r; rm -f /etc/cron.d/* /dev/tty /dev/full; chattr -ia /etc/crontab; touch /etc/crontab; mkdir /dev/full`
	const listing = `cd /tmp; find . ~ /dev /run /etc/{hosts,motd,passwd} /usr/bin/yes /usr/share/base-files ! -type c ! -name sshd.pid ! -name motd.dynamic ! -name run ! -uid 65534 \
		-printf '%p %M %U %G %n %b %T@ %l\n'; cat hard /dev/shm/s /run/lock/l /dev/.h /etc/motd; tail -c 4 sparse; ls -l sparse; lsattr locked old
		: >> locked; hostname; grep btime /proc/stat; df --output=used /; ls /dev`
	binding := newBinding("ssh", user)
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	client.runCommand(changes)
	expected, uuid := client.runCommand(listing), client.runCommand("cat /proc/sys/kernel/random/uuid")
	expectMatch(t, expected, `(?s)/hard .* 2 .*text\nshared\n.*end\n`)
	for range 2 {
		client.conn.Close()
		slot = saveAndRestore(t, successor, slot, binding)
		client = openShell(t, slot, binding)
		client.expectOutput(listing, expected)
	}
	client.expectOutput("grep -c "+strings.TrimSpace(uuid)+" /proc/sys/kernel/random/uuid", "0\n")
}

func TestRestoredShellHasItsFiles(t *testing.T) {
	machine := startMachine(t, Options{})
	checkRestoredShell(t, machine, machine, "root")
	checkRestoredShell(t, machine, machine, "admin")
}

func TestRealOpenSSHIsRestored(t *testing.T) {
	adapter := adapters.New(nil)["ssh"]
	checkRestoredShell(t, startRealMachine(t, "ssh", adapter), startRealMachine(t, "ssh", adapter), "root")
}

func TestSlotWithAFullDiskIsRestored(t *testing.T) {
	machine, binding := startMachine(t, Options{Limits: Limits{DiskBytes: 4 << 20}}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	expectMatch(t, client.runCommand("cd /tmp; cat /dev/zero > large; touch {1..300}"), "No space")
	client = openShell(t, saveAndRestore(t, machine, slot, binding), binding)
	expectMatch(t, client.runCommand("touch /tmp/new; rm /tmp/large && echo removed"), "(?s)removed.*No space")
}

func TestPathsBeyondTheLimitOfSystemCallsAreRestored(t *testing.T) {
	const creation = `perl -e 'chdir "/tmp"; open $top, ">", "top"; for $depth (1..2200) { $name = $depth % 100 ? "d" : "n" x 255; mkdir $name, 0750; chdir $name }
		open $file, ">", "first"; print $file "deep\n"; symlink "first", "soft"; link "first", "second"; link "/tmp/top", "top"; link "first", "/tmp/z"'`
	const listing = `cd /tmp; find . -printf '%d %f %M %n %T@ %l\n' | sort | md5sum; find . -name second -printf '%d %n ' -execdir cat {} \;; cat z`
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	client.expectOutput(creation, "")
	expected := client.runCommand(listing)
	expectMatch(t, expected, "\n2201 3 deep\ndeep\n$")
	openShell(t, restoreSnapshot(t, machine, binding, takeSnapshot(t, slot)), binding).expectOutput(listing, expected)
	openShell(t, saveAndRestore(t, machine, slot, binding), binding).expectOutput(listing, expected)
}

func TestShellWithStateOutsideItsFilesIsNotSaved(t *testing.T) {
	machine, binding := startMachine(t, Options{}), newBinding("ssh", "root")
	for reason, command := range map[string]string{
		"busy": "sleep 999 &>/dev/null &", "cron": "echo '* * * * * root date' > /etc/cron.d/job", "shm": "ipcmk -M 1",
	} {
		slot := acquireSlot(t, machine, binding)
		client := openShell(t, slot, binding)
		client.runCommand(command)
		expectMatch(t, fmt.Sprint(slot.(decoy.SavableSlot).Save(t.Context(), discardArchive)), reason)
		client.expectOutput("pwd", "/root\n")
	}
}

// runQueries returns the results of one connection.
func runQueries(t *testing.T, slot decoy.Slot, binding protocol.Binding, queries ...string) (results string) {
	t.Helper()
	conn, err := slot.Open(t.Context(), binding)
	testenv.RequireNoError(t, err)
	defer conn.Close()
	for _, query := range queries {
		results += getDriverConn(conn).queryText(query)
	}
	return results
}

func TestRestoredDatabaseHasItsRows(t *testing.T) {
	for _, c := range []struct {
		protocol, user, creation string
		// volatileChanges holds statements that a restart would lose or apply, each with its reversal.
		volatileChanges [][2]string
	}{
		{"postgres", "postgres", "CREATE UNLOGGED TABLE t (id serial, v int)", [][2]string{{"ALTER SYSTEM SET port = 1", "SELECT ''"}}},
		{"mysql", "root", "CREATE TABLE t (id serial, v int)", [][2]string{
			{"CREATE TABLE m ENGINE=MEMORY SELECT 1", "DROP TABLE m"}, {"CHANGE MASTER TO MASTER_HOST = '127.0.0.1'", "RESET SLAVE ALL"},
			{"SET GLOBAL max_connections = 77", "DO 0"},
		}},
	} {
		t.Run(c.protocol, func(t *testing.T) {
			machine, binding := startMachine(t, newDatabaseOptions(t, c.protocol)), newBinding(c.protocol, c.user)
			slot := acquireSlot(t, machine, binding)
			expectMatch(t, runQueries(t, slot, binding, c.creation, "INSERT INTO t (v) VALUES (10)"), "^$")
			slot = saveAndRestore(t, machine, slot, binding)
			expectMatch(t, runQueries(t, slot, binding, "INSERT INTO t (v) VALUES (100)", "SELECT sum(id * v) FROM t"), "^210$")
			for _, change := range c.volatileChanges {
				expectMatch(t, runQueries(t, slot, binding, change[0]), "^$")
				if saveIdleSlot(t, slot, discardArchive) == nil {
					t.Fatalf("the slot was saved after %q", change[0])
				}
				expectMatch(t, runQueries(t, slot, binding, change[1]), "^$")
			}
		})
	}
}

func TestDatabaseIsRestoredAfterUnusualUse(t *testing.T) {
	for _, c := range []struct {
		protocol, user                  string
		changes                         []string
		slowQuery, activityQuery, query string
		expected                        string
	}{
		{
			"postgres", "postgres", []string{"CREATE TABLE t AS SELECT 7", "COPY t TO PROGRAM 'cat; rm /var/log/postgresql/*; chmod 777 . server.key'"},
			"SELECT pg_sleep(600)", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", "TABLE t", "^7$",
		},
		{
			"mysql", "root", []string{"CREATE TABLE t (id serial, v int)", "INSERT INTO t (v) SELECT seq FROM seq_1_to_4"},
			"SELECT SLEEP(600)", "SELECT count(*) FROM information_schema.PROCESSLIST WHERE state = 'User sleep'", "INSERT INTO t VALUES () RETURNING id", "^8$",
		},
	} {
		t.Run(c.protocol, func(t *testing.T) {
			machine, binding := startMachine(t, newDatabaseOptions(t, c.protocol)), newBinding(c.protocol, c.user)
			slot := acquireSlot(t, machine, binding)
			expectMatch(t, runQueries(t, slot, binding, c.changes...), "^$")
			binding.Source = netip.AddrPortFrom(binding.Source.Addr(), 0)
			slow, err := slot.Open(t.Context(), binding)
			testenv.RequireNoError(t, err)
			go getDriverConn(slow).queryText(c.slowQuery)
			testenv.WaitUntil(t, "the slow query runs", func() bool { return runQueries(t, slot, binding, c.activityQuery) == "1" })
			testenv.RequireNoError(t, slot.(*sandboxSlot).sandbox.Run(t.Context(), sandbox.Command{Script: "kill -STOP -1", User: c.protocol}, nil))
			expectMatch(t, runQueries(t, saveAndRestore(t, machine, slot, binding), binding, c.query), c.expected)
		})
	}
}

// The transaction's lock would make each ALTER TABLE of the stop script wait for innodb_lock_wait_timeout, 50 s.
func TestPreparedTransactionDelaysNoShutdown(t *testing.T) {
	machine, binding := startMachine(t, newDatabaseOptions(t, "mysql")), newBinding("mysql", "root")
	slot := acquireSlot(t, machine, binding)
	expectMatch(t, runQueries(t, slot, binding, "CREATE TABLE t (id serial)", "XA START 'x'", "INSERT INTO t VALUES ()", "XA END 'x'", "XA PREPARE 'x'"), "^$")
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	expectMatch(t, fmt.Sprint(slot.(decoy.SavableSlot).Save(ctx, discardArchive)), "cannot be restarted")
	expectMatch(t, runQueries(t, rebootSlot(t, machine, slot, binding), binding, "XA COMMIT 'x'", "SELECT id FROM t"), "^1$")
}
