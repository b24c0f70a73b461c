package visits

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestOverlappingWritersMoveToOneSlot(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t) // for a second user id
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.drainFullMachine()
	scripts, terminals, diverging := v.withSource(1), v.withSource(2), v.withSource(3)

	first, second, reader := scripts.openClient(), scripts.openClient(), scripts.openClient()
	expectContains(t, reader.runLine("cat /tmp/f 2>&1"), "No such file")
	second.expectLine("name=second; mkdir /tmp/d; cd /tmp/d; echo 1 >> /tmp/f; wc -l < /tmp/f", "1")
	first.expectLine("name=first; echo 2 >> /tmp/f; wc -l < /tmp/f", "2")
	scripts.expectOnce("echo 3 >> /tmp/f", "")
	second.expectLine("echo 4 >> /tmp/f; wc -l < /tmp/f", "4")
	first.expectLine("wc -l < /tmp/f", "4")
	second.expectLine("echo 5 >> /tmp/f; wc -l < /tmp/f", "5")
	reader.expectLine("tail -1 /tmp/f", "5")

	left, right := terminals.openMultiplexer().openChannel(""), terminals.openMultiplexer().openChannel("")
	left.exchangeText("echo left >> /tmp/f\r", "~# ")
	right.exchangeText("echo right >> /tmp/f\r", "~# ")
	left.exchangeText("cat /tmp/f\r", "left\r\nright\r\n")

	escalating, irreproducible := diverging.openClient(), diverging.openMultiplexer().openChannel("")
	diverging.openMultiplexer().openChannel("").exchangeText("tty; echo 1 >> /tmp/f\r", "~# ")
	irreproducible.exchangeText("tty; echo 2 >> /tmp/f\r", "~# ")
	escalating.expectLine("echo 3 >> /tmp/f; wc -l < /tmp/f", "3")

	accounts := v.withSource(4)
	root := accounts.openClient()
	root.expectLine("echo 1 > /tmp/f; echo written", "written")
	admin := accounts.withLogin("admin", v.Password).openClient()
	admin.expectLine("date > /tmp/d; echo 1 > ~/f; cd /tmp; echo written", "written")
	date := root.runLine("cat /tmp/d")

	v.RunCLI(t, "drain", "full-1", "--undo")
	v.waitForFreeSlot()

	t.Log("each write is made once, and each connection keeps its shell")
	first.expectLine(trigger, triggerReply)
	second.expectLine("echo 6 >> /tmp/f; echo $name $PWD", "second /tmp/d")
	first.expectLine("echo $name $(cat /tmp/f)", "first 1 2 3 4 5 6")
	reader.expectLine("tail -1 /tmp/f", "6")

	right.exchangeText(trigger+"\r", triggerReply+"\r\n")
	left.exchangeText("echo last >> /tmp/f; cat /tmp/f\r", "left\r\nright\r\nlast\r\n")

	t.Log("another connection's account and time of writing are kept")
	root.expectLine(trigger, triggerReply)
	admin.expectLine("echo 2 >> ~/f; echo $(cat ~/f)", "1 2")
	admin.expectLine("cat d", date)

	t.Log("a connection that diverges prevents no handoff, and its writes are kept")
	escalating.expectLine(trigger, triggerReply)
	escalating.expectLine("echo $(cat /tmp/f)", "1 2 3")
}
