package egress

import (
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// The attribution is expected to fail, and this test reports when it no longer does.
// Only a third-party cheap decoy accepts such a job without an escalation.
func TestKnownIssueOfTheEgressOfAReplayedBackgroundJob(t *testing.T) {
	var tracker ReplayTracker
	tracker.OpenLeg("full-1", "session").ObserveInputs([]protocol.Message{
		{Flags: protocol.Submit | protocol.Repeated, Command: "(sleep 9; wget http://a/) &"}, {Flags: protocol.Submit, Command: "id"},
	})
	if tracker.IsReplay(event.Egress{Decoy: "full-1", SessionID: "session", Detail: "GET http://a/"}) {
		t.Error("the job's egress counts as the replay's now; delete the known issue")
	}
}
