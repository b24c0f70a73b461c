package e2e

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

// labConsole is a browser on the console of a lab with the shipped rules.
type labConsole struct {
	*analysis
	browser
	baseURL   string
	loadCount int
}

func TestConsoleAgreesWithWhatAttackersSaw(t *testing.T) {
	t.Parallel()
	a := &analysis{cluster: startCluster(t, lab.Options{Rules: rules.DefaultFile, ReturnTTL: 10 * time.Minute, FullCount: 1, CheapCounts: map[string]int{"ssh": 4}})}
	baseURL, token := a.startConsole(t)
	b := startBrowser(t)
	b.runSteps(chromedp.Navigate(baseURL + "#token=" + token))
	c := &labConsole{analysis: a, browser: b, baseURL: baseURL}
	runCheck := func(name string, check func()) {
		t.Run(name, func(t *testing.T) {
			c.t = t
			check()
		})
	}
	runCheck("a refused command", c.checkRefusedCommand)
	runCheck("a ranked file", c.checkRankedFile)
	runCheck("mistakes in an address", c.checkAddressMistakes)
	runCheck("a dead switch process", c.checkDeadSwitch)
}

func (c *labConsole) openPage(route string) {
	c.loadCount++
	c.runSteps(chromedp.Navigate(fmt.Sprintf("%s?%d#/%s", c.baseURL, c.loadCount, route)))
}

// checkRefusedCommand covers console-1, console-3 and console-5.
func (c *labConsole) checkRefusedCommand() {
	// The two holds last 2 and 3 s. A histogram bucket is 9% wide.
	const minStall, bucketRatio = 4500 * time.Millisecond, 1.1
	g := c.takeTarget(c.t, "ssh")
	run := g.openTerminalSession()
	testenv.RequireNoError(c.t, c.Pause("full-host-1"))
	startTime := time.Now()
	output := run("wget http://files.example.test/a")
	delay := time.Since(startTime)
	expectContains(c.t, output, "Resource temporarily unavailable")
	id := g.expectSession("cheap", "aborted").ID

	c.openPage("overview?period=1h")
	c.waitForText(".figure", "0 of 1 escalat")
	figures := c.readText(".figure")
	seconds, _ := strconv.ParseFloat(regexp.MustCompile(`^.*Handoff stall, p99| smedian.*$`).ReplaceAllString(figures, ""), 64)
	if seconds < minStall.Seconds() || seconds > bucketRatio*delay.Seconds() || !strings.Contains(figures, "1 escalated sessions") {
		c.t.Errorf("the attacker waited %s, but the overview shows %s", delay, figures)
	}

	c.openPage("sessions/" + id)
	c.runSteps(chromedp.Click("button.primary"))
	c.waitForText(".timeline", "operator")
	c.waitForText(".action-notices", "is still on")
	_, cause, hasCause := strings.Cut(strings.TrimRight(c.readText(".action-notices"), "\n]"), ": ")
	if !hasCause {
		c.t.Errorf("the notice is %s, expected the cause of the abort", c.readText(".action-notices"))
	}
	c.waitForText(`.timeline [data-kind="handoff_abort"]`, cause)
	c.saveScreenshot("escalation-cause")
	testenv.RequireNoError(c.t, c.InjectFault("resume", "full-host-1"))
	// A follower that had replayed the login before the pause got the command, and was closed at its refusal.
	// The request then finds no slot, and the operator has to repeat it.
	hasRepeated := false
	testenv.WaitUntil(c.t, "the page shows the commit", func() bool {
		_, afterRequest, _ := strings.Cut(c.readText(".timeline"), "operator")
		if !hasRepeated && strings.Contains(afterRequest, "no slot") && strings.Contains(c.readText("main"), "is still on") {
			hasRepeated = true
			c.runSteps(chromedp.Click("button.primary"))
		}
		return strings.Contains(c.readText(".facts .badge"), "committed")
	})
	expectEqual(c.t, run("factor 91"), "91: 7 13")
	c.waitForText(".timeline", "ran /usr/bin/factor")
	if timeline := c.readText(".timeline"); strings.Contains(timeline, "/usr/bin/wget") || strings.Contains(timeline, ".bash_history") {
		c.t.Errorf("the timeline has effects of the refused command: %s", timeline)
	}
}

// checkRankedFile covers console-4 and console-9.
func (c *labConsole) checkRankedFile() {
	const content = "77: 7 11\n"
	uploader, writer := c.takeTarget(c.t, "ssh"), c.takeTarget(c.t, "ssh")
	uploader.run(uploader.newSSHCommand("ssh", "target", "cat > /tmp/a"), strings.NewReader(content))
	testenv.WaitUntil(c.t, "a full machine writes the file", func() bool { return writer.newSSHCommand("ssh", "target", "factor 77 > /tmp/a").Run() == nil })
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	testenv.WaitUntil(c.t, "both sessions have the file", func() bool {
		return strings.Count(string(c.RunCLI(c.t, "sessions", "list", "--json", "--file-hash", digest)), "\n") == 2
	})
	c.openPage("top")
	link := `.ranking a[href*="` + digest + `"]`
	c.waitForText(link, digest)
	expectEqual(c.t, c.readText(link+" + span"), "[1]")
	c.runSteps(chromedp.Click(link))
	c.waitForText(".pager", "of 1 session]")
	c.waitForText(".chip", digest)
}

// checkAddressMistakes covers console-6.
func (c *labConsole) checkAddressMistakes() {
	for route, expected := range map[string]string{"sessions?protocol=postgresql": "expected one of", "sessions?src=198.18.6.1": `"src"`, "sessions/0": "ambiguous"} {
		c.openPage(route)
		// Only an error that ends the page's refresh loop is a child of main.
		c.waitForText("main > .notice", expected)
		expectEqual(c.t, c.readText("tbody a"), "")
	}
}

// checkDeadSwitch covers console-2.
func (c *labConsole) checkDeadSwitch() {
	testenv.RequireNoError(c.t, c.Kill("switch-1"))
	c.openPage("overview")
	for _, text := range []string{"switch-1 (switch) is down", "proxy-1 (proxy) is not ready", "proxy-2 (proxy) is not ready"} {
		c.waitForText(".service", text)
	}
	expectEqual(c.t, c.readText(".service h2"), "[Attackers may not be served]")
	g := c.takeTarget(c.t, "ssh")
	expectEqual(c.t, g.run(g.newSSHCommand("ssh", "target", "echo served"), nil), "served")
}
