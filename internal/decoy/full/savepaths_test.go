package full

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
)

// savePath saves the slot of v, and returns the slots that it has restored.
type savePath func(v *serverVisit) []decoy.Slot

var savePaths = map[string]savePath{
	"snapshot": func(v *serverVisit) []decoy.Slot {
		return []decoy.Slot{v.restoreFlushedSnapshot(true), v.restoreFlushedSnapshot(false)}
	},
	"suspension": func(v *serverVisit) []decoy.Slot {
		var archive bytes.Buffer
		if v.slot.(decoy.SavableSlot).Save(v.t.Context(), storeIn(&archive)) != nil {
			testenv.RequireNoError(v.t, v.slot.(decoy.RebootableSlot).ShutDown(v.t.Context(), storeIn(&archive)))
		}
		return v.restoreAndConvert(archive.Bytes())
	},
	"shutdown": func(v *serverVisit) []decoy.Slot {
		return []decoy.Slot{rebootSlot(v.t, v.machine, v.slot, v.binding)}
	},
	"crash": func(v *serverVisit) []decoy.Slot { return v.restoreAndConvert(v.recoverAfterCrash()) },
}

func storeIn(archive *bytes.Buffer) decoy.StoreFunc {
	return func(write func(io.Writer) error) error {
		archive.Reset()
		return write(archive)
	}
}

// restoreFlushedSnapshot repeats a failed snapshot, as an agent does.
func (v *serverVisit) restoreFlushedSnapshot(hasSession bool) decoy.Slot {
	var snapshot bytes.Buffer
	for failureCount := 0; ; snapshot.Reset() {
		err := v.slot.(decoy.SnapshotSlot).WriteSnapshot(v.t.Context(), hasSession, &snapshot)
		if err == nil {
			return restoreSnapshot(v.t, v.machine, v.binding, &snapshot)
		}
		if !errors.Is(err, decoy.ErrSnapshotTorn) {
			failureCount++
		}
		if failureCount == 3 {
			v.t.Fatalf("each snapshot has failed, the last with %v", err)
		}
	}
}

func (v *serverVisit) restoreAndConvert(archive []byte) []decoy.Slot {
	var snapshot bytes.Buffer
	testenv.RequireNoError(v.t, v.machine.ConvertArchive(v.t.Context(), v.binding, bufio.NewReader(bytes.NewReader(archive)), &snapshot))
	restored, err := v.machine.Restore(v.t.Context(), v.binding, bufio.NewReader(bytes.NewReader(archive)))
	testenv.RequireNoError(v.t, err)
	v.t.Cleanup(func() { restored.Close() })
	return []decoy.Slot{restored, restoreSnapshot(v.t, v.machine, v.binding, &snapshot)}
}

// memoryRecord implements decoy.RecoveryRecord.
type memoryRecord struct {
	t        *testing.T
	listener *net.UnixListener
	state    []byte
}

func (r *memoryRecord) Listen() (*os.File, error) { return r.listener.File() }
func (r *memoryRecord) ReportFailure(cause error) { r.t.Error(cause) }

func (r *memoryRecord) WriteState(state []byte) error {
	r.state = state
	return nil
}

// recoverAfterCrash makes a request time out. That closes the machine's end of the control socket, as a crash does.
func (v *serverVisit) recoverAfterCrash() []byte {
	directory, err := os.MkdirTemp("", "record") // The name of a test would exceed the limit of a socket's path.
	testenv.RequireNoError(v.t, err)
	defer os.RemoveAll(directory)
	address, slot := &net.UnixAddr{Net: "unixpacket", Name: filepath.Join(directory, "socket")}, v.slot.(*sandboxSlot)
	listener, err := net.ListenUnix(address.Net, address)
	testenv.RequireNoError(v.t, err)
	defer listener.Close()
	record := &memoryRecord{t: v.t, listener: listener}
	slot.EnableRecovery(record, time.Minute)
	err = blockGuest(v.t.Context(), slot.sandbox, func() {
		for err := context.DeadlineExceeded; errors.Is(err, context.DeadlineExceeded); { // That error precedes the request.
			ctx, cancel := context.WithTimeout(v.t.Context(), 100*time.Millisecond)
			err = slot.Probe(ctx)
			cancel()
		}
	})
	expectMatch(v.t, fmt.Sprint(err), "closed network connection")
	socket, err := net.DialUnix(address.Net, nil, address)
	testenv.RequireNoError(v.t, err)
	orphan := sandbox.NewOrphan(socket)
	defer orphan.Close()
	var archive bytes.Buffer
	testenv.RequireNoError(v.t, RecoverSlot(v.t.Context(), record.state, orphan, storeIn(&archive)))
	return archive.Bytes()
}

const (
	fillBlocks = "for size in 16M 1M 4K; do while fallocate -l $size /tmp/large.$((++count)); do :; done; done 2>/dev/null"
	fillInodes = `perl -e '1 while open F, ">", "/tmp/empty." . $count++'`
	// asynchronousInsert is in no file at its reply.
	asynchronousInsert = "SET synchronous_commit = off; CREATE TABLE t AS SELECT 7"
)

var localQueries = map[string]string{postgres.Name: "psql -AtU postgres -c 'TABLE t' scratch", mysql.Name: "mariadb -Ne 'SELECT * FROM t' scratch"}

// holdLock leaves a client of MariaDB connected after statements.
func holdLock(statements string) string {
	return `setsid mariadb -e "` + statements + `; \! touch /tmp/locked; sleep 999" scratch &>/dev/null & until [ -e /tmp/locked ]; do sleep 0.01; done`
}

// A slot from the pool of its database has that template as a layer.
func TestEachWayOfSavingKeepsTheFilesOfEachSlot(t *testing.T) {
	requireHostRoot(t)
	t.Parallel()
	const allPaths = "all"
	machine := startMachine(t, Options{Protocols: []string{"ssh", postgres.Name, mysql.Name}, Adapters: adapters.New(nil), Limits: Limits{DiskBytes: 96 << 20}})
	for name, state := range map[string]struct {
		protocolName, statements, command string
		// downPath is the key of savePaths after which the database must stay down. Its first snapshot is that beside a session.
		downPath string
		// isStartedLate takes the slot from the pool of shells.
		isStartedLate bool
		// isLiveServerBroken is set if the command leaves a server that serves no login.
		isLiveServerBroken bool
	}{
		"full shell":                {protocolName: "ssh", command: fillBlocks + ";" + fillInodes},
		"full PostgreSQL":           {protocolName: postgres.Name, statements: asynchronousInsert, command: fillBlocks},
		"full with unlogged table":  {protocolName: postgres.Name, statements: "CREATE UNLOGGED TABLE t AS SELECT 7", command: fillBlocks, downPath: "first snapshot"},
		"PostgreSQL without inodes": {protocolName: postgres.Name, statements: asynchronousInsert, command: fillInodes},
		"full after a late start":   {protocolName: postgres.Name, statements: asynchronousInsert, command: fillBlocks, isStartedLate: true},
		"no shared memory":          {protocolName: postgres.Name, statements: asynchronousInsert, command: "rm -rf /dev/shm/*", isLiveServerBroken: true},
		"moved PostgreSQL": {
			protocolName: postgres.Name, command: "systemctl stop postgresql; mv /var/lib/postgresql /root/moved", downPath: allPaths, isLiveServerBroken: true,
		},
		"full MariaDB":     {protocolName: mysql.Name, statements: "CREATE TABLE t SELECT 7", command: fillBlocks + ";" + fillInodes},
		"dropped accounts": {protocolName: mysql.Name, statements: "CREATE TABLE t SELECT 7; DROP DATABASE mysql", downPath: allPaths},
		"open transaction": {protocolName: mysql.Name, statements: "CREATE TABLE t ENGINE=MyISAM SELECT 7", command: holdLock("BEGIN; SELECT * FROM t")},
		"locked table": {
			protocolName: mysql.Name, statements: "CREATE TABLE t SELECT 7; CREATE TABLE m (v int) ENGINE=MyISAM",
			command: holdLock("LOCK TABLES m WRITE; INSERT INTO m VALUES (1)"), downPath: "snapshot",
		},
	} {
		for pathName, save := range savePaths {
			t.Run(name+", "+pathName, func(t *testing.T) {
				t.Parallel()
				v := &serverVisit{t: t, machine: machine, binding: newPersonaBinding(state.protocolName, defaultUsers[state.protocolName])}
				if state.isStartedLate {
					v.binding = newPersonaBinding("ssh", "root")
				}
				v.slot = acquireSlot(t, machine, v.binding)
				v.expectOutput("echo kept >/root/note", "^$")
				if state.statements != "" {
					v.expectReply(state.protocolName, "first", state.statements, "")
					if state.protocolName == postgres.Name { // The first use of a file of the template needs space.
						v.expectReply(state.protocolName, "first", "SELECT * FROM t", "7")
					}
				}
				v.expectOutput(state.command+"\ntrue", "^$")
				restoredSlots := save(v)
				if pathName == "snapshot" && state.statements != "" && !state.isLiveServerBroken {
					v.expectOutput(localQueries[state.protocolName], "^7\n$")
				}
				for index, restored := range restoredSlots {
					v.slot = restored
					v.expectOutput("cat /root/note", "^kept\n$")
					switch {
					case state.downPath == allPaths, state.downPath == pathName, state.downPath == "first "+pathName && index == 0:
						v.expectServerDown(state.protocolName)
					case state.statements != "":
						v.expectReply(state.protocolName, "first", "SELECT * FROM t", "7")
					}
					v.expectOutput("fallocate -l 200M /tmp/more", "No space")
				}
			})
		}
	}
}

// expectServerDown also requires that no login is told that its password is wrong.
func (v *serverVisit) expectServerDown(protocolName string) {
	v.t.Helper()
	binding := newPersonaBinding(protocolName, defaultUsers[protocolName])
	if account, err := v.slot.(*sandboxSlot).ReadAccount(v.t.Context(), binding, protocol.AccountQuery{User: binding.Login.User}); err == nil {
		v.t.Errorf("the account is %+v, expected the error of a server that is down", account)
	}
}
