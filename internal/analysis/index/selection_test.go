package index

import (
	"errors"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func TestSessionThatMatchesLongAfterItsEndIsInTheFeedOnce(t *testing.T) {
	t.Parallel()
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

func TestSelectionWaitsForTheFilesOfARebuiltIndex(t *testing.T) {
	t.Parallel()
	session, directory := startMailSession(t), t.TempDir()
	session.sendMail("text")
	var position Position
	requireFeed(t, openIndex(t, t.TempDir(), session.cluster.NewReader()), "command=vrfy", &position)
	session.sendCommand("VRFY")
	rebuilt := openIndex(t, directory, session.cluster.NewReader())
	otherHasher, err := openHasher(t.Context(), rebuilt)
	testenv.RequireNoError(t, err)
	filter, _ := parseQuery("command=vrfy")
	if page, err := rebuilt.ReadFeed(t.Context(), filter, position); !errors.Is(err, reader.ErrIncomplete) {
		t.Errorf("before the files are hashed, the feed has %d items and the error %v, expected %v", len(page.Items), err, reader.ErrIncomplete)
	}
	testenv.RequireNoError(t, otherHasher.lock.Close())
	requireFeed(t, rebuilt, "command=vrfy", &position, "connect", "BDAT 0 LAST", "file of 4, partial false", "VRFY")
}
