package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"

	"decoysplice/internal/analysis/backtest"
	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

const (
	// changedRules limits downloads, drops and adds escalations, and tags on both tiers.
	changedRules = `version: 1
hold_timeout_ms: 60000
escalate:
  ssh:
    - {name: known bot, pattern: '\bwget\s', sources: [198.18.0.0/15], rate: 0/h}
    - {name: elsewhere, pattern: uname, sources: [192.0.2.0/24]}
    - {name: key, pattern: authorized_keys, except_sources: [192.0.2.1]}
    - {name: sampled, pattern: '^uname -m$', rate: 1/d}
    - {name: executable, pattern: 'chmod \+x'}
    - {name: survey, pattern: 'uname|nproc', action: tag}
    - {name: secrets, pattern: /etc/shadow, action: alert, rate_per_source: 1/h}
`
	novelScript = "#!/bin/sh\ncurl -s \"http://$1.example.test/next\"\n"
	hostilePath = "/tmp/<img src=x onerror=window.injected=1>\x1b[2J"
)

// triage is a lab with many sessions of a few scripts, and one visit that matters.
type triage struct {
	*analysis
	lastSource  netip.Addr
	playedCount int
	// newTime follows the scripts' first sessions. uploader and novel are the two sessions of the visit.
	newTime         string
	uploader, novel index.Summary
	writtenHash     string
}

func TestTriage(t *testing.T) {
	t.Parallel()
	r := &triage{lastSource: netip.MustParseAddr("198.18.1.0"), analysis: &analysis{
		cluster: startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3, "smtp": 3}, ReturnTTL: time.Hour}),
	}}
	writeGeography(t, filepath.Join(r.Directory, "networks.mmdb"))
	sequences := drawSequences(t, rand.New(rand.NewPCG(1, 2)))
	r.checkCampaigns(t, sequences, r.playSequences(t, sequences))
	r.checkBacktest(t, drawSequences(t, rand.New(rand.NewPCG(1, 2))))
	r.checkNovelSession(t)
	t.Run("pivots", r.checkPivots)
	t.Run("payloads", r.checkPayloads)
	t.Run("bundle", r.checkBundle)
	t.Run("console", r.checkTriagePages)
	t.Run("alert", r.checkAlert)
}

func writeGeography(t testing.TB, path string) {
	tree, err := mmdbwriter.New(mmdbwriter.Options{IncludeReservedNetworks: true})
	testenv.RequireNoError(t, err)
	for number, prefix := range []string{"198.18.0.0/17", "198.18.200.0/24"} {
		_, network, _ := net.ParseCIDR(prefix)
		testenv.RequireNoError(t, tree.Insert(network, mmdbtype.Map{
			"autonomous_system_number": mmdbtype.Uint32(64500 + number), "autonomous_system_organization": mmdbtype.String("Example " + hostileText),
			"country": mmdbtype.Map{"iso_code": mmdbtype.String([]string{"AA", "ZZ"}[number])},
		}))
	}
	var encoded strings.Builder
	_, err = tree.WriteTo(&encoded)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.WriteFile(path, []byte(encoded.String()), 0o644))
}

func (r *triage) checkCampaigns(t *testing.T, sequences []sequence, sessions map[netip.Addr]index.Summary) {
	precision, recall := scoreCampaigns(sequences, sessions)
	campaigns := decodeLines[index.Campaign](t, r.RunCLI(t, "sessions", "campaigns", "--json"))
	t.Logf("%d sessions gave %d campaigns, with a precision of %.3f and a recall of %.3f", len(sessions), len(campaigns), precision, recall)
	if !(precision >= 0.95 && recall >= 0.95) {
		t.Errorf("expected a precision and a recall of 0.95:\n%s", r.RunCLI(t, "sessions", "campaigns", "--limit", "0"))
	}
	expected, actual := map[string]int{}, map[string]int{}
	for _, session := range sessions {
		if session.CommandCount > 0 {
			expected[session.Campaign]++
		}
	}
	for _, campaign := range campaigns {
		if actual[campaign.Key] = campaign.SessionCount; campaign.SourceCount != campaign.SessionCount || len(campaign.Commands) == 0 {
			t.Errorf("campaign %+v lacks sources or commands", campaign)
		}
	}
	expectEqual(t, fmt.Sprint(actual), fmt.Sprint(expected))
}

// checkBacktest predicts a run of sequences under changedRules from their run under the shipped rules.
func (r *triage) checkBacktest(t *testing.T, sequences []sequence) {
	path := filepath.Join(t.TempDir(), "rules.yaml")
	testenv.RequireNoError(t, os.WriteFile(path, []byte(changedRules), 0o644))
	countOutcomes := func(filters ...string) map[string]int {
		counts := map[string]int{}
		for _, result := range decodeLines[backtest.Result](t, r.RunCLI(t, append([]string{"rules", "backtest", path, "--json"}, filters...)...)) {
			counts[result.Name+" escalated"] += result.EscalationCount
			counts[result.Name+" limited"] += result.LimitedCount
			counts[result.Name+map[rules.Action]string{rules.ActionTag: " tagged", rules.ActionAlert: " alerted"}[result.Action]] += result.TagCount
		}
		maps.DeleteFunc(counts, func(_ string, count int) bool { return count == 0 })
		return counts
	}
	predicted := countOutcomes("--since", "7d")
	t.Logf("%s", r.RunCLI(t, "rules", "backtest", path))
	r.RunCLI(t, "rules", "apply", path)
	startTime := time.Now().UTC().Format(time.RFC3339Nano)
	r.playSequences(t, sequences)
	live, isEscalated := map[string]int{}, map[string]bool{}
	for _, logged := range decodeLines[struct{ EventID, Session, Rule, Outcome string }](t, r.RunCLI(t, "export", "cowrie", "--since", startTime)) {
		if logged.EventID == "decoysplice.rule_match" {
			live[logged.Rule+" "+logged.Outcome]++
		} else if logged.EventID == "decoysplice.handoff_begin" && !isEscalated[logged.Session] {
			live[logged.Rule+" escalated"]++
			isEscalated[logged.Session] = true
		}
	}
	t.Logf("the live run has %v", live)
	expectSubstrings(t, fmt.Sprint(live), "known bot limited", "key escalated", "sampled escalated", "executable escalated", "survey tagged", "secrets alerted", "unsupported input escalated")
	expectEqual(t, fmt.Sprint(countOutcomes("--since", startTime)), fmt.Sprint(live))
	for _, counts := range []map[string]int{predicted, live} { // Each run has its own proxies and may cross midnight.
		counts["sampled escalated"] += counts["sampled limited"]
		delete(counts, "sampled limited")
	}
	expectEqual(t, fmt.Sprint(predicted), fmt.Sprint(live))
	expectEqual(t, fmt.Sprint(len(r.listSessions(t, "--rule", "known bot", "--tier", "full"))), "0")
}

// checkNovelSession hides the visit among further runs of the scripts.
func (r *triage) checkNovelSession(t *testing.T) {
	source := netip.MustParseAddr("198.18.200.1")
	r.uploader = r.playSequences(t, []sequence{{Source: source, Steps: []map[string]any{
		{"sftp_put": "/tmp/stage", "content": novelScript}, {"sftp_put": hostilePath, "content": "\x7fELF\x02\x01" + strings.Repeat("\x00", 12) + "\x3e\x00"},
		{"exec": "echo '" + hostileText + "'"},
	}}})[source]
	r.newTime = time.Now().UTC().Format(time.RFC3339Nano)
	known := drawSequences(t, rand.New(rand.NewPCG(3, 4)))
	known = known[:len(known) / *sequenceRuns]
	r.novel = r.playSequences(t, slices.Insert(append(known, sequence{User: hostileText}), len(known)/2, sequence{Source: source, Steps: []map[string]any{
		{"typed": []string{"cat /etc/shadow", "chmod +x /tmp/stage", "/tmp/stage files", "seq 777 > /tmp/written; sh /tmp/written 2>&-", "exit"}},
	}}))[source]
	campaigns := decodeLines[index.Campaign](t, r.RunCLI(t, "sessions", "campaigns", "--json", "--new", r.newTime))
	if len(campaigns) != 1 || campaigns[0].Example != r.novel.ID {
		t.Errorf("the new campaigns are %+v, expected only that of %s", campaigns, r.novel.ID)
	}
	expectEqual(t, decodeLines[index.Campaign](t, r.RunCLI(t, "sessions", "campaigns", "--json", "--new", "24h"))[0].Example.String(), r.novel.ID.String())
}

func (r *triage) checkPivots(t *testing.T) {
	const startTLS = "import smtplib, sys\nwith smtplib.SMTP(sys.argv[1]) as s: s.starttls(); s.noop()"
	g := r.takeTarget(t, "smtp")
	g.run(g.Command(lab.AttackerNamespace, "/usr/bin/python3", "-c", startTLS, g.Address.String()), nil)
	mail := r.listSessions(t, "--protocol", "smtp")[0]
	expectSubstrings(t, mail.JA4, "t13i")
	const requestedURL = "http://files.example.test/next"
	testenv.WaitUntil(t, "the log has the script's request", func() bool { return len(r.listSessions(t, "--url", requestedURL)) > 0 })
	visit := []index.Summary{r.uploader, r.novel}
	for filters, expected := range map[string][]index.Summary{
		"--typed": {r.novel}, "--url " + requestedURL: {r.novel}, "--url-regex /next$": {r.novel}, "--ja4 " + mail.JA4: {mail},
		"--visit " + r.novel.ID.String(): visit, "--asn 64501 --hassh " + r.novel.HASSH: visit, "--country zz --persona " + r.novel.Persona: visit,
		"--rule secrets --exclude asn=AS64500": {r.novel}, "--campaign " + r.novel.Campaign: {r.novel}, `--command-regex ^SEQ\s\d+`: {r.novel},
		"--has-commands --exclude source=198.18.0.0/17 --exclude typed=yes": {r.uploader},
	} {
		if actual := r.listSessions(t, strings.Fields(filters)...); !slices.EqualFunc(actual, expected, func(a, b index.Summary) bool { return a.ID == b.ID }) {
			t.Errorf("%s selects %+v, expected %+v", filters, actual, expected)
		}
	}
	for field, expected := range map[string]string{
		"visit": r.uploader.ID.String(), "asn": "AS64501 Example", "country": "ZZ", "hassh": r.novel.HASSH, "url": requestedURL, "rule": "secrets", "persona": r.novel.Persona,
	} {
		expectSubstrings(t, string(r.RunCLI(t, "sessions", "top", field, "--source", "198.18.200.1")), expected)
	}
	expectSubstrings(t, string(r.RunCLI(t, "export", "stix", "--visit", r.novel.ID.String())), requestedURL)
}

func (r *triage) checkPayloads(t *testing.T) {
	var described string
	testenv.WaitUntil(t, "the log has the run of the written file", func() bool {
		described = ""
		for _, payload := range decodeLines[index.Payload](t, r.RunCLI(t, "sessions", "payloads", "--json", "--visit", r.novel.ID.String())) {
			described += fmt.Sprintf("[%s, %d, %s, %t]", payload.Name, payload.Size, payload.Type, payload.HasRun)
			if payload.Name == "/tmp/written" {
				r.writtenHash = payload.SHA256
			}
		}
		return strings.Contains(described, "[/tmp/written, 3000, text, true]")
	})
	expectSubstrings(t, described, fmt.Sprintf("[/tmp/stage, %d, sh script, true]", len(novelScript)), "["+hostilePath+", 20, ELF x86_64, false]")
	for _, arguments := range [][]string{{"sessions", "payloads"}, {"sessions", "campaigns"}, {"sessions", "campaigns", "--json"}, {"sessions", "top", "asn"}} {
		output := string(r.RunCLI(t, arguments...))
		if expectSubstrings(t, output, "img"); controlCharacter.MatchString(output) {
			t.Errorf("%q printed a control character: %q", arguments, output)
		}
	}
}

func (r *triage) checkBundle(t *testing.T) {
	directory := t.TempDir()
	r.RunCLI(t, "export", "bundle", r.novel.ID.String(), "--output", filepath.Join(directory, "visit.zip"))
	check := exec.Command("sh", "-c", `/usr/bin/python3 -m zipfile -e visit.zip visit && cd visit && sha256sum --check SHA256SUMS &&
		test "$(find . -type f | wc -l)" = $(($(wc -l < SHA256SUMS) + 1)) && cat sessions/*/transcript.txt`)
	check.Dir = directory
	output, err := check.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	expectSubstrings(t, string(output), fmt.Sprintf("files/%x: OK", sha256.Sum256([]byte(novelScript))), "uploaded /tmp/stage", "> /tmp/stage files", "alerted by rule secrets")
	b := startBrowser(t)
	b.openAddress("file://" + filepath.Join(directory, "visit", "index.html"))
	b.expectPage("bundle", "table", "<img src=x onerror=")
}

func (r *triage) checkAlert(t *testing.T) {
	var received atomic.Value
	received.Store("")
	receiver := r.startReceiver(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A truncated body fails the test.
		received.Store(fmt.Sprint(received.Load(), request.Header.Get("Authorization"), " ", request.Header.Get("X-Team"), " ", string(body)))
	}))
	directory := t.TempDir()
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, "url"), []byte(receiver.URL+"\nAuthorization: Bearer abc\n"), 0o600))
	_, readOutput := r.startCLI(t, "export", "webhook", "--url-file", filepath.Join(directory, "url"), "--checkpoint", filepath.Join(directory, "checkpoint"),
		"--header", "X-Team: blue", "--rule", "secrets")
	testenv.WaitUntil(t, "the sender has started", func() bool { return strings.Contains(readOutput(), "Following") })
	// The first command escalates, so the alert is raised on a full machine. Only a program's argument has the whole URL.
	r.playSequences(t, []sequence{{Steps: []map[string]any{{"exec": "chmod +x /tmp"}, {"exec": "cat /etc/shadow; s=ftp; /bin/true $s://192.0.2.1/argument"}}}})
	testenv.WaitUntil(t, "the alert and the URL are delivered", func() bool {
		return strings.Contains(fmt.Sprint(received.Load()), `"type":"alert"`) && strings.Contains(fmt.Sprint(received.Load()), `"url":"ftp://192.0.2.1/argument"`)
	})
	expectSubstrings(t, fmt.Sprint(received.Load()), "Bearer abc blue {")
	expectCount(t, fmt.Sprint(received.Load()), `"escalation"`, 0)
}
