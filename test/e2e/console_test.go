package e2e

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"decoysplice/internal/base/testenv"
)

var consoleAddress = regexp.MustCompile(`(http://127\.0\.0\.1:\d+/)#token=(\w+)\n`)

func (a *analysis) checkConsole(t *testing.T) {
	refusal, _ := exec.Command(a.Binary, "console", "--listen", ":0", "--config", os.DevNull).CombinedOutput()
	expectSubstrings(t, string(refusal), "is not loopback")

	baseURL, token := a.startConsole(t)
	a.checkAuthorization(t, baseURL, token)
	a.checkPages(t, baseURL, token)
}

func (a *analysis) startConsole(t *testing.T) (baseURL, token string) {
	_, readOutput := a.startCLI(t, "console", "--listen", "127.0.0.1:0")
	testenv.WaitUntil(t, "the console listens", func() bool { return consoleAddress.MatchString(readOutput()) })
	match := consoleAddress.FindStringSubmatch(readOutput())
	return match[1], match[2]
}

func (a *analysis) checkAuthorization(t *testing.T, baseURL, token string) {
	session := "sessions/" + a.abortedID
	for _, call := range []string{"GET overview", "GET health", "GET campaigns", "GET payloads", "POST backtest", "GET aborts", "GET top/user", "GET sessions", "GET " + session, "GET " + session + "/export/cast", "POST " + session + "/escalate", "GET unknown"} {
		for _, authorization := range []string{"", "Bearer ", "Bearer " + token[1:], token} {
			method, path, _ := strings.Cut(call, " ")
			request, _ := http.NewRequestWithContext(t.Context(), method, baseURL+"api/v1/"+path+"?token="+token, nil)
			request.Header.Set("Authorization", authorization)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			body, _ := io.ReadAll(response.Body)
			if response.Body.Close(); response.StatusCode != http.StatusUnauthorized {
				t.Errorf("%s with authorization %q gives %s: %s", call, authorization, response.Status, body)
			}
		}
	}
}

// browser is a headless Chromium that can resolve no name and reach only loopback.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser { return browser{t: t, ctx: startChromium(t)} }

func startChromium(t testing.TB) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(testenv.RequireProgram(t, "chromium")), chromedp.NoSandbox, chromedp.IgnoreCertErrors,
		chromedp.WindowSize(1440, 1000), chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stopProcess := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return ctx
}

func (b browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) readText(selector string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("[...document.querySelectorAll("+strconv.Quote(selector)+")].map((e) => `[${e.textContent}]`).join('')"))
	if err != nil {
		b.t.Fatal(err)
	}
	return text
}

// expectPage waits until selector has text, checks that the page is inert and
// shows no error, and saves a screenshot, which go test -artifacts keeps.
func (b browser) expectPage(name, selector, text string) {
	b.t.Helper()
	testenv.WaitUntil(b.t, selector+" has "+text, func() bool { return strings.Contains(b.readText(selector), text) || b.readText(".notice") != "" })
	expectEqual(b.t, b.readText("main img, main script, .notice"), "")
	if page := b.readText("main"); controlCharacter.MatchString(page) {
		b.t.Errorf("page %s has a control character: %q", name, page)
	}
	b.saveScreenshot(name)
}

func (b browser) saveScreenshot(name string) {
	screenshot, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), screenshot, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

func (a *analysis) checkPages(t *testing.T, baseURL, token string) {
	const markup = "<img src=x onerror="
	b := startBrowser(t)
	b.runSteps(chromedp.Navigate(baseURL + "?without-token"))
	b.expectPage("sign-in", "h1", "Sign in")
	b.runSteps(chromedp.Navigate(baseURL + "#token=" + token))
	b.expectPage("new", "h1", "What is new")
	b.runSteps(chromedp.Click(`header nav a[href="#/overview"]`))
	b.expectPage("overview", `[data-state="up"]`, "proxy-1")
	expectSubstrings(t, b.readText(".chart h2"), "Live sessions", "Handoffs", "Handoff stall", "Votes", "Nodes", "Egress")

	b.runSteps(chromedp.Click(`header nav a[href="#/aborts"]`))
	b.expectPage("aborts", `.diff [data-mark="+"]`, markup)
	b.runSteps(chromedp.Click(".abort a"))
	b.expectPage("aborted-session", ".ap-term", markup)
	expectSubstrings(t, b.readText(".timeline .diff"), "-42", "+43")

	b.runSteps(chromedp.Click(`header nav a[href^="#/top"]`))
	b.expectPage("top-values", ".ranking", markup)

	b.runSteps(chromedp.Click(`header nav a[href="#/sessions"]`))
	b.expectPage("sessions", "tbody", markup)
	b.runSteps(chromedp.SendKeys(`input[name="command"]`, "stage two\r"))
	testenv.WaitUntil(t, "one session is listed", func() bool { return strings.Count(b.readText("tbody td:first-child"), "[") == 1 })
	b.runSteps(chromedp.Click("tbody a"))
	b.expectPage("committed-session", ".ap-term", "ls -l /tmp")
	expectSubstrings(t, b.readText(".markers button"), "vote", "handoff committed")
	b.runSteps(chromedp.Click(`.markers button[data-kind="handoff committed"]`))
	testenv.WaitUntil(t, "the player has left the last frame", func() bool { return !strings.Contains(b.readText(".ap-term"), "ls -l /tmp") })
	// The echo of the trigger may follow the commit, so the command before it is expected.
	b.expectPage("handoff-marker", ".ap-term", "> /tmp/run")

	g := a.takeTarget(t, "ssh")
	runCommand := g.openTerminalSession()
	b.runSteps(chromedp.Navigate(baseURL + "?reload#/sessions/" + g.expectSession("cheap", "none").ID))
	b.runSteps(chromedp.Click("button.primary"))
	b.expectPage("escalated-session", ".facts .badge", "committed")
	runCommand("echo refreshed-$((6*7))")
	b.expectPage("live-session", ".timeline", "refreshed-42")
}
