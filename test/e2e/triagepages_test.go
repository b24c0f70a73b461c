package e2e

import (
	"fmt"
	"net/url"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"

	"decoysplice/internal/base/testenv"
)

func (b browser) openAddress(address string) { b.runSteps(chromedp.Navigate(address)) }

// clickText clicks the first element of selector whose text has text.
func (b browser) clickText(selector, text string) {
	b.t.Helper()
	b.waitForText(selector, text)
	b.evaluateScript(fmt.Sprintf(`[...document.querySelectorAll(%q)].find((e) => e.textContent.includes(%q)).click()`, selector, text))
}

// readDownload clicks a button and returns the start of the file that the page would save.
func (b browser) readDownload(selector, text string) (content string) {
	b.t.Helper()
	b.evaluateScript(`window.saved = ""; URL.createObjectURL = (blob) => { blob.slice(0, 64).text().then((text) => window.saved = text); return "data:,"; };
		HTMLAnchorElement.prototype.click = function () { if (!this.download) HTMLElement.prototype.click.call(this); }`)
	b.clickText(selector, text)
	testenv.WaitUntil(b.t, "the download has arrived", func() bool {
		content = b.evaluateScript(`return window.saved`) + b.readText(".notice")
		return content != ""
	})
	return content
}

func (r *triage) checkTriagePages(t *testing.T) {
	const markup = "<img src=x onerror="
	baseURL, token := r.startConsole(t)
	b := startBrowser(t)
	b.openAddress(baseURL + "#token=" + token)
	b.expectPage("new", ".novelties", markup)
	b.waitForText(".service", "Attackers are being served")
	b.expectPhoneLayout("new", ".novelties .results", "typed")

	b.openAddress(baseURL + "#/campaigns?new=" + url.QueryEscape(r.newTime) + "&protocol=ssh")
	b.expectPage("new-campaigns", ".pager", "[1 campaign]")
	b.clickText(".campaign a", "Example")
	b.expectPage("novel-session", ".facts", "AS64501 Example")
	expectSubstrings(t, b.readText(".facts a"), r.novel.HASSH, "secrets", "http://files.example.test/next", "typed key by key", "[ZZ]")
	expectSubstrings(t, b.readDownload(fmt.Sprintf(`.timeline button[data-key^="%s"]`, r.writtenHash), "Download file"), "1\n2\n3\n")
	expectSubstrings(t, b.readDownload(".heading button", "Download the visit"), "PK")
	b.clickText(".facts a", "All its sessions")
	b.expectPage("visit", ".pager", "1 to 2 of 2 sessions")
	b.clickText(".heading a", "Payloads")
	b.expectPage("payloads", "tbody", markup)
	expectEqual(t, b.readDownload(`tr:has([title="/tmp/stage"]) button`, "Download"), novelScript)

	b.clickText("header a", "Campaigns")
	b.expectPage("campaigns", ".campaign .payload", markup)
	b.clickText("header a", "Top values")
	b.expectPage("top-values", ".charts", "AS64501")
	b.waitForText(".ranking", "t13i")
	b.evaluateScript(`document.querySelector('.exclusion[href*="asn%3DAS64500"]').click()`)
	b.clickText(".heading a[href*=exclude]", "These sessions")
	b.expectPage("exclusion", ".pager", "1 to 2 of 2 sessions")

	b.openAddress(baseURL + "?reload#/sessions")
	b.clickText("button", "More filters")
	b.runSteps(chromedp.SendKeys(`input[name="user-regex"]`, "<img.*>\r"))
	b.expectPage("hostile-user", ".pager", "1 to 1 of 1 session")
	b.clickText("tbody a", ":")
	b.expectPage("hostile-user-session", ".facts", markup)

	b.clickText("header a", "Backtest")
	b.waitForText("h1", "Backtest")
	b.evaluateScript(`document.querySelector("textarea").value = ` + strconv.Quote(changedRules+"    - {name: markup, pattern: '<img'}\n"))
	b.clickText("button", "Run the backtest")
	b.expectPage("backtest", ".examples", markup)
	expectEqual(t, b.evaluateScript(`return window.injected`), "undefined")
	b.evaluateScript(`document.querySelector("textarea").value = "version: 1\nescalate: {ssh: [{pattern: a, rate: often}]}"`)
	b.clickText("button", "Run the backtest")
	b.waitForText(".notice", "such as 10/h")
}
