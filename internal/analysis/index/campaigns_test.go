package index

import (
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// buildSession returns a session that starts after age, with a step each second. A step is a command or an event.
func buildSession(age time.Duration, source string, steps ...any) (activities []Activity) {
	id := record.GetFirstSessionID(trafficStart.Add(age))
	connect := event.Connect{Protocol: "ssh", Source: netip.MustParseAddrPort(source + ":4000"), Target: netip.MustParseAddrPort("203.0.113.1:22")}
	for index, step := range append([]any{connect}, steps...) {
		activity := Activity{SessionID: id, Sequence: uint64(index + 1), Time: trafficStart.Add(age + time.Duration(index)*time.Second)}
		activity.Command, _ = step.(string)
		activity.Event, _ = step.(event.Event)
		activities = append(activities, activity)
	}
	return activities
}

func listCampaigns(t *testing.T, x *Index, query string, listing Listing) []Campaign {
	t.Helper()
	filter, err := parseQuery(query)
	testenv.RequireNoError(t, err)
	campaigns, _, err := x.ListCampaigns(t.Context(), filter, listing)
	testenv.RequireNoError(t, err)
	return campaigns
}

func TestCampaignsAgreeWithAScanInAnyOrder(t *testing.T) {
	t.Parallel()
	references, ordered, shuffled := generateTraffic(blockSize + 500)
	expected := map[string][]reference{}
	for _, session := range references {
		commands := map[string]bool{}
		for _, command := range session.commands {
			commands[strings.ReplaceAll(command, session.id.String()[24:], "")] = true
		}
		if key := fmt.Sprint(commands); len(commands) > 0 {
			expected[key] = append(expected[key], session)
		}
	}
	x := indexActivities(t, shuffled)
	campaigns := listCampaigns(t, x, "", Listing{Order: OrderLargest})
	if !reflect.DeepEqual(campaigns, listCampaigns(t, indexActivities(t, ordered), "", Listing{Order: OrderLargest})) || len(campaigns) != len(expected) {
		t.Errorf("there are %d campaigns, expected %d that do not depend on the order of arrival", len(campaigns), len(expected))
	}
	for members := range maps.Values(expected) {
		sources, example := map[netip.Addr]bool{}, members[len(members)-1].id
		for _, session := range members {
			sources[session.Source.Addr()] = true
		}
		index := slices.IndexFunc(campaigns, func(campaign Campaign) bool { return campaign.Example == example })
		if index < 0 || campaigns[index].SessionCount != len(members) || campaigns[index].SourceCount != len(sources) || !campaigns[index].FirstTime.Equal(trafficStart.Add(members[0].age)) {
			t.Fatalf("campaign %d differs from the %d sessions up to %s", index, len(members), example)
		}
	}
	if found := searchIndex(t, x, "campaign="+campaigns[0].Key, Page{Limit: blockSize}); len(found) != campaigns[0].SessionCount {
		t.Errorf("the largest campaign selects %d sessions, expected %d", len(found), campaigns[0].SessionCount)
	}
}

func TestNewCampaignsAreRarestFirstAndUnfinishedOnesLast(t *testing.T) {
	t.Parallel()
	x := indexActivities(t, slices.Concat(
		buildSession(0, "198.18.0.1", "echo earlier", "id", event.Close{}), buildSession(2*time.Hour, "198.18.0.2", "id", "echo later", "id", event.Close{}),
		buildSession(3*time.Hour, "198.18.0.2", "pwd", event.Close{}),
		buildSession(4*time.Hour, "198.18.0.2", "uptime", event.Close{}), buildSession(5*time.Hour, "198.18.0.2", "uptime"),
		buildSession(6*time.Hour, "198.18.0.2", "echo unfinished")))
	var actual []string
	for _, campaign := range listCampaigns(t, x, "source=198.18.0.2", Listing{NewSince: trafficStart.Add(time.Hour), Order: OrderRarest}) {
		actual = append(actual, fmt.Sprint(campaign.Commands, campaign.SessionCount, campaign.OpenCount))
	}
	if expected := []string{"[pwd] 1 0", "[uptime] 2 1", "[echo <*>] 1 1"}; !slices.Equal(actual, expected) {
		t.Errorf("the campaigns are %q, expected %q", actual, expected)
	}
}

func TestKeyOfACampaignIsStable(t *testing.T) {
	t.Parallel()
	x := indexActivities(t, buildSession(0, "198.18.0.1", "uname -a", "wget http://192.0.2.1/a"))
	if key := listCampaigns(t, x, "", Listing{})[0].Key; key != "93eab6f348312a6f" {
		t.Errorf("the key is %s; analysts' saved links and other indexes have the earlier one", key)
	}
}

func TestPatternsAndExclusionsAgreeWithAScan(t *testing.T) {
	t.Parallel()
	references, _, shuffled := generateTraffic(3000)
	x := indexActivities(t, shuffled)
	hasMatch := func(pattern string, texts []string) bool {
		return slices.ContainsFunc(texts, regexp.MustCompile(pattern).MatchString)
	}
	for query, isSelected := range map[string]func(reference) bool{
		`command-regex=^ECHO \d{4}`:                 func(r reference) bool { return hasMatch(`^echo \d{4}`, r.commands) },
		`command-regex=^\S$&exclude=command=whoami`: func(r reference) bool { return slices.Contains(r.commands, "w") && !r.hasCommand("whoami") },
		`password-regex=^guess1\d$`:                 func(r reference) bool { return hasMatch(`:guess1\d$`, r.logins) },
		"has-commands=no&exclude=source=198.18.0.0/28&exclude=protocol=mysql": func(r reference) bool {
			return len(r.commands) == 0 && !r.isFrom("198.18.0.0/28") && r.Protocol != "mysql"
		},
	} {
		expected := slices.DeleteFunc(slices.Clone(references), func(r reference) bool { return !isSelected(r) })
		actual := searchIndex(t, x, query, Page{Limit: len(references)})
		if len(expected) == 0 || !slices.EqualFunc(actual, expected, func(a Summary, b reference) bool { return a.ID == b.id }) {
			t.Errorf("%q selects %d sessions, expected %d others", query, len(actual), len(expected))
		}
	}
	for _, query := range []string{"exclude=since=1h", "exclude=a", "exclude=command=", "exclude=port=x", "command-regex=(", "campaign=1", "visit=x", "asn=a", "country=abc"} {
		if _, err := parseQuery(query); err == nil {
			t.Errorf("%q is accepted", query)
		}
	}
}

func TestVisitsAgreeWithAScan(t *testing.T) {
	t.Parallel()
	const returnTTL = 5 * time.Minute
	references, _, shuffled := generateTraffic(blockSize + 500)
	x := indexActivities(t, shuffled)
	x.ReturnTTL = returnTTL
	var visits [][]record.SessionID
	latest, expiries := map[string]int{}, map[string]time.Time{}
	for index, summary := range searchIndex(t, x, "", Page{Limit: len(references)}) {
		machine := fmt.Sprint(summary.Source.Addr(), summary.Target)
		if summary.StartTime.After(expiries[machine]) {
			latest[machine], visits = len(visits), append(visits, nil)
		}
		expiry := summary.EndTime.Add(returnTTL)
		if !references[index].hasClosing {
			expiry = trafficStart.AddDate(1, 0, 0)
		}
		visits[latest[machine]], expiries[machine] = append(visits[latest[machine]], summary.ID), slices.MaxFunc([]time.Time{expiry, expiries[machine]}, time.Time.Compare)
	}
	slices.SortStableFunc(visits, func(a, b []record.SessionID) int { return len(b) - len(a) })
	ranking, err := x.RankValues(t.Context(), Filter{}, "visit", 200)
	testenv.RequireNoError(t, err)
	for index, expected := range visits[:200] {
		found := searchIndex(t, x, "visit="+expected[len(expected)/2].String(), Page{Limit: len(references)})
		if ranking.Values[index] != (RankedValue{Value: expected[0].String(), SessionCount: len(expected)}) ||
			!slices.EqualFunc(found, expected, func(a Summary, b record.SessionID) bool { return a.ID == b }) {
			t.Fatalf("visit %d is %+v with %d sessions, expected %d from %s", index, ranking.Values[index], len(found), len(expected), expected[0])
		}
	}
}

func TestVisitSpansTheProtocolsOfOneMachine(t *testing.T) {
	var activities []Activity
	for position, connect := range []event.Connect{
		{Protocol: "ssh", VisitProtocol: "ssh"}, {Protocol: "postgres", VisitProtocol: "ssh"}, {Protocol: "telnet", DecoyProtocol: "ssh"}, {Protocol: "smtp"},
	} {
		connect.Source, connect.Target = netip.MustParseAddrPort("198.18.0.1:1"), netip.MustParseAddrPort("203.0.113.1:1")
		activities = append(activities, Activity{SessionID: record.SessionID{1, 15: byte(position)}, Sequence: 1, Event: connect})
	}
	found := searchIndex(t, indexActivities(t, activities), "visit="+activities[1].SessionID.String(), Page{Limit: 9})
	if len(found) != 3 || found[2].Protocol != "telnet" {
		t.Fatalf("the visit is %+v, expected all sessions but that of SMTP", found)
	}
}

func TestPatternFindsLongTextsInEachBlock(t *testing.T) {
	t.Parallel()
	var activities []Activity
	for number := range blockSize + 500 {
		// The names below 10 recur in both blocks.
		name := map[bool]int{true: number % 10, false: number}[number%3 == 0]
		activities = append(activities, buildSession(time.Duration(number)*time.Second, "198.18.0.1", fmt.Sprint("wget http://files.example.test/directory/", name))...)
	}
	x := indexActivities(t, activities)
	for _, pattern := range []string{`/7$`, `/8\d*5$`, `directory/\d+00$`} {
		expected := slices.DeleteFunc(slices.Clone(activities), func(activity Activity) bool { return !regexp.MustCompile(pattern).MatchString(activity.Command) })
		actual := searchIndex(t, x, "url-regex="+pattern, Page{Limit: len(activities)})
		if len(expected) == 0 || !slices.EqualFunc(actual, expected, func(a Summary, b Activity) bool { return a.ID == b.SessionID }) {
			t.Errorf("%q selects %d sessions, expected %d others", pattern, len(actual), len(expected))
		}
	}
}
