package full

import (
	"regexp"
	"testing"

	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
)

// The visit has seen both servers running, which need neither a log nor free space for a query.
func TestDatabasesStartWithoutLogsOnAFullDisk(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectOutput("rm -rf /var/log/*; "+fillBlocks+"; true", "^$")
	v.expectReply(postgres.Name, "first", "SELECT 11", "11")
	v.expectReply(mysql.Name, "first", "SELECT 22", "22")
	v.expectOutput("fallocate -l 10M /tmp/more", "No space")
}

// A server that has run since the boot needs none of these.
func TestDatabasesStartWithoutTheVisitsProgramsAndDirectories(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectOutput("cd /usr/bin; rm -r /tmp /run/* tar env cp touch tail bash", "^$")
	v.expectReply(postgres.Name, "first", "SELECT count(*) + 10 FROM pg_database WHERE datname = 'seeded'", "11")
	v.expectReply(mysql.Name, "first", "SELECT count(*) + 21 FROM seeded.t", "22")
}

// describeDatabases uses patterns, since the names of the data directories would start both servers. It omits backends, which come and go.
const describeDatabases = `ps -u postgres,mysql -o pid=,ppid=,lstart=,comm= | awk '$1 <= 777'
	stat --format="%n %A %U:%G %y" /lost+found /var /var/l[i]b /var/l[i]b/{m[y]sql,p[o]stgresql}`

func TestRealDatabasesShowWhatTheirImitationsHaveShown(t *testing.T) {
	for _, protocolName := range []string{"ssh", postgres.Name, mysql.Name} {
		t.Run(protocolName, func(t *testing.T) {
			v := startServerVisit(t, protocolName)
			imitated := *v
			imitated.slot = acquireSlot(t, v.machine, newPersonaBinding("ssh", "root"))
			expected := imitated.runCommand(describeDatabases)
			if count := len(imitated.slot.(*sandboxSlot).listServices()); count != 1 {
				t.Fatalf("the slot with imitations has %d services, expected 1", count)
			}
			v.expectReply(postgres.Name, "first", "SELECT 11", "11")
			v.expectReply(mysql.Name, "first", "SELECT 22", "22")
			if actual := v.runCommand(describeDatabases); actual != expected {
				t.Errorf("the real servers show\n%s\nexpected\n%s", actual, expected)
			}
			v.expectOutput(`su postgres -c 'ls -l /proc/$(pgrep -ox postgres)/fd/ | grep -c memfd'; true`, "^0\n$")
			v.expectReply(postgres.Name, "first", "CREATE TABLE e (line text); COPY e FROM PROGRAM 'env'; SELECT count(*) FROM e WHERE line ~ '^(PROGRAM|PORT|AUTHORIZED_KEY|PGOPTIONS|HOME)='", "0")
		})
	}
}

func TestRestoredDatabasesKeepTheirPIDsAndStartTimes(t *testing.T) {
	v := startServerVisit(t, postgres.Name)
	v.expectReply(mysql.Name, "first", "SELECT 22", "22")
	const command = "ps -o pid,lstart,comm -p $(pgrep -ox postgres),$(pgrep -x mariadbd)"
	expected := v.runCommand(command)
	v.slot = saveAndRestore(t, v.machine, v.slot, v.binding)
	v.expectOutput(command, "^"+regexp.QuoteMeta(expected)+"$")
}
