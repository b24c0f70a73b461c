package index

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func TestSessionThatMatchesLongAfterItsEndIsInTheFeedOnce(t *testing.T) {
	session, id := startMailSession(t), record.NewSessionID()
	x, stream := openIndex(t, t.TempDir(), session.cluster.NewReader()), session.writer.OpenStream(id)
	stream.AppendEvent(event.Connect{Protocol: "ssh"})
	testenv.RequireNoError(t, stream.WaitDurable(t.Context(), stream.AppendEvent(event.Close{})))
	var position Position
	requireFeed(t, x, "command=wget", &position)
	runProgramLate := func(path string, expected ...string) {
		t.Helper()
		position.Selection.advanceHorizon(time.Now().Add(selectionGracePeriod + time.Second))
		testenv.WaitUntil(t, "the clock reaches the horizon", func() bool { return time.Now().Unix() >= position.Selection.Horizon })
		session.writer.OpenStream(record.NewSessionID()).AppendEvent(event.Program{Origin: event.Origin{SessionID: id.String()}, Path: path})
		testenv.RequireNoError(t, session.writer.Flush(t.Context()))
		requireFeed(t, x, "command=wget", &position, expected...)
	}
	runProgramLate("/usr/bin/id")
	runProgramLate("/usr/bin/wget", "connect", "close", "program", "program")
	runProgramLate("/usr/bin/wget", "program")
}
