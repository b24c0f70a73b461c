package packet_test

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

var (
	// constantFields are equal in all segments that a Linux server sends after its SYN.
	constantFields = []string{"tcp.stream", "ip.ttl", "ip.dsfield", "ip.flags", "ipv6.hlim", "ipv6.tclass", "tcp.flags.reset", "tcp.urgent_pointer"}
	varyingFields  = []string{
		"frame.time_relative", "ip.id", "ipv6.flow", "tcp.dstport", "tcp.len", "tcp.ack", "tcp.window_size",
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
	var first, previous dissection
	clientTimestamps, orderedCount := map[string]bool{}, 0
	for _, packet := range dissectConnection(t, packets, c) {
		if packet.getNumber("tcp.dstport") != int64(c.getSource().Port()) {
			clientTimestamps[packet["tcp.options.timestamp.tsval"]] = true
			continue
		}
		if first == nil && packet.getNumber("tcp.len") > 0 {
			first, previous = packet, packet
			continue
		} else if first == nil {
			continue
		}
		anomalies := findAnomalies(first, packet)
		anomalies["timestamp echo"] = !clientTimestamps[packet["tcp.options.timestamp.tsecr"]]
		if !isLossy && packet.getNumber("tcp.ack") <= int64(lockstepSize) {
			addSequenceAnomalies(anomalies, previous, packet)
			orderedCount++
		}
		requireNoAnomaly(t, anomalies, previous, packet)
		previous = packet
	}
	if first == nil || !isLossy && orderedCount < 200 {
		t.Fatalf("tshark shows %d segments in lockstep, expected at least 200", orderedCount)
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
