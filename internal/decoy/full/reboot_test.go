package full

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
)

func rebootSlot(t *testing.T, machine *Machine, slot decoy.Slot, binding protocol.Binding) decoy.Slot {
	t.Helper()
	var archive bytes.Buffer
	testenv.RequireNoError(t, slot.(decoy.RebootableSlot).ShutDown(t.Context(), func(write func(io.Writer) error) error { return write(&archive) }))
	testenv.RequireNoError(t, slot.Close())
	restored, err := machine.Restore(t.Context(), binding, bufio.NewReader(&archive))
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { restored.Close() })
	return restored
}

func TestSlotHasTheBootIDOfItsAddress(t *testing.T) {
	expected := hostmodel.NewHost(newBinding("ssh", "root")).GetBootID() + "\n"
	machine := startMachine(t, Options{})
	for _, user := range []string{"root", "admin"} {
		logIn(t, machine, user).expectOutput("cat /proc/sys/kernel/random/boot_id", expected)
	}
}

func TestShellThatWasShutDownShowsAReboot(t *testing.T) {
	checkRebootedShell(t, startMachine(t, Options{}))
}

func TestRealOpenSSHThatWasShutDownShowsAReboot(t *testing.T) {
	checkRebootedShell(t, startRealMachine(t, "ssh", adapters.New(nil)["ssh"]))
}

func checkRebootedShell(t *testing.T, machine *Machine) {
	const bootIdentity = "grep btime /proc/stat; cat /proc/sys/kernel/random/boot_id"
	binding := newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	openShell(t, slot, binding).runCommand(`cat /proc/sys/kernel/random/boot_id > /tmp/id; ipcmk -M 1; nohup sleep 999 &>/dev/null &
		(trap '' TERM; exec sleep 999) &>/dev/null &
		echo renamed > /etc/hostname; mv /dev/full /dev/renamed; echo 'MaxSessions 9' >> /etc/ssh/sshd_config
		echo '@reboot root echo cron > /tmp/cron' > /etc/cron.d/job
		printf '[Service]\nExecStart=/bin/mkdir /tmp/unit\n[Install]\nWantedBy=multi-user.target\n' > /etc/systemd/system/job.service; systemctl enable job`)
	slot = rebootSlot(t, machine, slot, binding)
	client := openShell(t, slot, binding)
	client.expectOutput("pgrep -c sleep; grep -cf /tmp/id /proc/sys/kernel/random/boot_id; last | grep -c ^reboot; awk '{print $1 < 600}' /proc/uptime", "0\n0\n2\n1\n")
	client.expectOutput("hostname; uname -n", "renamed\nrenamed\n")
	testenv.WaitUntil(t, "the enabled unit has run", func() bool { return client.runCommand("ls -d /tmp/unit") == "/tmp/unit\n" })
	if sandbox.HasIDRanges() {
		testenv.WaitUntil(t, "the @reboot job has run", func() bool { return client.runCommand("cat /tmp/cron") == "cron\n" })
	}

	t.Log("a later suspension keeps the new boot")
	client.runCommand("rm /etc/cron.d/job; systemctl disable job")
	slot = rebootSlot(t, machine, slot, binding)
	client = openShell(t, slot, binding)
	expected := client.runCommand(bootIdentity)
	client.conn.Close()
	openShell(t, saveAndRestore(t, machine, slot, binding), binding).expectOutput(bootIdentity, expected)
}

func TestSlotWithAFullDiskIsRebooted(t *testing.T) {
	machine, binding := startMachine(t, Options{Limits: Limits{DiskBytes: 4 << 20}}), newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	expectMatch(t, openShell(t, slot, binding).runCommand("cd /tmp; echo kept > f; sleep 999 &>/dev/null & cat /dev/zero > large; touch {1..300}"), "No space")
	openShell(t, rebootSlot(t, machine, slot, binding), binding).expectOutput("cat /tmp/f; pgrep -c sleep", "kept\n0\n")
}

func TestDatabaseThatWasShutDownHasItsRows(t *testing.T) {
	for _, c := range []struct{ protocol, user, creation, change, query string }{
		{"postgres", "postgres", "CREATE UNLOGGED TABLE t AS SELECT 7 AS v", "ALTER SYSTEM SET work_mem = '7MB'", "SELECT v FROM t WHERE now() - pg_postmaster_start_time() < '10 min'"},
		{"mysql", "root", "CREATE TABLE t COMMENT 'MEMORY' AS SELECT 7 AS v", "SET GLOBAL max_connections = 77", "SELECT v FROM t, information_schema.GLOBAL_STATUS WHERE variable_name = 'UPTIME' AND variable_value < 600"},
	} {
		t.Run(c.protocol, func(t *testing.T) {
			machine, binding := startMachine(t, newDatabaseOptions(t, c.protocol)), newBinding(c.protocol, c.user)
			slot := acquireSlot(t, machine, binding)
			expectMatch(t, runQueries(t, slot, binding, c.creation, c.change), "^$")
			expectMatch(t, runQueries(t, rebootSlot(t, machine, slot, binding), binding, c.query), "^7$")
		})
	}
}

func TestDatabaseThatARebootWouldEmptyIsNotRestored(t *testing.T) {
	for name, c := range map[string]struct{ protocol, user, creation, script string }{
		"unlogged":    {"postgres", "postgres", "CREATE UNLOGGED TABLE t AS SELECT 7", "pkill -KILL -x postgres"},
		"memory":      {"mysql", "root", "CREATE TABLE t ENGINE=MEMORY SELECT 7", "kill -KILL $(</run/mysqld/mysqld.pid)"},
		"partitioned": {"mysql", "root", "CREATE TABLE t (v int) ENGINE=MEMORY PARTITION BY HASH (v) SELECT 7 AS v", "kill -KILL $(</run/mysqld/mysqld.pid)"},
	} {
		t.Run(name, func(t *testing.T) {
			machine, binding := startMachine(t, newDatabaseOptions(t, c.protocol)), newBinding(c.protocol, c.user)
			slot := acquireSlot(t, machine, binding)
			expectMatch(t, runQueries(t, slot, binding, c.creation), "^$")
			testenv.RequireNoError(t, slot.(*sandboxSlot).sandbox.Run(t.Context(), sandbox.Command{Script: c.script, User: c.protocol}, nil))
			var archive bytes.Buffer
			testenv.RequireNoError(t, slot.(decoy.RebootableSlot).ShutDown(t.Context(), func(write func(io.Writer) error) error { return write(&archive) }))
			restored, err := machine.Restore(t.Context(), binding, bufio.NewReader(&archive))
			if err == nil {
				restored.Close()
			}
			expectMatch(t, fmt.Sprint(err), "has lost its rows")
		})
	}
}
