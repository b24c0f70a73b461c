package index

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
)

func TestRetentionDeletesBlocksWithoutRecentActivity(t *testing.T) {
	t.Parallel()
	x, g := openIndex(t, t.TempDir(), nil), newGenerator()
	x.Retention = time.Hour
	var activities []Activity
	for index := range blockSize + 1 {
		activities = append(activities, g.generateSession(trafficStart.Add(time.Duration(index)*time.Millisecond))...)
	}
	// The only session of the second block is still active two hours later.
	now, activeID := trafficStart.Add(2*time.Hour), activities[len(activities)-1].SessionID
	testenv.RequireNoError(t, x.runWrite(t.Context(), func(t *transaction) {
		t.applyActivities(activities)
		t.applyActivities([]Activity{{SessionID: activeID, Sequence: 99, Time: now, Command: "id"}})
		t.saveFiles([]upload.File{{Session: activities[0].SessionID, Time: trafficStart}})
	}))
	isLogged := func(context.Context, []record.SessionID) bool { return false }
	testenv.RequireNoError(t, x.deleteExpired(t.Context(), now, isLogged))
	if found := searchIndex(t, x, "", Page{Limit: 9}); len(found) != 1 || found[0].ID != activeID {
		t.Fatalf("%d sessions remain, expected only %s", len(found), activeID)
	}

	testenv.RequireNoError(t, x.deleteExpired(t.Context(), now.Add(2*time.Hour), isLogged))
	for _, table := range []string{"sessions", "blocks", "postings", "command_groups", "counters", "aborts", "files"} {
		var rowCount int
		testenv.RequireNoError(t, x.runRead(t.Context(), func(t *transaction) { t.scanRow(`SELECT count(*) FROM `+table, nil, &rowCount) }))
		if rowCount > 0 {
			t.Errorf("table %s has %d rows, expected 0", table, rowCount)
		}
	}
}

func TestClockJumpDeletesNoLoggedSession(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	session.sendCommand("NOOP")
	x := openIndex(t, t.TempDir(), session.cluster.NewReader())
	x.Retention = time.Hour
	testenv.RequireNoError(t, x.Update(t.Context()))
	testenv.RequireNoError(t, x.deleteExpired(t.Context(), time.Now().AddDate(1, 0, 0), x.isLogged))
	if found := searchIndex(t, x, "", Page{Limit: 9}); len(found) != 1 {
		t.Errorf("%d sessions remain, expected 1", len(found))
	}
	if x.isLogged(t.Context(), []record.SessionID{record.NewSessionID()}) {
		t.Error("a session without records counts as logged")
	}
}

func TestExpiredSessionIsNotListedBesideALoggedOne(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	session.sendCommand("NOOP")
	x, startTime := openIndex(t, t.TempDir(), session.cluster.NewReader()), time.Now().Add(-2*time.Hour)
	x.Retention = time.Hour
	expired := Activity{SessionID: record.GetFirstSessionID(startTime), Sequence: 1, Time: startTime, Command: "id"}
	requireCount := func(expected int) {
		t.Helper()
		testenv.RequireNoError(t, x.runWrite(t.Context(), func(t *transaction) { t.applyActivities([]Activity{expired}) }))
		testenv.RequireNoError(t, errors.Join(x.applyLog(t.Context()), x.Update(t.Context())))
		_, err := x.FindSession(t.Context(), expired.SessionID.String())
		if found := searchIndex(t, x, "", Page{Limit: 9}); len(found) != expected || errors.Is(err, ErrNotFound) != (expected == 1) {
			t.Errorf("%d sessions are listed, expected %d; FindSession gives error %v", len(found), expected, err)
		}
	}
	requireCount(1)
	testenv.RequireNoError(t, x.hideExpired(t.Context(), time.Now().AddDate(1, 0, 0))) // A clock jump hides no logged session.
	expired.Sequence, expired.Time = 2, time.Now()
	requireCount(2)
}

func TestSessionThatReturnsToTheLogIsIndexedAgain(t *testing.T) {
	t.Parallel()
	session, directory := startMailSession(t), t.TempDir()
	session.sendMail("text")
	hashing := openIndex(t, directory, session.cluster.NewReader())
	hashing.Retention = time.Hour
	isLogged := func(context.Context, []record.SessionID) bool { return false }
	testenv.RequireNoError(t, errors.Join(hashing.Update(t.Context()), hashing.UpdateFiles(t.Context()), hashing.deleteExpired(t.Context(), time.Now().AddDate(0, 0, 1), isLogged)))
	x := openIndex(t, directory, session.cluster.NewReader())
	testenv.RequireNoError(t, errors.Join(x.Update(t.Context()), hashing.UpdateFiles(t.Context())))
	if found := searchIndex(t, x, fmt.Sprintf("file-hash=%x", hashText("text")), Page{Limit: 9}); len(found) != 1 || found[0].CommandCount != 1 {
		t.Errorf("the sessions with the file are %+v, expected one with one command", found)
	}
}
