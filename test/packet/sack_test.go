package packet_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/protocol/modbus"
)

// loggedSegment is a record.Segment. start is its offset in the client's stream.
type loggedSegment struct {
	start       int
	data        []byte
	durableTime time.Time
}

// isDurable reports whether the client's bytes from start to end were on two machines at ackTime.
func (l *sessionLog) isDurable(start, end int, ackTime time.Time) bool {
	for _, prefix := range l.prefixes {
		if !ackTime.Before(prefix.time) {
			start = max(start, prefix.size)
		}
	}
	for _, segment := range l.segments {
		if segment.start <= start && !ackTime.Before(segment.durableTime) {
			start = max(start, segment.start+len(segment.data))
		}
	}
	return start >= end
}

// checkSACKBlocks returns their number.
func checkSACKBlocks(t testing.TB, packets trace, c *client, log *sessionLog) (blockCount int) {
	t.Helper()
	slices.SortFunc(log.segments, func(a, b loggedSegment) int { return a.start - b.start })
	for _, segment := range log.segments {
		if !bytes.HasPrefix(c.sent.Bytes()[segment.start:], segment.data) {
			t.Fatalf("the segment record at offset %d differs from the client's bytes", segment.start)
		}
	}
	var firstSequence uint32
	for _, segment := range packets.readSegments(t) {
		if uint16(segment.DstPort) != c.getSource().Port() {
			continue
		}
		if segment.SYN {
			firstSequence = segment.Ack
		}
		for _, option := range segment.Options {
			if option.OptionType != layers.TCPOptionKindSACK {
				continue
			}
			for block := range slices.Chunk(option.OptionData, 8) {
				start, end := int(binary.BigEndian.Uint32(block)-firstSequence), int(binary.BigEndian.Uint32(block[4:])-firstSequence)
				if blockCount++; !log.isDurable(start, min(end, c.sent.Len()), segment.time) { // without the FIN
					t.Fatalf("the SACK block from offset %d to %d precedes the second sync of its bytes", start, end)
				}
			}
		}
	}
	return blockCount
}

func (c *client) sendSegments(t testing.TB, texts ...string) {
	for _, text := range texts {
		testenv.RequireNoError(t, c.sendText(text))
		testenv.WaitUntil(t, "the segment is sent", func() bool { return c.getTCPInfo(t).Notsent_bytes == 0 })
	}
}

// sendOutOfOrder loses the segments of lostText, which must have over 600 bytes, until
// laterText has a SACK. It calls afterSending when the latter is on its way.
func sendOutOfOrder(t testing.TB, running *labtest.Lab, c *client, lostText, laterText string, afterSending func()) {
	defer dropPackets(t, running, "meta length > 600")()
	c.sendSegments(t, lostText, laterText)
	afterSending()
	testenv.WaitUntil(t, "the client has a SACK", func() bool { return c.getTCPInfo(t).Sacked > 0 })
}

func (c *client) runReorderedCommands(t testing.TB, running *labtest.Lab) {
	sendOutOfOrder(t, running, c, "NOOP "+strings.Repeat("x", 600)+"\r\n", "NOOP later\r\n", func() {})
	c.readReply(t, 250)
	c.readReply(t, 250)
}

// checkLossBeforeAccept uses Modbus, whose client sends first. The resumed proxy
// finds the segment and the connection at once.
func checkLossBeforeAccept(t *testing.T, running *labtest.Lab) {
	const lostCount, replySize = 60, 11
	packets := startTrace(t, running)
	testenv.RequireNoError(t, running.Pause(proxyName))
	c := dialService(t, running, "modbus", false)
	request := string(modbus.NewRequest(1, 1, []byte{3, 0, 0, 0, 1}).Data)
	sendOutOfOrder(t, running, c, strings.Repeat(request, lostCount), request, func() { testenv.RequireNoError(t, running.Resume(proxyName)) })
	_, err := c.reader.Discard((lostCount + 1) * replySize)
	testenv.RequireNoError(t, err)
	c.conn.Close()
	packets.flushFile(t)
	if checkSACKBlocks(t, packets, c, waitForEvent(t, running, c, "close")) == 0 {
		t.Error("the trace has no SACK block")
	}
}

// checkLossWithoutTable pauses the proxy, which then neither logs input nor restores its table.
func checkLossWithoutTable(t *testing.T, running *labtest.Lab, useIPv6 bool) {
	checkGatedSession(t, running, useIPv6, func(c *client, t testing.TB) {
		testenv.RequireNoError(t, running.Pause(proxyName))
		if output, err := running.Command(proxyName, "nft", "delete table inet decoysplice_gate").CombinedOutput(); err != nil {
			t.Errorf("delete the table: %v\n%s", err, output)
		}
		stopDropping := dropPackets(t, running, "meta length > 600")
		c.sendSegments(t, "NOOP "+strings.Repeat("x", 600)+"\r\n", "NOOP later\r\n")
		initialCount := c.getTCPInfo(t).Total_retrans
		testenv.WaitUntil(t, "the client retransmits", func() bool { return c.getTCPInfo(t).Total_retrans > initialCount })
		if c.getTCPInfo(t).Sacked > 0 {
			t.Error("a paused proxy without its table has sent a SACK block")
		}
		stopDropping()
		testenv.RequireNoError(t, running.Resume(proxyName))
		c.readReply(t, 250)
		c.readReply(t, 250)
	})
}
