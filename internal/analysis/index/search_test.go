package index

import (
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// reference is a session as a plain scan of its activities sees it.
type reference struct {
	event.Connect
	id                              record.SessionID
	age                             time.Duration
	commands, logins                []string
	hasAbort, hasCommit, hasClosing bool
}

func newReference(activities []Activity) reference {
	r := reference{id: activities[0].SessionID, age: activities[0].Time.Sub(trafficStart)}
	for _, activity := range activities {
		switch details := activity.Event.(type) {
		case nil:
			r.commands = append(r.commands, activity.Command)
		case event.Connect:
			r.Connect = details
		case event.Login:
			r.logins = append(r.logins, details.User+":"+details.Credential)
		case event.HandoffAbort:
			r.hasAbort = true
		case event.Commit:
			r.hasCommit = true
		case event.Close:
			r.hasClosing = true
		}
	}
	return r
}

func (r reference) hasCommand(text string) bool {
	return slices.ContainsFunc(r.commands, func(command string) bool { return strings.Contains(command, text) })
}

func (r reference) isFrom(prefix string) bool {
	return netip.MustParsePrefix(prefix).Contains(r.Source.Addr())
}

var predicatesByQuery = map[string]func(reference) bool{
	"": func(reference) bool { return true },
	"since=2027-01-01 02:10&until=2027-01-01T02:20:00Z": func(r reference) bool { return r.age >= 130*time.Minute && r.age < 140*time.Minute },

	"source=198.18.0.3":             func(r reference) bool { return r.isFrom("198.18.0.3/32") },
	"source=198.18.5.0/22":          func(r reference) bool { return r.isFrom("198.18.4.0/22") },
	"source=2001:db8:80::/41":       func(r reference) bool { return r.isFrom("2001:db8:80::/41") },
	"source=::/0":                   func(r reference) bool { return r.Source.Addr().Is6() },
	"target=203.0.113.1&port=3306":  func(r reference) bool { return r.Target.String() == "203.0.113.1:3306" },
	"protocol=mysql&state=open":     func(r reference) bool { return r.Protocol == "mysql" && !r.hasClosing },
	"password=guess7&login=none":    func(r reference) bool { return slices.Equal(r.logins, []string{"admin:guess7"}) },
	"user=root&password=secret":     func(r reference) bool { return slices.Contains(r.logins, "root:secret") },
	"command=GREP mem | awk '{":     func(r reference) bool { return r.hasCommand("grep Mem | awk '{") },
	"command=%&outcome=none":        func(r reference) bool { return r.hasCommand("%") && !r.hasAbort && !r.hasCommit },
	"outcome=aborted&tier=cheap":    func(r reference) bool { return r.hasAbort && !r.hasCommit },
	"outcome=committed&tier=full":   func(r reference) bool { return r.hasCommit },
	"user=root&password=guess0":     nil,
	"command=whoami\nwget":          nil,
	"command=uname -n -r":           nil,
	"user=' OR 1=1 --&until=1h":     nil,
	"command='); DROP TABLE blocks": nil,
	"until=1960-01-01":              nil,
}

func indexActivities(t *testing.T, activities []Activity) *Index {
	x := openIndex(t, t.TempDir()+"/with ?#% characters", nil)
	for part := range slices.Chunk(activities, len(activities)/3+1) {
		testenv.RequireNoError(t, x.runWrite(t.Context(), func(tx *transaction) { tx.applyActivities(part) }))
	}
	return x
}

func generateTraffic(sessionCount int) (references []reference, ordered, shuffled []Activity) {
	g := newGenerator()
	for index := range sessionCount {
		activities := g.generateSession(trafficStart.Add(time.Duration(index) * time.Second))
		references, ordered = append(references, newReference(activities)), append(ordered, activities...)
	}
	for _, index := range g.random.Perm(len(ordered)) {
		shuffled = append(shuffled, ordered[index])
	}
	return references, ordered, shuffled
}

func TestSearchAgreesWithAScan(t *testing.T) {
	t.Parallel()
	references, _, shuffled := generateTraffic(blockSize + 2000)
	x := indexActivities(t, shuffled)
	for query, isSelected := range predicatesByQuery {
		var expected []record.SessionID
		for _, session := range references {
			if isSelected != nil && isSelected(session) {
				expected = append(expected, session.id)
			}
		}
		for _, newestFirst := range []bool{false, true} {
			var actual []record.SessionID
			for page, hasMore := (Page{Limit: len(expected)/3 + 1, NewestFirst: newestFirst}), true; hasMore; {
				summaries := searchIndex(t, x, query, page)
				for _, summary := range summaries {
					actual, page.After = append(actual, summary.ID), summary.ID
				}
				hasMore = len(summaries) == page.Limit
			}
			if !slices.Equal(actual, expected) || isSelected != nil && len(expected) == 0 {
				t.Errorf("%q (newestFirst %t) selects %d sessions, expected %d others", query, newestFirst, len(actual), len(expected))
			}
			slices.Reverse(expected)
		}
	}
}

func TestResultsDoNotDependOnArrivalOrder(t *testing.T) {
	t.Parallel()
	references, ordered, shuffled := generateTraffic(3000)
	abortCount := len(slices.DeleteFunc(references, func(r reference) bool { return !r.hasAbort || r.hasCommit }))
	collectResults := func(x *Index) []any {
		statistics, err := x.GetStatistics(t.Context(), trafficStart.Add(time.Hour), 24*time.Hour)
		testenv.RequireNoError(t, err)
		totals := statistics.Total.Values
		if totals["sessions"] != 3000 || totals["handoffs_aborted"] != float64(abortCount) || totals["stall_p99_ms"] < 1 || totals["stall_p99_ms"] > 1.1 {
			t.Errorf("totals are %v, expected 3000 sessions, %d aborts and a stall of 1 ms", totals, abortCount)
		}
		groups, err := x.GroupAborts(t.Context(), trafficStart)
		if err != nil || len(groups) != 1 || groups[0].SessionCount != abortCount || groups[0].Program != "df" || groups[0].Persona != "web" {
			t.Errorf("groups are %+v, expected %d aborts of df; error %v", groups, abortCount, err)
		}
		return []any{statistics, groups, searchIndex(t, x, "", Page{Limit: 3000})}
	}
	if !reflect.DeepEqual(collectResults(indexActivities(t, ordered)), collectResults(indexActivities(t, shuffled))) {
		t.Error("the results of ordered and shuffled records differ")
	}
}

func TestFindSessionNeedsAUniquePrefix(t *testing.T) {
	t.Parallel()
	references, ordered, _ := generateTraffic(3)
	x, id := indexActivities(t, ordered), references[1].id
	if summary, err := x.FindSession(t.Context(), id.String()[:13]); err != nil || summary.ID != id {
		t.Errorf("found %s, expected %s; error %v", summary.ID, id, err)
	}
	if _, err := x.FindSession(t.Context(), "0"); err == nil || !strings.Contains(err.Error(), "ambiguous") {
		t.Errorf("a common prefix gives error %v", err)
	}
	for _, prefix := range []string{"", "f", "%", id.String() + "0"} {
		if _, err := x.FindSession(t.Context(), prefix); !errors.Is(err, ErrNotFound) {
			t.Errorf("prefix %q gives error %v", prefix, err)
		}
	}
}

func TestParseFilterNamesTheInvalidCriterion(t *testing.T) {
	t.Parallel()
	for _, query := range []string{"since=yesterday", "until=5", "until=2h&since=1h", "source=198.18.0.1:22", "port=65536", "file-hash=abc", "outcome=won"} {
		name, _, _ := strings.Cut(query, "=")
		if _, err := parseQuery(query); err == nil || !strings.HasPrefix(err.Error(), name) {
			t.Errorf("%q gives error %v", query, err)
		}
	}
}
