package index

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// The feed should also have the connect and the close. This test reports when it does.
func TestKnownIssueOfASessionThatMatchesLongAfterItsEnd(t *testing.T) {
	session, id := startMailSession(t), record.NewSessionID()
	x, stream := openIndex(t, t.TempDir(), session.cluster.NewReader()), session.writer.OpenStream(id)
	stream.AppendEvent(event.Connect{Protocol: "ssh"})
	testenv.RequireNoError(t, stream.WaitDurable(t.Context(), stream.AppendEvent(event.Close{})))
	var position Position
	requireFeed(t, x, "command=wget", &position)
	position.Selection.advanceHorizon(time.Now().Add(2 * selectionGracePeriod))
	session.writer.OpenStream(record.NewSessionID()).AppendEvent(event.Program{Origin: event.Origin{SessionID: id.String()}, Path: "/usr/bin/wget"})
	testenv.RequireNoError(t, session.writer.Flush(t.Context()))
	requireFeed(t, x, "command=wget", &position, "program")
}
