package e2e

import (
	"fmt"

	"github.com/chromedp/chromedp"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/postgres"
)

// consolePageSize is the number of items on a page of a timeline.
const consolePageSize = 1000

func (c *recordedConsole) checkOutdatedLink() {
	c.runSteps(chromedp.Navigate(c.baseURL + "?outdated#token=outdated"))
	c.waitForText(".sign-in .notice", "The token is wrong")
	expectEqual(c.t, c.evaluateScript(`return localStorage.getItem("token")`), consoleToken)
}

func (c *recordedConsole) checkLivePages() {
	stream, id := c.recordSession("ssh", event.Login{User: "follower"})
	c.openRoute("sessions/" + id)
	c.waitForText(".facts", "follower (rejected)")
	for range consolePageSize {
		stream.AppendEvent(event.Refusal{Request: "x11-req"})
	}
	appendExchange(stream, "id", "on the next page\n")
	c.waitForText(".timeline", "on the next page")
	c.saveScreenshot("followed-session")
	c.runSteps(chromedp.Click("[rel=prev]"))
	c.waitForText(".pager", "Follow the live session")

	c.openRoute("sessions?user=follower")
	c.waitForText("tbody", "follower (rejected)")
	c.saveScreenshot("open-sessions")
	expectEqual(c.t, c.readText("tbody .badge"), "[open]")
	stream.AppendEvent(event.Close{})
	c.waitForText("tbody td:nth-child(2)", " s]")
}

func (c *recordedConsole) checkLastAbort() {
	const abortCount = 150 // This exceeds the links above a timeline.
	stream, id := c.recordSession("ssh")
	for number := range abortCount {
		stream.AppendEvent(event.HandoffAbort{Cause: fmt.Sprint("timeout: number ", number+1)})
	}
	c.waitForSession(id)
	c.openRoute("sessions/" + id + "?show=handoff_abort")
	c.waitForText(".timeline [aria-current]", fmt.Sprint("number ", abortCount))
}

func (c *recordedConsole) checkResultPages() {
	stream, id := c.recordSession("postgres")
	columns := []postgres.Column{{Name: "total"}}
	stream.AppendMessage(protocol.Input, postgres.NewQuery("SELECT total FROM orders"))
	stream.AppendMessage(protocol.Output, protocol.Message{Kind: postgres.KindFrame, Data: postgres.EncodeRowDescription(columns)})
	for number := range consolePageSize {
		stream.AppendMessage(protocol.Output, postgres.NewRow(columns, [][]byte{fmt.Append(nil, number)}))
	}
	c.waitForSession(id)
	c.openRoute("sessions/" + id + "?full=1&page=2")
	c.waitForText(".pager", "Page 2 of 2")
	c.saveScreenshot("result-page")
	expectEqual(c.t, c.readText(".timeline th"), "[total]")
}

// waitForSession returns when the console can read all that the session has logged.
func (c *recordedConsole) waitForSession(id string) {
	testenv.RequireNoError(c.t, c.writer.Flush(c.t.Context()))
	c.openRoute("sessions/" + id)
	c.waitForText("h1", id)
}
