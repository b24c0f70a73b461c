package full

import (
	"fmt"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/protocol/event"
)

func TestSnapshotAndRestoreReportNoFile(t *testing.T) {
	requireHostRoot(t)
	for _, c := range []struct{ protocol, user, creation string }{
		{"postgres", "postgres", "CREATE UNLOGGED TABLE t AS SELECT 1"}, {"postgres", "postgres", "CREATE TABLE t AS SELECT 1"}, {"mysql", "root", "CREATE TABLE t SELECT 1"},
	} {
		t.Run(c.creation, func(t *testing.T) {
			t.Parallel()
			var paths sync.Map
			options := newDatabaseOptions(t, c.protocol)
			options.NewDestination = func(string) audit.Destination {
				return audit.Destination{Report: func(activity event.Activity) bool {
					if change, isChange := activity.(event.FileChange); isChange {
						paths.Store(change.Path, nil)
					}
					return true
				}}
			}
			machine, binding := startMachine(t, options), newBinding(c.protocol, c.user)
			slot := acquireSlot(t, machine, binding)
			runUntracked := func(slot decoy.Slot, query string) string {
				conn, err := slot.(*sandboxSlot).listServices()[0].logIn(t.Context(), binding)
				testenv.RequireNoError(t, err)
				defer conn.Close()
				return getDriverConn(conn).queryText(query)
			}
			expectMatch(t, runUntracked(slot, c.creation), "^$")
			restored := restoreSnapshot(t, machine, binding, takeSnapshot(t, slot))
			expectMatch(t, runUntracked(restored, "SELECT * FROM t"), "^1$")
			testenv.RequireNoError(t, slot.Close())
			testenv.RequireNoError(t, restored.Close())
			for path := range paths.Range {
				t.Errorf("%s was reported", path)
			}
		})
	}
}

// A recording reports each file that is not older than the binding.
func TestFilesOfAServersStartAreOlderThanTheBinding(t *testing.T) {
	box, err := sandbox.Start(t.Context(), startMachine(t, Options{}).services["ssh"].(*sandboxService).options)
	testenv.RequireNoError(t, err)
	defer box.Close()
	for range 10 {
		testenv.RequireNoError(t, runBeforeBinding(t.Context(), box, sandbox.Command{Script: "echo >/tmp/a", User: "root"}, nil))
		script := fmt.Sprintf("(($(date -r /tmp/a +%%s%%N) < %d))", audit.GetFileClock().UnixNano())
		testenv.RequireNoError(t, box.Run(t.Context(), sandbox.Command{Script: script, User: "root"}, nil))
	}
}

func TestSnapshotIsNotInTheGeneralLog(t *testing.T) {
	t.Parallel()
	binding := newBinding("mysql", "root")
	slot := acquireSlot(t, startMachine(t, newDatabaseOptions(t, "mysql")), binding)
	expectMatch(t, runQueries(t, slot, binding, "SET GLOBAL log_output = 'TABLE', GLOBAL general_log = 1", "FLUSH STATUS"), "^$")
	takeSnapshot(t, slot)
	expectMatch(t, runQueries(t, slot, binding, "SELECT group_concat(argument) FROM mysql.general_log WHERE argument RLIKE 'flus[h]'"), "^FLUSH STATUS$")
}
