package visits

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestValuesThatWereStoredWithoutASlotKeepTheirBytes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	departed, uploader := v.withSource(1), v.withSource(2)
	const store, read = "date > /tmp/f; date +%s >> /tmp/f; (echo $RANDOM > /tmp/r); cp /tmp/f /tmp/g", "cat /tmp/f /tmp/g /tmp/r"
	v.drainFullMachine()
	connection := v.openMultiplexer()
	handedOff, copied := connection.runCommand(store+"; "+read), departed.runOnce(store+"; "+read)
	expectEqual(t, connection.runCommand(read), handedOff)
	script := v.withSource(3).openClient()
	script.expectLine(store+"; echo stored", "stored")
	firstLine := script.runLine("head -1 /tmp/g")
	script.logOut()
	expectContains(t, handedOff+copied+firstLine, "UTC")
	upload := uploader.openMultiplexer()
	upload.runCommand("echo $$ > /tmp/pid")
	scp := upload.openChannel("scp -t /tmp")
	for _, part := range []string{"", "C0644 5 upload\n", "data\n\x00"} {
		scp.exchangeText(part, "\x00")
	}
	scp.exchangeText("E\n", "\x00")
	upload.socket.Close()
	endTime := time.Now().Unix()
	testenv.WaitUntil(t, "the clock has advanced", func() bool { return time.Now().Unix() > endTime })
	c.RunCLI(t, "drain", "full-1", "--undo")

	departed.expectOnce(read, copied)
	script.expectOnce("head -1 /tmp/g", firstLine)
	uploader.expectOnce("cat /tmp/upload", "data")
	expectEqual(t, connection.runCommand(trigger), triggerReply)
	expectEqual(t, connection.runCommand(read), handedOff)
	v.expectOnce(read, handedOff)
}

func TestDerivedValuesThatWereShownWithoutASlotKeepTheVisit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.drainFullMachine()
	values := []string{
		"date +%s | sha256sum", "date | md5sum | cut -c1-8", "date +%s | base64", "date +%s | base64 | base64 -d",
		"date +%s | cut -c7-", "echo $(( $(date +%s) * 3 ))",
	}
	var shown []string
	for index, value := range values {
		output := v.withSource(index).runOnce(value + " > /tmp/f; echo content > /tmp/g; cat /tmp/f /tmp/g; " + value)
		expectContains(t, output, "content")
		shown = append(shown, output)
	}
	endTime := time.Now().Unix()
	testenv.WaitUntil(t, "the clock has advanced", func() bool { return time.Now().Unix() > endTime })
	c.RunCLI(t, "drain", "full-1", "--undo")
	for index, value := range values {
		if stored := v.withSource(index).runOnce("cat /tmp/f /tmp/g"); !strings.Contains(shown[index], stored) || !strings.HasSuffix(stored, "\ncontent") {
			t.Errorf("%s: the files hold %q, expected those in %q", value, stored, shown[index])
		}
	}
}

func TestStoredTimeSurvivesAHandoffToARealServer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{Real: true, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	expectContains(t, v.withSource(1).runOnce("date > /tmp/f; cat /tmp/f"), "UTC")
	v.drainFullMachine()
	connection := v.openMultiplexer()
	connection.runCommand("echo content > /tmp/f")
	connection.runCommand("date >> /tmp/f")
	expected := connection.runCommand("cat /tmp/f")
	expectContains(t, expected, "UTC")
	endTime := time.Now().Unix()
	testenv.WaitUntil(t, "the clock has advanced", func() bool { return time.Now().Unix() > endTime })
	c.RunCLI(t, "drain", "full-1", "--undo")
	sourceIndex := 200
	testenv.WaitUntil(t, "a slot is available", func() bool {
		sourceIndex++
		return v.withSource(sourceIndex).runOnce(trigger) == triggerReply
	})
	expectEqual(t, connection.runCommand(trigger+"; cat /tmp/f"), triggerReply+"\n"+expected)
	v.expectOnce("cat /tmp/f", expected)
}

func TestBranchOnTheTimeWithoutASlotKeepsTheWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.drainFullMachine()
	connection := v.openMultiplexer()
	shown := connection.runCommand("echo content > /tmp/f; case $(date +%s) in *[02468]) echo even > /tmp/even;; *) echo odd > /tmp/odd;; esac; cat /tmp/[eo]*")
	refused := connection.runCommand("for i in 1 2; do echo $i >> /tmp/f; echo shown; sleep 0.01; perl -e 1; done")
	expectContains(t, refused, "fork: Resource temporarily unavailable")
	connection.client.Close()
	c.RunCLI(t, "drain", "full-1", "--undo")
	sourceIndex := 1000
	testenv.WaitUntil(t, "a slot is available", func() bool {
		sourceIndex++
		return v.withSource(sourceIndex).runOnce(trigger) == triggerReply
	})
	returning := v.openMultiplexer()
	expectEqual(t, returning.runCommand(trigger), triggerReply)
	expectEqual(t, returning.runCommand("cat /tmp/f /tmp/[eo]*"), "content\n1\n"+shown)
}
