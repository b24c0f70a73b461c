package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

var (
	fieldSessionPaths = flag.String("field-sessions", "testdata/field_sessions.jsonl,testdata/more_field_sessions.jsonl",
		"files of model-written sessions in the shape of published honeypot logs")
	fieldPlayer    = []string{"/usr/bin/python3", "testdata/field_sessions.py"}
	fieldDownloads = fstest.MapFS{"sinkhole/_/get.sh": {Data: []byte("#!/bin/sh\necho downloaded\n")}}
)

// fieldResult is what fieldPlayer reports for a session.
type fieldResult struct {
	// Replies has an element for each completed step.
	Replies, Surprises []string
}

// fieldSession is a line of that file. field_sessions.py interprets its steps.
type fieldSession struct {
	ID       string           `json:"id"`
	Weight   float64          `json:"weight"`
	Protocol string           `json:"protocol"`
	Mode     string           `json:"mode"`
	Command  string           `json:"command,omitempty"`
	Locale   string           `json:"locale,omitempty"`
	User     string           `json:"user"`
	Steps    []map[string]any `json:"steps"`

	Password string     `json:"password"`
	Address  netip.Addr `json:"address"`
	Source   netip.Addr `json:"source"`
}

// sessionShare is the share of sessions that have some outcome.
type sessionShare struct {
	totalCount          int
	weight, totalWeight float64
	ids                 []string
}

func (s *sessionShare) addSession(session fieldSession, hasOutcome bool) {
	s.totalCount, s.totalWeight = s.totalCount+1, s.totalWeight+session.Weight
	if hasOutcome {
		s.weight, s.ids = s.weight+session.Weight, append(s.ids, session.ID)
	}
}

func (s *sessionShare) expectAtMost(t *testing.T, limit float64, outcome string) {
	t.Logf("%d of %d sessions (%.1f%% by weight) %s: %s", len(s.ids), s.totalCount, 100*s.weight/s.totalWeight, outcome, s.ids)
	if s.totalCount == 0 || s.weight > limit*s.totalWeight {
		t.Errorf("more than %.0f%% of the sessions %s", 100*limit, outcome)
	}
}

// Each session is played twice: up to the end of its reconnaissance, and whole.
func TestFieldSessionsEscalateOnlyWhenTheyAct(t *testing.T) {
	testenv.Require(t, os.Geteuid() == 0, "without root, slots do not follow the host model")
	t.Parallel()
	var wholeSessions []fieldSession
	for path := range strings.SplitSeq(*fieldSessionPaths, ",") {
		wholeSessions = append(wholeSessions, readJSONLines[fieldSession](t, path)...)
	}
	references := loadReferenceReplies(t, wholeSessions)
	var sessions []fieldSession
	addressCounts := map[string]int{}
	for _, whole := range wholeSessions {
		prefix := whole
		if end := slices.IndexFunc(whole.Steps, func(step map[string]any) bool { return step["phase"] != "observe" }); end >= 0 {
			prefix.Steps = whole.Steps[:end]
		}
		sessions = append(sessions, prefix, whole)
		addressCounts[whole.Protocol] = max(addressCounts[whole.Protocol], 3)
		if whole.Protocol == "postgres" {
			addressCounts[whole.Protocol] += 2
		}
	}
	c := startCluster(t, lab.Options{CheapCounts: addressCounts, ReturnTTL: time.Hour})
	testenv.RequireNoError(t, os.CopyFS(c.Directory, fieldDownloads))
	results := c.playFieldSessions(t, sessions)
	outcomes := c.readVisitOutcomes(t)
	var leftEarly, stranded, surprised, unclean sessionShare
	for index := 0; index < len(sessions); index += 2 {
		prefix, whole := sessions[index], sessions[index+1]
		prefixOutcome, outcome := outcomes[[2]netip.Addr{prefix.Source, prefix.Address}], outcomes[[2]netip.Addr{whole.Source, whole.Address}]
		leftEarly.addSession(prefix, !maps.Equal(prefixOutcome, map[string]bool{"cheap none": true}))
		if !maps.Equal(outcome, map[string]bool{"cheap none": true}) {
			stranded.addSession(whole, outcome == nil || outcome["cheap aborted"])
		}
		result := results[index+1]
		findings := append(listFormDifferences(whole, result.Replies, references[whole.ID]), result.Surprises...)
		surprised.addSession(whole, len(result.Surprises) > 0)
		unclean.addSession(whole, len(findings) > 0)
		for _, finding := range findings {
			t.Logf("%s: %s", whole.ID, finding)
		}
	}
	leftEarly.expectAtMost(t, 0.1, "left the emulator during reconnaissance")
	stranded.expectAtMost(t, 0.01, "escalated but reached no full machine")
	surprised.expectAtMost(t, 0.05, "got an unexpected or changed reply")
	unclean.expectAtMost(t, 0.05, "got such a reply, or one whose form differs from the reference's")
	if t.Failed() {
		t.Logf("%s", c.RunCLI(t, "sessions", "aborts"))
	}
}

// playFieldSessions makes each session a visit of its own, and returns its result.
func (c *cluster) playFieldSessions(t *testing.T, sessions []fieldSession) []fieldResult {
	defaultSource := netip.MustParseAddr("198.18.0.1")
	source := defaultSource
	for index := range sessions {
		session, service := &sessions[index], c.FindService(t, sessions[index].Protocol)
		source = source.Next()
		session.Source = source
		if session.Protocol == "postgres" { // libpq cannot choose its source
			session.Source, service = defaultSource, c.takeTarget(t, session.Protocol).Service
		}
		session.User, session.Password, session.Address = cmp.Or(session.User, service.User), service.Password, service.Address
	}
	return runFieldPlayer(t, c.Command(lab.AttackerNamespace, fieldPlayer...), sessions)
}

func readJSONLines[T any](t *testing.T, path string) (values []T) {
	for line := range bytes.Lines(readFile(t, path)) {
		var value T
		testenv.RequireNoError(t, json.Unmarshal(line, &value))
		values = append(values, value)
	}
	return values
}

func runFieldPlayer(t *testing.T, command *exec.Cmd, sessions []fieldSession) (results []fieldResult) {
	plan, err := json.Marshal(sessions)
	testenv.RequireNoError(t, err)
	command.Stdin, command.Stderr = bytes.NewReader(plan), t.Output()
	output, err := command.Output()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, json.Unmarshal(output, &results))
	return results
}

// readVisitOutcomes returns the set of "TIER HANDOFF" of the connections from each source to each address.
func (c *cluster) readVisitOutcomes(t *testing.T) map[[2]netip.Addr]map[string]bool {
	outcomes := map[[2]netip.Addr]map[string]bool{}
	for line := range bytes.Lines(c.RunCLI(t, "sessions", "list", "--json")) {
		var session struct {
			Source, Target netip.AddrPort
			Tier, Handoff  string
		}
		testenv.RequireNoError(t, json.Unmarshal(line, &session))
		visit := [2]netip.Addr{session.Source.Addr(), session.Target.Addr()}
		if outcomes[visit] == nil {
			outcomes[visit] = map[string]bool{}
		}
		outcomes[visit][session.Tier+" "+session.Handoff] = true
	}
	return outcomes
}
