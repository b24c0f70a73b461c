package packet_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab/labtest"
)

func TestSegmentsContinueAcrossADrainAndAKill(t *testing.T) {
	t.Parallel()
	for _, mode := range gateModes {
		for _, version := range []int{4, 6} {
			t.Run(fmt.Sprint(mode, "/IPv", version), func(t *testing.T) {
				t.Parallel()
				checkMovedSession(t, startProxies(t, 2, config.Sessions{AckGate: mode}), version == 6)
			})
		}
	}
}

func checkMovedSession(t *testing.T, running *labtest.Lab, useIPv6 bool) {
	packets := startTrace(t, running)
	running.RunCLI(t, "drain", "proxy-2", "--wait")
	c := dialService(t, running, "smtp", useIPv6)
	running.RunCLI(t, "drain", "proxy-2", "--undo")
	c.runEcho(t)
	running.RunCLI(t, "drain", "proxy-1", "--wait")
	running.RunCLI(t, "drain", "proxy-1", "--undo")
	c.runEcho(t)
	testenv.WaitUntil(t, "the session has a checkpoint", func() bool {
		count, err := monitor.SumGauge(running.RunCLI(t, "metrics", "proxy-2"), "sessions_checkpointed")
		return err == nil && count == 1
	})
	testenv.RequireNoError(t, running.Kill("proxy-2"))
	sizeAtKill := c.sent.Len()
	c.runEcho(t)
	lockstepSize := c.sent.Len()
	c.runDuplex(t)
	c.endSession(t)
	packets.flushFile(t)

	log := waitForEvent(t, running, c, "close")
	requireNoEarlyAck(t, packets, c, log)
	requireCompleteLog(t, c, log)
	requireOneContentPerSequenceNumber(t, packets, c)
	checkMovedHeaders(t, packets, c, sizeAtKill, lockstepSize)
}

// checkMovedHeaders allows a new IP ID and flow label only in the window probe
// with which each of the two successors starts, and which echoes no timestamp. If retransmitted
// input reaches the second successor's socket before its probe, it starts with the ACK of that.
func checkMovedHeaders(t *testing.T, packets trace, c *client, sizeAtKill, lockstepSize int) {
	sent := slices.DeleteFunc(dissectConnection(t, packets, c), func(packet dissection) bool {
		return packet.getNumber("tcp.dstport") != int64(c.getSource().Port()) || packet.getNumber("tcp.ack") <= 1 || packet.getNumber("tcp.ack") > int64(lockstepSize)
	})
	probeCount := 0
	for index, packet := range sent[1:] {
		anomalies := findAnomalies(sent[0], packet)
		addSequenceAnomalies(anomalies, sent[index], packet)
		isPastKill := func(segment dissection) bool { return segment.getNumber("tcp.ack") > int64(sizeAtKill)+1 } // with the SYN
		if packet.getNumber("tcp.options.timestamp.tsecr") == 0 || probeCount == 1 && isPastKill(packet) && !isPastKill(sent[index]) {
			anomalies["IP ID"], anomalies["flow label"] = false, false
			probeCount++
		}
		requireNoAnomaly(t, anomalies, sent[index], packet)
	}
	if probeCount != 2 {
		t.Fatalf("%d segments are the first of a successor, expected 2", probeCount)
	}
}

// requireOneContentPerSequenceNumber compares the captured part of each segment with what c has read.
func requireOneContentPerSequenceNumber(t *testing.T, packets trace, c *client) {
	var firstSequence uint32
	for _, segment := range packets.readSegments(t) {
		switch offset := min(int(segment.Seq-firstSequence), c.received.Len()); {
		case uint16(segment.DstPort) != c.getSource().Port():
		case segment.SYN:
			firstSequence = segment.Seq + 1
		case !bytes.HasPrefix(c.received.Bytes()[offset:], segment.Payload):
			t.Fatalf("the segment at offset %d has the content %q, which the client did not read", offset, segment.Payload)
		}
	}
}
