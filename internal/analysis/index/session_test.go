package index

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func applyInOrder(t *testing.T, x *Index, activities ...Activity) {
	t.Helper()
	for _, activity := range activities {
		testenv.RequireNoError(t, x.runWrite(t.Context(), func(tx *transaction) { tx.applyActivities([]Activity{activity}) }))
	}
}

// newSession returns a connect at startTime and then each step, an event or a command, 10 ms apart.
func newSession(startTime time.Time, steps ...any) (activities []Activity) {
	id := record.NewSessionID()
	for index, step := range append([]any{event.Connect{Protocol: "ssh", Proxy: "proxy-1"}}, steps...) {
		activity := Activity{SessionID: id, Sequence: uint64(index + 1), Time: startTime.Add(time.Duration(index) * 10 * time.Millisecond)}
		activity.Event, _ = step.(event.Event)
		activity.Command, _ = step.(string)
		activities = append(activities, activity)
	}
	return activities
}

func TestProxyLossEndsItsSessionsInAnyOrder(t *testing.T) {
	t.Parallel()
	lossTime := trafficStart.Add(time.Minute)
	activities := slices.Concat(
		newSession(trafficStart, "lost"), newSession(trafficStart, "closed", event.Close{}), newSession(lossTime.Add(time.Second), "later"),
		newSession(trafficStart, "moved", event.Migration{From: "proxy-1", To: "proxy-2"}),
		[]Activity{{SessionID: record.NewSessionID(), Time: lossTime, Event: event.ProxyLoss{Proxy: "proxy-1", Before: lossTime}}})
	for range 10 {
		x := openIndex(t, t.TempDir(), reader.NewOffline(nil))
		applyInOrder(t, x, activities...)
		for command, state := range map[string]string{"lost": "closed", "closed": "closed", "later": "open", "moved": "open"} {
			found := searchIndex(t, x, "command="+command+"&state="+state, Page{Limit: 2})
			if len(found) != 1 || found[0].ProxyLost != (command == "lost") || found[0].EndTime.IsZero() != (state == "open") {
				t.Fatalf("session %q is %+v, expected it to be %s after %+v", command, found, state, activities)
			}
		}
		rand.Shuffle(len(activities), func(i, j int) { activities[i], activities[j] = activities[j], activities[i] })
	}
}

func TestEachRankedValueSelectsItsCount(t *testing.T) {
	t.Parallel()
	x, long := openIndex(t, t.TempDir(), reader.NewOffline(nil)), strings.Repeat("é", 200)
	login := func(user, password string) event.Login { return event.Login{User: user, Credential: password} }
	applyInOrder(t, x, slices.Concat(
		newSession(trafficStart, login("root", "a"), login("admin", "b"), login("root", ""), "ls", "x"+long+"1"),
		newSession(trafficStart, login("root", "b"), login("root", long), login(" \n", "caf\xe9"), "LS -l", "x"+long+"2", "\xff\x00‹\\n›"),
		newSession(trafficStart, login("root", strings.Repeat("x", 2*maxLongTextSize)), login("root", digestPrefix+strings.Repeat("0", 64)), "ls"))...)
	for _, query := range []string{"", "user=root", "password=b", "user=root&password=a", "command=ls -"} {
		for _, field := range []string{"user", "password", "command"} {
			filter, _ := parseQuery(query)
			ranking, err := x.RankValues(t.Context(), filter, field, 100)
			if err != nil || len(ranking.Values) == 0 {
				t.Fatalf("%s of %q has no values; error %v", field, query, err)
			}
			for _, ranked := range ranking.Values {
				name, value := ranked.FormatCriterion(field)
				if count := len(searchIndex(t, x, query+"&"+name+"="+value, Page{Limit: 9})); count != ranked.SessionCount {
					t.Errorf("%q with %s %.80q selects %d sessions, expected %d", query, name, value, count, ranked.SessionCount)
				}
			}
		}
	}
}

func TestSearchFindsTheEndOfALongCommand(t *testing.T) {
	t.Parallel()
	x := openIndex(t, t.TempDir(), reader.NewOffline(nil))
	applyInOrder(t, x, newSession(trafficStart, strings.Repeat("x", 200_000)+"; wget")...)
	if found := searchIndex(t, x, "command=wget&protocol=SSH ", Page{Limit: 2}); len(found) != 1 {
		t.Errorf("found %d sessions, expected 1", len(found))
	}
}

func TestHandoffQualityIsCountedOnce(t *testing.T) {
	t.Parallel()
	x, commit := openIndex(t, t.TempDir(), reader.NewOffline(nil)), event.Commit{Cause: event.CauseHandoff}
	staying := newSession(trafficStart, event.HandoffBegin{}, commit, event.Close{})
	staying[3].Time = trafficStart.Add(2 * event.DepartureWindow)
	lateReply := newSession(trafficStart, event.HandoffBegin{}, commit, event.HandoffReply{Delay: event.MaxUnnoticedStall})
	applyInOrder(t, x, slices.Concat(staying, lateReply, newSession(trafficStart, event.HandoffBegin{}, "a", "b", commit),
		newSession(trafficStart, event.HandoffBegin{}, event.HandoffAbort{}, event.Close{}))...)
	if values := getTotals(t, x, trafficStart); values["handoffs_within_20ms"] != 1 || values["handoff_departures"] != 1 {
		t.Errorf("the totals are %v, expected one fast handoff and one departure", values)
	}
}

func getTotals(t *testing.T, x *Index, activityTime time.Time) map[string]float64 {
	statistics, err := x.GetStatistics(t.Context(), activityTime.Add(time.Minute), time.Hour)
	testenv.RequireNoError(t, err)
	return statistics.Total.Values
}

func TestStallIncludesEveryHold(t *testing.T) {
	t.Parallel()
	x := openIndex(t, t.TempDir(), reader.NewOffline(nil))
	activities := newSession(trafficStart, event.HandoffBegin{}, event.HandoffAbort{}, event.HandoffBegin{}, event.HandoffAbort{}, event.Commit{Cause: event.CauseHandoff})
	for index, seconds := range []time.Duration{0, 1, 3, 4, 7, 30} {
		activities[index].Time = trafficStart.Add(seconds * time.Second)
	}
	slices.Reverse(activities)
	applyInOrder(t, x, activities...)
	if stall := getTotals(t, x, trafficStart)["stall_p99_ms"]; stall < 5000 || stall > 5500 {
		t.Errorf("the stall is %.0f ms, expected the bucket of 5000", stall)
	}
}

func TestDigestsSelectAsTheirTextsDo(t *testing.T) {
	t.Parallel()
	x, long := openIndex(t, t.TempDir(), reader.NewOffline(nil)), strings.Repeat("x", 40)
	applyInOrder(t, x, newSession(trafficStart, event.Login{User: "alice", Credential: long}, event.Login{User: "bob", Credential: "short"})...)
	listForms := func(text string) []string {
		return []string{text, fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(text)))}
	}
	for attempt, expected := range map[[2]string]int{{"alice", long}: 1, {"bob", "short"}: 1, {"bob", long}: 0, {"alice", "short"}: 0} {
		for _, user := range listForms(attempt[0]) {
			for _, password := range listForms(attempt[1]) {
				if count := len(searchIndex(t, x, "user="+user+"&password="+password, Page{Limit: 2})); count != expected {
					t.Errorf("%s with %s selects %d sessions, expected %d", user, password, count, expected)
				}
			}
		}
	}
}

func TestWrittenFilesAreRanked(t *testing.T) {
	t.Parallel()
	x, written := openIndex(t, t.TempDir(), reader.NewOffline(nil)), event.FileChange{SHA256: strings.Repeat("ab", sha256.Size)}
	applyInOrder(t, x, slices.Concat(newSession(trafficStart, written), newSession(trafficStart, written))...)
	ranking, err := x.RankValues(t.Context(), Filter{}, "file-hash", 9)
	if expected := []RankedValue{{Value: written.SHA256, SessionCount: 2}}; err != nil || !slices.Equal(ranking.Values, expected) {
		t.Errorf("the ranking is %v, expected %v; error %v", ranking.Values, expected, err)
	}
	if ranking, err = x.RankValues(t.Context(), Filter{}, "upload-hash", 9); err != nil || len(ranking.Values) != 0 {
		t.Errorf("the uploads are %v, expected none; error %v", ranking.Values, err)
	}
}

func TestAwaitFilesWaitsForTheProcessThatHashes(t *testing.T) {
	t.Parallel()
	session, directory := startMailSession(t), t.TempDir()
	hashing, waiting := openIndex(t, directory, session.cluster.NewReader()), openIndex(t, directory, session.cluster.NewReader())
	testenv.RequireNoError(t, hashing.UpdateFiles(t.Context()))
	appendBody(session.Stream, []byte("text"))
	session.sendCommand("QUIT")
	var update sync.WaitGroup
	defer update.Wait()
	update.Go(func() {
		time.Sleep(PollInterval)
		if err := errors.Join(hashing.UpdateFiles(t.Context()), hashing.Close()); err != nil {
			t.Error(err)
		}
	})
	testenv.RequireNoError(t, errors.Join(waiting.AwaitFiles(t.Context()), waiting.Update(t.Context())))
	if found := searchIndex(t, waiting, fmt.Sprintf("file-hash=%x", sha256.Sum256([]byte("text"))), Page{Limit: 2}); len(found) != 1 {
		t.Errorf("found %d sessions with the file, expected 1", len(found))
	}
}
