package visits

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// A replay would repeat the job after its input, and its egress would count as the attacker's.
func TestBackgroundJobWithEgressRunsOnOneMachine(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const request = "GET http://job.example.test/"
	v := startCluster(t, lab.Options{FullCount: 2, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	shell := v.openClient()
	// No rule matches the line, so only the emulator can escalate it.
	shell.expectLine("p=cur; (sleep 0.1; ${p}l -s http://job.example.test/ > /dev/null) & echo started", "started")
	testenv.WaitUntil(t, "the request is logged", func() bool { return bytes.Contains(v.RunCLI(t, "egress"), []byte(request)) })
	var session struct{ Tier, Decoy string }
	testenv.RequireNoError(t, json.Unmarshal(v.RunCLI(t, "sessions", "list", "--json", "--target", v.Address.String()), &session))
	expectEqual(t, session.Tier, "full")
	testenv.RequireNoError(t, v.Kill(strings.Replace(session.Decoy, "full", "full-host", 1)))
	v.waitForTranscript("no replay can restore the slot")
	expectCounts(t, string(v.RunCLI(t, "egress", "--replays")), map[string]int{request: 1})
}
