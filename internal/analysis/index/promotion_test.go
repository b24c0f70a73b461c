package index

import (
	"encoding/json"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

// startContestedLog returns a function that builds a session's origins, and one that logs and indexes its events.
func startContestedLog(t *testing.T) (x *Index, newOrigin func(leg, input int) event.Origin, appendEvents func(...event.Event)) {
	x, appendAndIndex := startRawLog(t)
	var sequence uint64
	appendEvents = func(events ...event.Event) {
		for _, details := range events {
			sequence++
			appendAndIndex(0, sequence, details)
		}
	}
	appendEvents(event.Connect{Protocol: smtp.Name})
	id := searchIndex(t, x, "", Page{Limit: 1})[0].ID.String()
	return x, func(leg, input int) event.Origin {
		return event.Origin{SessionID: id, Decoy: "full-1", Cause: event.Cause{Leg: leg, Input: input}}
	}, appendEvents
}

func newCommit(leg int) event.Commit { return event.Commit{Decoy: "full-1", Tier: "full", Leg: leg} }

func listReports(origin event.Origin, path, digit string) []event.Event {
	return []event.Event{
		event.Program{Origin: origin, Path: path}, event.FileChange{Origin: origin, Path: path, SHA256: strings.Repeat(digit, 64)},
		event.Egress{SessionID: origin.SessionID, Decoy: origin.Decoy, Cause: origin.Cause},
	}
}

func requireMatchCount(t *testing.T, x *Index, expectedCount int, queries ...string) {
	t.Helper()
	for _, query := range queries {
		if actual := len(searchIndex(t, x, query, Page{Limit: 9})); actual != expectedCount {
			t.Errorf("%s matches %d sessions, expected %d", query, actual, expectedCount)
		}
	}
}

func TestReportsAppearOnceAndOnlyAfterTheirLegIsPromoted(t *testing.T) {
	t.Parallel()
	x, newOrigin, appendEvents := startContestedLog(t)
	loserQueries := []string{"command=loser", "file-hash=" + strings.Repeat("1", 64)}
	winnerQueries := []string{"command=winner", "file-hash=" + strings.Repeat("2", 64)}
	var all, byProgram, byProtocol Position
	appendEvents(append(listReports(newOrigin(1, 1), "/loser", "1"), listReports(newOrigin(2, 1), "/winner", "2")...)...)
	requireFeed(t, x, "", &all, "connect")
	requireFeed(t, x, "protocol=smtp", &byProtocol, "connect")
	requireFeed(t, x, "command=winner", &byProgram)
	requireMatchCount(t, x, 0, append(loserQueries, winnerQueries...)...)

	checkpoint, err := json.Marshal(all)
	all = Position{}
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, json.Unmarshal(checkpoint, &all))
	appendEvents(newCommit(2))
	requireFeed(t, x, "", &all, "program", "file_change", "egress", "commit")
	requireFeed(t, x, "protocol=smtp", &byProtocol, "program", "file_change", "egress", "commit")
	requireFeed(t, x, "command=winner", &byProgram, "connect", "program", "file_change", "egress", "commit")

	appendEvents(append(listReports(newOrigin(1, 2), "/loser", "1"), event.Program{Origin: newOrigin(2, 2)})...)
	requireFeed(t, x, "", &all, "program")
	requireFeed(t, x, "", &Position{}, "connect", "program", "file_change", "egress", "commit", "program")
	requireMatchCount(t, x, 0, loserQueries...)
	requireMatchCount(t, x, 1, winnerQueries...)
}

func TestLosersReportHidesNoWriteOfTheWinner(t *testing.T) {
	t.Parallel()
	x, newOrigin, appendEvents := startContestedLog(t)
	newChange := func(leg, input int, hash string) event.Event {
		return event.FileChange{Origin: newOrigin(leg, input), Path: "/file", SHA256: hash}
	}
	appendEvents(newChange(1, 1, "a"), newCommit(2), newChange(2, 1, "b"), newChange(2, 2, "a"))
	requireFeed(t, x, "", &Position{}, "connect", "commit", "file_change", "file_change")
}

func TestFileOfAnEmulatorIsNotShownAgainForItsReplay(t *testing.T) {
	t.Parallel()
	x, newOrigin, appendEvents := startContestedLog(t)
	var position Position
	appendEvents(event.FileChange{Origin: newOrigin(0, 0), Path: "/file", SHA256: "a", IsEmulated: true})
	requireFeed(t, x, "", &position, "connect", "file_change")
	appendEvents(newCommit(1), event.FileChange{Origin: newOrigin(1, 0), Path: "/file", SHA256: "a"})
	requireFeed(t, x, "", &position, "commit")
	appendEvents(event.FileChange{Origin: newOrigin(1, 0), Path: "/copy", SHA256: "a"}, event.FileChange{Origin: newOrigin(1, 3), Path: "/file", SHA256: "a"})
	requireFeed(t, x, "", &position, "file_change", "file_change")
}

func TestReportsOfAnEarlierReleaseAreAllShown(t *testing.T) {
	t.Parallel()
	x, newOrigin, appendEvents := startContestedLog(t)
	program := event.Program{Origin: newOrigin(0, 0), CommandID: event.CommandID{Leg: 1, Number: 1}}
	appendEvents(program, event.Discard{Decoy: "full-1"}, program)
	requireFeed(t, x, "", &Position{}, "connect", "program", "discard", "program")
}

func TestFileOfAReplayedInputIsNotShownAgain(t *testing.T) {
	t.Parallel()
	x, newOrigin, appendEvents := startContestedLog(t)
	commit := newCommit(1)
	commit.ReplayedInputCount = 2
	appendEvents(event.FileChange{Origin: newOrigin(0, 0), Path: "/file", SHA256: "a", IsEmulated: true}, commit,
		event.FileChange{Origin: newOrigin(1, 2), Path: "/file", SHA256: "a"}, event.FileChange{Origin: newOrigin(1, 3), Path: "/file", SHA256: "a"})
	requireFeed(t, x, "", &Position{}, "connect", "file_change", "commit", "file_change")
}

func TestRepeatedReportIsShownOnce(t *testing.T) {
	t.Parallel()
	x, newOrigin, appendEvents := startContestedLog(t)
	newProgram := func(number uint64, repeatCount int) event.Event {
		origin := newOrigin(0, 1)
		origin.Report = event.ReportID{Number: number, RepeatCount: repeatCount}
		return event.Program{Origin: origin}
	}
	var position Position
	appendEvents(newProgram(1, 0), newProgram(2, 0))
	requireFeed(t, x, "", &position, "connect", "program", "program")
	appendEvents(newProgram(2, 1), newProgram(3, 1))
	requireFeed(t, x, "", &position, "program")
	appendEvents(newProgram(1, 2), newProgram(2, 2), newProgram(3, 2), newProgram(4, 1), newProgram(4, 0))
	requireFeed(t, x, "", &position, "program")
	for _, current := range []*Index{x, openIndex(t, t.TempDir(), x.log)} {
		requireFeed(t, current, "", &Position{}, "connect", "program", "program", "program", "program")
	}
}
