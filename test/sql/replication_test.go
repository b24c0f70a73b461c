package sql

import (
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestReplicationLoginGetsTheServersError(t *testing.T) {
	t.Parallel()
	running := labtest.Start(t, lab.Options{CheapCounts: map[string]int{"postgres": 1}, Rules: []byte("{version: 1, hold_timeout_ms: 60000, escalate_unsupported: true}")})
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	g := &target{Lab: running, Service: status.Services[0], t: t}
	if line := g.startProgram(testenv.RequireProgram(t, "psql"), g.formatPostgresURL()+"&replication=true").readLine(); !strings.Contains(line, "no pg_hba.conf entry") {
		t.Errorf("psql printed %q, expected the error of pg_hba.conf", line)
	}
}
