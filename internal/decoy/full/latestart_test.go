package full

import (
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

// The issue is fleet-2.
func TestKnownIssueOfADatabaseWhoseStartNeedsTheVisitsPrograms(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectOutput("mv /usr/bin/tar /usr/bin/renamed", "^$")
	if _, err := v.slot.Open(t.Context(), newPersonaBinding(mysql.Name, "root")); err == nil {
		t.Error("the server has started, expected the known issue")
	}
}
