package index

import (
	"testing"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

// startContestedLog returns a session's origins on two full machines, and a function that logs and indexes its events.
func startContestedLog(t *testing.T) (x *Index, loser, winner event.Origin, appendEvents func(...event.Event)) {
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
	return x, event.Origin{SessionID: id, Decoy: "loser"}, event.Origin{SessionID: id, Decoy: "winner"}, appendEvents
}

func TestDiscardKeepsWhatOnlyTheLoserReports(t *testing.T) {
	x, loser, winner, appendEvents := startContestedLog(t)
	appendEvents(event.Program{Origin: loser}, event.FileChange{Origin: loser, Path: "/early"}, event.HandoffBegin{}, event.Program{Origin: winner},
		event.Discard{Decoy: loser.Decoy}, event.Program{Origin: loser}, event.FileChange{Origin: loser, Path: "/late"})
	requireFeed(t, x, "", &Position{}, "connect", "program", "file_change", "handoff_begin", "program", "discard", "file_change")
	if searchIndex(t, x, "", Page{Limit: 1})[0].IsDiscarded(event.FileData{Origin: loser}, time.Now()) {
		t.Error("the content of the loser's file is discarded")
	}
}

func TestDiscardOfARefusedCommandKeepsOtherCommands(t *testing.T) {
	x, origin, other, appendEvents := startContestedLog(t)
	earlier, refused, nextSlot := event.CommandID{Leg: 1, Number: 1}, event.CommandID{Leg: 1, Number: 2}, event.CommandID{Leg: 2, Number: 2}
	var position Position
	appendEvents(event.HandoffBegin{}, event.Program{Origin: origin, CommandID: refused})
	requireFeed(t, x, "", &position, "connect", "handoff_begin", "program")
	appendEvents(event.Discard{RefusedCommand: refused}, event.Program{Origin: origin, CommandID: refused}, event.FileChange{Origin: origin, Path: "/file", CommandID: refused})
	requireFeed(t, x, "", &position, "discard", "retraction")
	appendEvents(event.Program{Origin: origin, CommandID: earlier}, event.Program{Origin: origin, CommandID: nextSlot},
		event.FileChange{Origin: origin, Path: "/earlier"}, event.FileChange{Origin: other, Path: "/file", CommandID: nextSlot})
	requireFeed(t, x, "", &position, "program", "program", "file_change", "file_change")
}

func TestFileOfTwoMachinesIsInTheFeedOnce(t *testing.T) {
	x, first, second, appendEvents := startContestedLog(t)
	var position Position
	appendEvents(event.FileChange{Origin: first, Path: "/file", SHA256: "a"}, event.FileChange{Origin: second, Path: "/file", SHA256: "a"})
	requireFeed(t, x, "", &position, "connect", "file_change")
	appendEvents(event.FileChange{Origin: second, Path: "/copy", SHA256: "a"},
		event.FileChange{Origin: second, Path: "/file", SHA256: "b"}, event.FileChange{Origin: second, Path: "/file", SHA256: "a"})
	requireFeed(t, x, "", &position, "file_change", "file_change", "file_change")
}

func TestEachVersionThatTwoCompetitorsWriteIsInTheFeedOnce(t *testing.T) {
	x, loser, winner, appendEvents := startContestedLog(t)
	newChange := func(origin event.Origin, hash string) event.Event {
		return event.FileChange{Origin: origin, Path: "/file", SHA256: hash}
	}
	var position Position
	appendEvents(event.HandoffBegin{}, newChange(winner, "a"), newChange(winner, "b"), newChange(loser, "a"))
	requireFeed(t, x, "", &position, "connect", "handoff_begin", "file_change", "file_change", "file_change")
	appendEvents(event.Discard{Decoy: loser.Decoy}, newChange(loser, "b"))
	requireFeed(t, x, "", &position, "discard", "retraction")
	appendEvents(newChange(winner, "a"))
	requireFeed(t, x, "", &position, "file_change")
	requireFeed(t, x, "", &Position{}, "connect", "handoff_begin", "file_change", "file_change", "discard", "file_change")
}

func TestVersionThatTheWinnerWritesAgainFollowsADuplicate(t *testing.T) {
	x, loser, winner, appendEvents := startContestedLog(t)
	first, second := event.FileChange{Origin: winner, SHA256: "a"}, event.FileChange{Origin: winner, SHA256: "b"}
	appendEvents(event.HandoffBegin{}, first, second, event.FileChange{Origin: loser, SHA256: "a"}, event.Discard{Decoy: loser.Decoy}, first)
	requireFeed(t, x, "", &Position{}, "connect", "handoff_begin", "file_change", "file_change", "discard", "file_change")
}

func TestEarlierFileReportThatArrivesLaterCausesARetraction(t *testing.T) {
	earlier := Activity{Time: time.Unix(1, 0), Event: event.FileChange{Origin: event.Origin{Decoy: "full-2"}}}
	later := Activity{Time: time.Unix(2, 0), Event: event.FileChange{Origin: event.Origin{Decoy: "full-1"}}}
	var history decoyHistory
	for _, activity := range []Activity{later, earlier} {
		history.addFileReport(newFileReport(activity.Event.(event.FileChange), activity.Time))
	}
	summary, causes := Summary{duplicateFiles: new(history.listDuplicateFiles(nil))}, map[record.SessionID]Activity{}
	addFileCauses(causes, []FeedItem{{Activity: earlier, Session: &summary}})
	if summary.isDuplicate(earlier) || !summary.isDuplicate(later) || len(causes) != 1 {
		t.Errorf("the duplicates are %v with the causes %v, expected the report of full-1 and one cause", *summary.duplicateFiles, causes)
	}
}

func TestDiscardCoversOnlyTheOverlapOfItsSlot(t *testing.T) {
	state, origin := sessionState{HoldStarts: []time.Time{time.Unix(10, 0)}}, event.Origin{Decoy: "loser"}
	state.Decoys.addDiscard(event.Discard{Decoy: origin.Decoy, Overlap: 5 * time.Second}, time.Unix(20, 0))
	state.Decoys.addPromotion(origin.Decoy, time.Unix(30, 0))
	state.decoys = state.resolveDiscards()
	for _, test := range []struct {
		details  event.Event
		seconds  int64
		expected bool
	}{
		{event.Program{Origin: origin}, 14, false},
		{event.Program{Origin: origin}, 16, true},
		{event.Program{Origin: origin}, 29, true},
		{event.Program{Origin: origin, IsReplacement: true}, 25, false},
		{event.Program{Origin: origin}, 31, false},
		{event.Egress{Decoy: origin.Decoy}, 25, true},
		{event.Egress{Decoy: origin.Decoy}, 29, false},
	} {
		if actual := state.IsDiscarded(test.details, time.Unix(test.seconds, 0)); actual != test.expected {
			t.Errorf("IsDiscarded(%+v, %d s) is %t, expected %t", test.details, test.seconds, actual, test.expected)
		}
	}
}

func TestLosersReportStandsForNoWriteAfterTheCompetition(t *testing.T) {
	for seconds, expectedCount := range map[int64]int{11: 1, 14: 0} {
		history := decoyHistory{Discards: []discardInterval{{Decoy: "loser", Time: time.Unix(10, 0)}}}
		addReport := func(decoy, hash string, seconds int64) {
			history.addFileReport(newFileReport(event.FileChange{Origin: event.Origin{Decoy: decoy}, SHA256: hash}, time.Unix(seconds, 0)))
		}
		addReport("loser", "a", 9)
		addReport("winner", "b", 10)
		addReport("winner", "a", seconds)
		if duplicates := history.listDuplicateFiles(&history); len(duplicates) != expectedCount {
			t.Errorf("with the last report at %d s, the duplicates are %v, expected %d", seconds, duplicates, expectedCount)
		}
	}
}
