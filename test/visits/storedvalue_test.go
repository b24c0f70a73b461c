package visits

import (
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
