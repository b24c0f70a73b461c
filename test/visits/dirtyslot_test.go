package visits

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestSuccessorRepeatsAHandoffThatOnlyTheVisitHas(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	c := startCluster(t, lab.Options{Binary: failpoints.Binary, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 1}})
	v := c.newVisitor(t, "ssh")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	shell := v.openClient()
	shell.expectLine("echo first > /tmp/f; echo written", "written")
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	v.waitForGauge("proxy-1", "sessions_checkpointed", 1)
	v.waitUntilLogged(`"tier":"cheap"`)

	failpoints.Set("withhold-promotion=proxy-1")
	_, err := io.WriteString(shell.stdin, trigger+" >> /tmp/f\n")
	testenv.RequireNoError(t, err)
	testenv.WaitUntil(t, "the visit's owner has stored the slot's base", func() bool {
		database, _ := os.ReadFile(filepath.Join(c.Directory, "data", "agent-1", "visits.db"))
		return bytes.Contains(database, []byte(`"base":true`))
	})
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	const expected = "first " + triggerReply
	shell.expectLine("echo $(cat /tmp/f)", expected)
	shell.logOut()
	v.expectOnce("echo $(cat /tmp/f)", expected)
}
