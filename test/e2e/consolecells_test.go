package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// cellConsole is a browser on the console of two cells with one indexer each.
type cellConsole struct {
	*labConsole
	sessions *triage
}

const cellSourceCount, filesPerSource = 12, 6

func TestAnalystsSeeTheSameWholeOrPartialAnswers(t *testing.T) {
	t.Parallel()
	r := &triage{lastSource: netip.MustParseAddr("198.18.1.0"), analysis: &analysis{
		cluster: startCluster(t, lab.Options{CellCount: 2, IndexerCount: 1, CheapCounts: map[string]int{"ssh": 6}, ReturnTTL: time.Hour}),
	}}
	sequences := []sequence{{Steps: []map[string]any{{"exec": "echo a"}}}, {Steps: []map[string]any{{"exec": "echo"}}}, {User: "guest "}}
	for sourceIndex := range cellSourceCount {
		steps := []map[string]any{{"exec": "uname"}}
		for fileIndex := range filesPerSource {
			steps = append(steps, map[string]any{"sftp_put": fmt.Sprint("/tmp/f", fileIndex), "content": fmt.Sprint(sourceIndex, " ", fileIndex)})
		}
		sequences = append(sequences, sequence{Steps: steps})
	}
	r.playSequences(t, sequences)
	r.RunCLI(t, "sessions", "payloads")
	baseURL, token := r.startConsole(t)
	b := startBrowser(t)
	b.openAddress(baseURL + "#token=" + token)
	c := &cellConsole{labConsole: &labConsole{analysis: r.analysis, browser: b, baseURL: baseURL}, sessions: r}
	c.checkExactValues()
	c.checkPayloadPages()
	c.checkCampaignLinks()
	c.checkReturnToBacktest()
	c.checkMissingCell()
}

// checkExactValues covers console-15 and console-23.
func (c *cellConsole) checkExactValues() {
	for name, value := range map[string]string{"command-regex": "^echo ", "user": "guest ", "source": " 198.18.1.1 "} {
		expectEqual(c.t, fmt.Sprint(len(c.sessions.listSessions(c.t, "--"+name, value))), "1")
		c.openPage("sessions")
		c.clickText("button", "More filters")
		c.runSteps(chromedp.SendKeys(fmt.Sprintf(`input[name=%q]`, name), value+"\r"))
		c.waitForText(".pager", "1 to 1 of 1 session]")
		c.waitForText(".timestamp", "As of ")
	}
	c.openPage("sessions?exclude=protocol%3Dshh")
	c.waitForText("main > .notice", `protocol "shh": expected one of`)
	expectContains(c.t, c.tryCLI("sessions", "list", "--exclude", "protocol=shh"), `protocol "shh": expected one of`)
}

// checkPayloadPages covers console-16 and console-17.
func (c *cellConsole) checkPayloadPages() {
	const hashCells = "tbody td:nth-child(7)"
	c.openPage("payloads")
	c.waitForText(".pager", "1 to 50 of 72 payloads")
	shown := c.readText(hashCells)
	c.clickText(".pager a", "Next")
	c.waitForText(".pager", "51 to 72 of 72 payloads")
	shown += c.readText(hashCells)
	var expected strings.Builder
	for _, payload := range decodeLines[index.Payload](c.t, c.RunCLI(c.t, "sessions", "payloads", "--json", "--limit", "0")) {
		fmt.Fprintf(&expected, "[%.16s]", payload.SHA256)
	}
	expectEqual(c.t, shown, expected.String())

	const content = "3 2"
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	c.openPage("payloads?file-hash=" + digest)
	c.waitForText(".pager", "[1 payload]")
	expectEqual(c.t, c.readDownload("tbody button", "Download"), content)
	expectCount(c.t, string(c.RunCLI(c.t, "sessions", "payloads", "--json", "--file-hash", digest)), "\n", 1)
}

// checkCampaignLinks covers console-20.
func (c *cellConsole) checkCampaignLinks() {
	const filtered = "campaigns?source=198.18.1.8%2F29"
	c.openPage(filtered)
	c.clickText(".campaign a", "All 48 payloads")
	c.waitForText(".pager", "[48 payloads]")
	c.openPage(filtered)
	c.clickText(".campaign a", "…")
	c.clickText(".heading a", "These sessions")
	c.waitForText(".pager", "1 to 8 of 8 sessions")
}

// checkReturnToBacktest covers console-24.
func (c *cellConsole) checkReturnToBacktest() {
	c.openPage("backtest")
	c.waitForText("h1", "Backtest")
	c.evaluateScript(`document.querySelector("textarea").value = "version: 1\nescalate: {ssh: [uname]}"; document.querySelector('input[name="source"]').value = "198.18.1.8/29"`)
	c.clickText("button", "Run the backtest")
	c.clickText(".examples a", "uname")
	c.waitForText("h1", "Session ")
	c.evaluateScript(`history.back()`)
	c.waitForText("h2", "Of 8 sessions with commands, 0 escalated and 8 would")
	expectContains(c.t, c.evaluateScript(`return document.querySelector('input[name="source"]').value + document.querySelector("textarea").value`), "198.18.1.8/29version: 1\nescalate: {ssh")
}

// checkMissingCell covers console-18, console-19, console-22, triage-10 and triage-12.
func (c *cellConsole) checkMissingCell() {
	const warning = `sessions of cell "cell-2" are missing`
	all := c.sessions.listSessions(c.t, "--command", "uname")
	c.openPage("payloads")
	c.waitForText(".pager", "of 72 payloads")
	testenv.RequireNoError(c.t, c.Kill("indexer-2"))
	listing, _ := exec.Command(c.Binary, "sessions", "list", "--json", "--command", "uname", "--dir", c.Directory).Output() // It fails for the missing cell.
	var present, missing []index.Summary
	for _, summary := range all {
		if strings.Contains(string(listing), summary.ID.String()) {
			present = append(present, summary)
		} else {
			missing = append(missing, summary)
		}
	}
	if len(present) == 0 || len(missing) == 0 {
		c.t.Fatalf("the cells have %d and %d sessions, expected some in each", len(present), len(missing))
	}
	c.waitForText(".notice", warning)
	c.waitForText(".pager", fmt.Sprint(len(present)*filesPerSource, " payloads"))
	c.openPage("sessions/" + missing[0].ID.String())
	c.waitForText(".notice", "the index is unavailable")
	c.openPage("new")
	c.waitForText(".novelties", fmt.Sprint("At least ", len(present)*filesPerSource))
	c.waitForText(".novelties", "Likely peopleNot known yet.")

	var received atomic.Value
	received.Store("")
	receiver := c.startReceiver(c.t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A truncated body fails the test.
		received.Store(fmt.Sprint(received.Load(), string(body)))
	}))
	urlPath, checkpointPath := filepath.Join(c.t.TempDir(), "url"), filepath.Join(c.t.TempDir(), "checkpoint")
	testenv.RequireNoError(c.t, os.WriteFile(urlPath, []byte(receiver.URL), 0o600))
	_, readOutput := c.startCLI(c.t, "export", "webhook", "--url-file", urlPath, "--checkpoint", checkpointPath, "--exclude", "visit="+missing[0].ID.String())
	testenv.WaitUntil(c.t, "the webhook follows one cell", func() bool { return strings.Contains(readOutput(), "waiting for some cells") })
	service := c.FindService(c.t, "ssh")
	expectAlert := func(summary index.Summary) {
		g := &target{cluster: c.cluster, Service: service, t: c.t}
		attemptCount := 0
		// A switch avoids the source's home cell while its proxies stall.
		testenv.WaitUntil(c.t, "the webhook posts a URL of "+summary.Source.Addr().String(), func() bool {
			attemptCount++
			prefix := "http://" + summary.Source.Addr().String() + "/"
			g.run(g.newSSHCommand("ssh", "-b", summary.Source.Addr().String(), "target", fmt.Sprint("echo ", prefix, attemptCount)), nil)
			return strings.Contains(fmt.Sprint(received.Load()), prefix)
		})
	}
	expectAlert(present[0])
	testenv.RequireNoError(c.t, c.Restart("indexer-2"))
	testenv.WaitUntil(c.t, "the checkpoint has the end of both cells", func() bool { return !strings.Contains(string(readFile(c.t, checkpointPath)), "awaits_end") })
	expectAlert(missing[1])
	c.waitForText(".novelties", "All 72")
}
