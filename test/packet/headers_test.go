package packet_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

var (
	// constantFields are equal in all segments that a Linux server sends after its SYN.
	constantFields = []string{"tcp.stream", "ip.ttl", "ip.dsfield", "ip.flags", "ipv6.hlim", "ipv6.tclass", "tcp.flags.reset", "tcp.urgent_pointer"}
	varyingFields  = []string{
		"frame.time_relative", "ip.id", "ipv6.flow", "tcp.dstport", "tcp.len", "tcp.seq", "tcp.ack", "tcp.window_size",
		"tcp.options.timestamp.tsval", "tcp.options.timestamp.tsecr", "tcp.analysis.flags", "tcp.analysis.ack_lost_segment", "_ws.malformed",
	}
)

// dissection holds tshark's fields of one packet.
type dissection map[string]string

func (d dissection) getNumber(field string) int64 {
	number, _ := strconv.ParseInt(d[field], 0, 64)
	return number
}

func dissectConnection(t testing.TB, packets trace, c *client) (dissections []dissection) {
	fields := append(append([]string{}, constantFields...), varyingFields...)
	// The echo dissector accepts any payload. Without one for port 25, tshark selects one by the source port.
	arguments := []string{"-n", "-r", packets.path, "-d", "tcp.port==25,echo", "-Y", fmt.Sprint("tcp.port == ", c.getSource().Port()), "-T", "fields"}
	for _, field := range fields {
		arguments = append(arguments, "-e", field)
	}
	output, err := exec.Command(testenv.RequireProgram(t, "tshark"), arguments...).Output()
	testenv.RequireNoError(t, err)
	for line := range strings.Lines(string(output)) {
		packet := dissection{}
		for index, value := range strings.Split(strings.TrimSuffix(line, "\n"), "\t") {
			packet[fields[index]] = value
		}
		dissections = append(dissections, packet)
	}
	return dissections
}

// checkHeaders requires the invariants of a direct connection to Linux. Those
// that relate consecutive segments apply only without loss and to the first
// lockstepSize bytes, which span the splice: veth links reorder bursts.
func checkHeaders(t *testing.T, packets trace, c *client, lockstepSize int, isLossy bool) {
	var segments []dissection // of the server, from its first with a payload
	clientTimestamps, orderedCount := map[string]bool{}, 0
	for _, packet := range dissectConnection(t, packets, c) {
		switch {
		case packet.getNumber("tcp.dstport") != int64(c.getSource().Port()):
			clientTimestamps[packet["tcp.options.timestamp.tsval"]] = true
		case len(segments) > 0:
			anomalies := findAnomalies(segments[0], packet)
			anomalies["timestamp echo"] = !clientTimestamps[packet["tcp.options.timestamp.tsecr"]]
			requireNoAnomaly(t, anomalies, segments[len(segments)-1], packet)
			segments = insertInSendOrder(segments, packet)
		case packet.getNumber("tcp.len") > 0:
			segments = append(segments, packet)
		}
	}
	for index := 1; index < len(segments) && !isLossy; index++ {
		if previous, packet := segments[index-1], segments[index]; packet.getNumber("tcp.ack") <= int64(lockstepSize) {
			anomalies := map[string]bool{}
			addSequenceAnomalies(anomalies, previous, packet)
			anomalies["sequence analysis"] = anomalies["sequence analysis"] && !repeatsDelayedSegment(segments[:index], packet)
			requireNoAnomaly(t, anomalies, previous, packet)
			orderedCount++
		}
	}
	if len(segments) == 0 || !isLossy && orderedCount < 200 {
		t.Fatalf("tshark shows %d segments in lockstep, expected at least 200", orderedCount)
	}
}

// repeatsDelayedSegment reports whether packet is a copy of one of earlier that took 100 ms longer
// than the fastest. A spliced reply waits for the log while the agent's retransmission timer runs.
func repeatsDelayedSegment(earlier []dissection, packet dissection) bool {
	const minDelayMilliseconds = 100
	computeDelay := func(segment dissection) float64 {
		seconds, _ := strconv.ParseFloat(segment["frame.time_relative"], 64)
		return 1000*seconds - float64(int32(segment.getNumber("tcp.options.timestamp.tsval")-packet.getNumber("tcp.options.timestamp.tsval")))
	}
	index := slices.IndexFunc(earlier, func(original dissection) bool {
		return original["tcp.seq"] == packet["tcp.seq"] && original["tcp.len"] == packet["tcp.len"]
	})
	return index >= 0 && slices.ContainsFunc(earlier, func(other dissection) bool {
		return computeDelay(earlier[index])-computeDelay(other) >= minDelayMilliseconds
	})
}

func TestOnlyADelayedSegmentMayBeRetransmitted(t *testing.T) {
	buildSegment := func(sequence, size, timestamp, seconds string) dissection {
		return dissection{"tcp.seq": sequence, "tcp.len": size, "tcp.options.timestamp.tsval": timestamp, "frame.time_relative": seconds}
	}
	earlier := []dissection{buildSegment("1", "14", "4294967295", "0"), buildSegment("15", "14", "9", "0.25"), buildSegment("29", "14", "259", "0.3")}
	for repeated, expected := range map[[2]string]bool{{"15", "14"}: true, {"15", "13"}: false, {"1", "14"}: false, {"29", "14"}: false, {"44", "14"}: false} {
		if actual := repeatsDelayedSegment(earlier, buildSegment(repeated[0], repeated[1], "499", "0.5")); actual != expected {
			t.Errorf("repeatsDelayedSegment is %t for the sequence number and size %v, expected %t", actual, repeated, expected)
		}
	}
}

// insertInSendOrder appends packet, or inserts it by its IP ID if it has no payload. The timer
// of a delayed ACK can run on another CPU than the write of the reply, which then overtakes it.
// A larger ACK number was sent later, whatever its IP ID: that of a socket in TIME_WAIT is 0.
func insertInSendOrder(segments []dissection, packet dissection) []dissection {
	index := len(segments)
	for packet.getNumber("tcp.len") == 0 && index > 1 && packet.getNumber("tcp.ack") <= segments[index-1].getNumber("tcp.ack") &&
		int16(packet.getNumber("ip.id")-segments[index-1].getNumber("ip.id")) < 0 {
		index--
	}
	return slices.Insert(segments, index, packet)
}

func TestOnlyAnOvertakenAckMayHaveAnEarlierIPID(t *testing.T) {
	// Each segment is "IP ID:payload size".
	for arrivals, expected := range map[string]bool{
		"6:14 8:14 7:0":           false,
		"65534:14 0:14 65535:0":   false,
		"6:14 8:14 9:14 7:0":      false,
		"6:14 8:14 7:14":          true,
		"6:14 7:14 8:14 7:0":      true,
		"6:14 8:14 5:0":           true,
		"600:14 602:14 0:0 603:0": true,
	} {
		var segments []dissection
		for arrival := range strings.FieldsSeq(arrivals) {
			id, size, _ := strings.Cut(arrival, ":")
			segments = insertInSendOrder(segments, dissection{"ip.id": id, "tcp.len": size})
		}
		hasAnomaly, anomalies := false, map[string]bool{}
		for index, packet := range segments[1:] {
			addSequenceAnomalies(anomalies, segments[index], packet)
			hasAnomaly = hasAnomaly || anomalies["IP ID"]
		}
		if hasAnomaly != expected {
			t.Errorf("hasAnomaly is %t for %s, expected %t", hasAnomaly, arrivals, expected)
		}
	}
}

func TestAckOfAClosedSocketStaysLast(t *testing.T) {
	segments := []dissection{{"ip.id": "600", "tcp.ack": "1"}, {"ip.id": "601", "tcp.ack": "7"}}
	if segments = insertInSendOrder(segments, dissection{"ip.id": "0", "tcp.ack": "8"}); segments[2]["ip.id"] != "0" {
		t.Errorf("the order is %v, expected the IP ID 0 last", segments)
	}
}

func requireNoAnomaly(t *testing.T, anomalies map[string]bool, previous, packet dissection) {
	for name, isPresent := range anomalies {
		if isPresent {
			t.Fatalf("anomaly in %s:\nprevious %v\n current %v", name, previous, packet)
		}
	}
}

func findAnomalies(first, packet dissection) map[string]bool {
	const maxPayloadSize = 1448
	// The clocks of two sockets have unrelated offsets.
	elapsedTicks := uint32(packet.getNumber("tcp.options.timestamp.tsval") - first.getNumber("tcp.options.timestamp.tsval"))
	traceSeconds, _ := strconv.ParseFloat(packet["frame.time_relative"], 64)
	anomalies := map[string]bool{
		"timestamp clock": float64(elapsedTicks) > 1000*traceSeconds+1000,
		"segment size":    packet.getNumber("tcp.len") > maxPayloadSize,
		"dissection":      packet["_ws.malformed"]+packet["tcp.analysis.ack_lost_segment"] != "",
	}
	for _, field := range constantFields {
		anomalies[field] = packet[field] != first[field]
	}
	return anomalies
}

func addSequenceAnomalies(anomalies map[string]bool, previous, packet dissection) {
	computeStep := func(field string) int64 { return packet.getNumber(field) - previous.getNumber(field) }
	// The window probe of the splice takes one ID, and so does an omitted ACK.
	const maxIDStep = 3
	idStep := uint16(computeStep("ip.id"))
	anomalies["IP ID"] = packet["ip.id"] != "" && (idStep == 0 || idStep > maxIDStep)
	anomalies["flow label"] = packet["ipv6.flow"] != previous["ipv6.flow"]
	anomalies["timestamp order"] = int32(computeStep("tcp.options.timestamp.tsval")) < 0
	anomalies["ACK order"] = computeStep("tcp.ack") < 0
	anomalies["window edge"] = computeStep("tcp.ack")+computeStep("tcp.window_size") < 0
	// A loaded machine can make the client probe, which causes a duplicate ACK.
	anomalies["sequence analysis"] = packet["tcp.analysis.flags"] != "" && packet.getNumber("tcp.len") > 0
}
