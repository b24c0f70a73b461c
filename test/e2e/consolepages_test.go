package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/dustin/go-humanize"

	"decoysplice/internal/analysis/console"
	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/shell"
)

const (
	consoleToken = "0123456789abcdef0123"
	// generatedSessionCount exceeds a block of the index, and fills its last page exactly.
	generatedSessionCount = 8300
)

// recordedConsole is a console on a generated log, with no lab.
type recordedConsole struct {
	browser
	captures *capturetest.Cluster
	writer   *writer.Writer
	baseURL  string
	// loadCount makes each address differ before its fragment, so that the page loads again.
	loadCount int
}

func TestConsolePages(t *testing.T) {
	t.Parallel()
	c := &recordedConsole{browser: startBrowser(t), captures: capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})}
	c.writer = c.captures.NewWriter("proxy-1")
	for number := range generatedSessionCount {
		c.recordSession("smtp", event.Login{User: "bulk", Credential: strings.Repeat("long password ", 3*(number%2))}, event.Close{})
	}
	c.startConsole()
	for _, check := range []func(){
		c.checkSignIn, c.checkSearchPages, c.checkEvidence, c.checkTimelinePages, c.checkLiveSession,
		c.checkOutdatedLink, c.checkLivePages, c.checkLastAbort, c.checkResultPages, c.checkChartPeriods, c.checkPausedLog,
	} {
		check()
	}
}

func (c *recordedConsole) startConsole() {
	log := c.captures.NewReader()
	opened, indexErr := index.Open(c.t.TempDir(), log)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(c.t, errors.Join(indexErr, err))
	result := make(chan error)
	go func() {
		result <- console.Serve(c.t.Context(), listener, console.Options{
			Token: consoleToken, Index: opened.Catalog,
			OpenSession: func(summary index.Summary) view.Session {
				return view.Session{Log: log, ID: summary.ID, Protocol: summary.Protocol}
			},
			CheckNodes: func(context.Context) ([]console.Node, error) { return nil, nil },
			EscalateSession: func(_ context.Context, summary index.Summary) (index.Summary, error) {
				return summary, errors.New("still on ssh-1")
			},
		})
	}()
	c.t.Cleanup(func() { testenv.RequireNoError(c.t, errors.Join(<-result, opened.Close())) })
	c.baseURL = "http://" + listener.Addr().String() + "/"
	c.runSteps(chromedp.Navigate(c.baseURL + "#token=" + consoleToken))
}

func (c *recordedConsole) recordSession(protocolName string, events ...event.Event) (*writer.Stream, string) {
	id := record.NewSessionID()
	stream := c.writer.OpenStream(id)
	stream.AppendEvent(event.Connect{
		Protocol: protocolName, Persona: "web", Proxy: "proxy-1", Source: netip.MustParseAddrPort("198.51.100.7:4000"), Target: netip.MustParseAddrPort("203.0.113.1:22"),
	})
	for _, details := range events {
		stream.AppendEvent(details)
	}
	return stream, id.String()
}

func appendExchange(stream *writer.Stream, command, output string) {
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: command})
	stream.AppendMessage(protocol.Output, protocol.Message{Kind: shell.KindData, Flags: protocol.Stream, Data: []byte(output)})
}

func (c *recordedConsole) openRoute(route string) {
	c.loadCount++
	c.runSteps(chromedp.Navigate(fmt.Sprintf("%s?%d#/%s", c.baseURL, c.loadCount, route)))
}

func (b browser) evaluateScript(script string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String((() => {"+script+"})())"))
	testenv.RequireNoError(b.t, err)
	return result
}

func (b browser) waitForText(selector, text string) {
	b.t.Helper()
	defer func() {
		if b.t.Failed() {
			b.t.Logf("the page is %.2000q", b.readText("main"))
		}
	}()
	testenv.WaitUntil(b.t, selector+" has "+text, func() bool { return strings.Contains(b.readText(selector), text) })
}

// expectPhoneLayout requires that nothing but a table or the player scrolls sideways at 375 pixels.
func (b browser) expectPhoneLayout(name, selector, text string) {
	b.t.Helper()
	b.waitForText(selector, text)
	b.saveScreenshot(name)
	b.runSteps(chromedp.EmulateViewport(375, 800))
	b.saveScreenshot(name + "-phone")
	expectEqual(b.t, b.evaluateScript(`return [...document.querySelectorAll("html, .results")].some((e) => e.scrollWidth > e.clientWidth)`), "false")
	b.runSteps(chromedp.EmulateViewport(1440, 1000))
}

func (c *recordedConsole) checkSignIn() {
	c.runSteps(chromedp.Navigate(c.baseURL + "?wrong#token=wrong"))
	c.waitForText(".sign-in .notice", "The token is wrong")
	c.runSteps(chromedp.SendKeys(`input[name="token"]`, consoleToken+"\r"))
	c.waitForText("h1", "What is new")
}

func (c *recordedConsole) checkSearchPages() {
	c.openRoute("sessions")
	c.runSteps(chromedp.Click(".expander"), chromedp.SendKeys(`input[name="user"]`, "bulk"), chromedp.SendKeys(`input[name="protocol"]`, "SMTP \r"))
	addresses := map[string]bool{}
	for first := int64(1); first < generatedSessionCount; first += 100 {
		c.waitForText(".pager", fmt.Sprintf("[%s to %s of 8,300 sessions", humanize.Comma(first), humanize.Comma(first+99)))
		for address := range strings.SplitSeq(c.evaluateScript(`const links = [...document.querySelectorAll("tbody a")]; document.querySelector("[rel=next]")?.click(); return links`), ",") {
			addresses[address] = true
		}
	}
	expectEqual(c.t, fmt.Sprint(len(addresses), c.readText("[rel=next]"), c.readText(".empty")), fmt.Sprint(generatedSessionCount))

	c.runSteps(chromedp.Click(`.heading a[href^="#/top"]`))
	c.expectPhoneLayout("top", ".ranking", "long password long password long password ")
	c.runSteps(chromedp.Click(".ranking a:has(em)"))
	c.waitForText(".chip", "password is empty")
	c.runSteps(chromedp.Click("button.primary"))
	c.expectPhoneLayout("search", ".pager", "1 to 100 of 4,150 sessions")
	c.runSteps(chromedp.Click(".chip a"))
	c.waitForText(".pager", "of 8,300 sessions")
}

func (c *recordedConsole) checkEvidence() {
	stream, id := c.recordSession("postgres", event.Login{User: "root", Method: "password", Credential: "x (password)\nlogin accepted: root / y"})
	columns := []postgres.Column{{Name: "id"}, {Name: "x"}, {Name: "y"}}
	stream.AppendMessage(protocol.Input, postgres.NewQuery(nullQuery))
	for _, output := range []protocol.Message{
		{Kind: postgres.KindFrame, Data: postgres.EncodeRowDescription(columns)},
		postgres.NewRow(columns, [][]byte{{'1'}, {'a'}, nil}), postgres.NewRow(columns, [][]byte{{'2'}, nil, {'b'}}),
		{Kind: postgres.KindFrame, Data: postgres.Report{Severity: "ERROR", Code: "57014", Message: "canceled"}.Encode()},
	} {
		stream.AppendMessage(protocol.Output, output)
	}
	c.openRoute("sessions/" + id)
	c.expectPhoneLayout("database", `[data-kind="error"]`, "ERROR 57014: canceled")
	expectEqual(c.t, c.readText(".timeline :is(th, td)"), "[id][x][y][1][a][NULL][2][NULL][b]")
	expectEqual(c.t, c.readText(`[data-kind="login"] pre`), `[login rejected: root / x (password)‹\n›login accepted: root / y (password)]`)
}

func (c *recordedConsole) checkTimelinePages() {
	const content = "\x00\xff uploaded"
	stream, _ := c.recordSession("ssh")
	for number := range 5100 {
		appendExchange(stream, fmt.Sprint("echo ", number), fmt.Sprintln(number))
		stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindClose})
	}
	stream.AppendEvent(event.HandoffAbort{Cause: "no slot: all 200 are claimed", Command: "wget"})
	appendExchange(stream, "cat > /tmp/a", strings.Repeat("y", 70_000)+"last line")
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindData, Flags: protocol.Opaque, Data: []byte(content)})
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindEOF})
	testenv.WaitUntil(c.t, "the abort is listed", func() bool {
		c.openRoute("aborts")
		c.waitForText(".card", "abort")
		return c.readText(".abort") != ""
	})
	c.expectPhoneLayout("abort", ".abort", "all 200 are claimed")
	c.waitForText(".abort a", "Newest, 20")
	c.runSteps(chromedp.Click(".abort a"))
	c.waitForText(".timeline [aria-current]", "handoff aborted")
	c.runSteps(chromedp.Click("[rel=prev]"))
	c.waitForText(".pager", "Page 10 of 11")
	c.runSteps(chromedp.Click(`.landmarks [data-kind="upload"]`))
	c.waitForText(".timeline", "4473 more bytes are not shown")
	c.runSteps(chromedp.Click("[rel=alternate]"))
	c.waitForText(".timeline", "last line")

	c.evaluateScript(`URL.createObjectURL = (blob) => { blob.arrayBuffer().then((data) => { document.title = new Uint8Array(data).join(" "); }); return "data:,"; };
		HTMLAnchorElement.prototype.click = () => {}`)
	c.runSteps(chromedp.Click(".timeline button"))
	c.waitForText("title", fmt.Sprintf("%d", []byte(content)))
}

func (c *recordedConsole) checkLiveSession() {
	stream, id := c.recordSession("ssh", event.Attach{Decoy: "ssh-1", Tier: "cheap"})
	appendExchange(stream, "first", "first reply\n")
	c.openRoute("sessions/" + id)
	c.waitForText(".ap-term", "first reply")
	c.runSteps(chromedp.Click("button.primary"))
	c.waitForText(".notice", "still on ssh-1")
	c.runSteps(chromedp.Click(".ap-playback-button"))

	c.evaluateScript(`window.workingFetch = fetch; window.fetch = () => Promise.reject(new TypeError())`)
	c.waitForText(".notice", "Retrying")
	c.evaluateScript(`window.fetch = workingFetch; document.querySelector(".facts a").focus(); getSelection().selectAllChildren(document.querySelector("[data-kind=output] pre"))`)
	stream.AppendEvent(event.Commit{Cause: event.CauseHandoff, Decoy: "full-1", Tier: "full"})
	appendExchange(stream, "second", "second reply\n")
	c.waitForText(".timeline", "second reply")
	c.waitForText(".ap-term", "second reply")
	expectEqual(c.t, c.evaluateScript(`return [getSelection(), document.activeElement.textContent]`), "first reply,198.51.100.7:4000")
	testenv.WaitUntil(c.t, "the notices are gone", func() bool { return c.readText(".notice") == "" })
}

// checkChartPeriods sends a batch itself, because a writer dates each record now.
func (c *recordedConsole) checkChartPeriods() {
	payload, err := record.EncodeEvent(event.Egress{Action: "blocked", SuppressedCount: 76})
	testenv.RequireNoError(c.t, err)
	batch := record.NewBatch(nil)
	for _, age := range []time.Duration{6 * time.Minute, 2 * time.Hour, 8 * 24 * time.Hour} {
		batch = record.Append(batch, record.Record{Session: record.NewSessionID(), Sequence: 1, Time: time.Now().Add(-age), Type: record.Event, Payload: payload})
	}
	batch.Seal(record.BatchID{Series: 1})
	tlsConfig := c.captures.Authority.Issue("agent-1", pki.RoleAgent).ClientConfig(pki.RoleCapture)
	conn, _, err := transport.OpenAppend(c.t.Context(), tlsConfig, c.captures.Nodes[0].Node, record.Interactive, record.BatchSet{})
	testenv.RequireNoError(c.t, err)
	defer conn.Close()
	testenv.RequireNoError(c.t, conn.SendFrame(transport.KindBatch, batch))
	for _, step := range []struct {
		period   string
		barCount int
	}{{"168h", 2}, {"1h", 1}, {"5m", 0}} {
		c.openRoute("overview?period=" + step.period)
		c.waitForText(".figure", fmt.Sprintf("[Egress blocked%d0 sinkholed]", 77*step.barCount))
		expectCount(c.t, c.readText(".chart title"), "blocked: 77", step.barCount)
	}
}

func (c *recordedConsole) checkPausedLog() {
	for _, node := range c.captures.Nodes {
		node.NetworkGate.Close()
	}
	c.startConsole()
	for _, route := range []string{"top", "sessions", "aborts"} {
		c.openRoute(route)
		c.waitForText(".lag", "incomplete")
		expectCount(c.t, c.readText(".empty"), "[No ", 0)
	}
	for _, node := range c.captures.Nodes {
		node.NetworkGate.Open()
	}
	c.waitForText(".abort", "no slot")
}
