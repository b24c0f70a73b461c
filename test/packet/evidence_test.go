package packet_test

import (
	"bufio"
	"bytes"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/protocol/event"
)

// trace is a packet capture on the attacker's interface.
type trace struct {
	running *labtest.Lab
	path    string
}

func startTrace(t testing.TB, running *labtest.Lab) trace {
	testenv.RequireProgram(t, "tcpdump")
	file, err := os.Create(filepath.Join(t.TempDir(), "attacker.pcap"))
	testenv.RequireNoError(t, err)
	defer file.Close()
	command := running.Command(lab.AttackerNamespace, "tcpdump", "-i", "eth0", "-s", "160", "-B", "32768", "--immediate-mode", "--time-stamp-precision=nano", "-U", "-w", "-", "tcp")
	command.Stdout = file
	messages, err := command.StderrPipe()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	for lines := bufio.NewScanner(messages); !strings.Contains(lines.Text(), "listening on"); {
		if previous := lines.Text(); !lines.Scan() {
			t.Fatalf("tcpdump failed: %s", previous)
		}
	}
	return trace{running: running, path: file.Name()}
}

// flushFile returns when the file has all earlier packets. The reset from a
// closed port marks their end.
func (r trace) flushFile(t testing.TB) {
	const closedPort = 1
	if _, err := r.running.Dial(netip.AddrPortFrom(r.running.FindService(t, "smtp").Address, closedPort)); err == nil || os.IsTimeout(err) {
		t.Fatalf("connecting to a closed port gives %v, expected a refusal", err)
	}
	testenv.WaitUntil(t, "the trace has the closed port's reset", func() bool {
		return slices.ContainsFunc(r.readSegments(t), func(segment tracedSegment) bool { return segment.SrcPort == closedPort })
	})
}

type tracedSegment struct {
	*layers.TCP
	time time.Time
}

func (r trace) readSegments(t testing.TB) (segments []tracedSegment) {
	content, err := os.ReadFile(r.path)
	testenv.RequireNoError(t, err)
	packets, err := pcapgo.NewReader(bytes.NewReader(content))
	for err == nil { // The file may end within a packet.
		var data []byte
		var info gopacket.CaptureInfo
		if data, info, err = packets.ReadPacketData(); err != nil {
			break
		}
		if header, ok := gopacket.NewPacket(data, layers.LayerTypeEthernet, gopacket.NoCopy).TransportLayer().(*layers.TCP); ok {
			segments = append(segments, tracedSegment{TCP: header, time: info.Timestamp})
		}
	}
	return segments
}

// sessionLog is what the capture nodes' directories hold of one session.
type sessionLog struct {
	id                  record.SessionID
	wire, input, output bytes.Buffer
	events              []event.Event
	// prefixes lists the durable prefixes of wire, shortest first.
	prefixes []durablePrefix
	segments []loggedSegment
}

type durablePrefix struct {
	size int
	time time.Time
}

func readSessionLog(t testing.TB, running *labtest.Lab, source netip.AddrPort) *sessionLog {
	deployment, err := running.LoadDeployment()
	testenv.RequireNoError(t, err)
	log, isPrefix := &sessionLog{prefixes: []durablePrefix{{}}}, true
	testenv.RequireNoError(t, reader.NewOffline(deployment.Captures).Read(t.Context(), record.Filter{}, func(entry reader.Entry) error {
		var details event.Event
		if entry.Type == record.Event {
			details, err = entry.DecodeEvent()
			testenv.RequireNoError(t, err)
		}
		if connect, ok := details.(event.Connect); ok && connect.Source == source {
			log.id = entry.Session
		}
		if entry.Session != log.id {
			return nil
		}
		if isPrefix = isPrefix && entry.MissingCount == 0 && len(entry.Copies) >= 2; isPrefix {
			log.addEntry(t, entry, details)
		}
		return nil
	}))
	return log
}

func (l *sessionLog) addEntry(t testing.TB, entry reader.Entry, details event.Event) {
	switch entry.Type {
	case record.Event:
		l.events = append(l.events, details)
	case record.Wire:
		l.wire.Write(entry.Payload)
		times := []time.Time{l.prefixes[len(l.prefixes)-1].time, entry.Copies[0].SyncTime, entry.Copies[1].SyncTime}
		l.prefixes = append(l.prefixes, durablePrefix{size: l.wire.Len(), time: slices.MaxFunc(times, time.Time.Compare)})
	case record.Segment:
		offset, data, err := entry.DecodeSegment()
		testenv.RequireNoError(t, err)
		durableTime := slices.MaxFunc([]time.Time{entry.Copies[0].SyncTime, entry.Copies[1].SyncTime}, time.Time.Compare)
		l.segments = append(l.segments, loggedSegment{start: l.wire.Len() + int(offset), data: bytes.Clone(data), durableTime: durableTime})
	default:
		message, err := entry.DecodeMessage()
		testenv.RequireNoError(t, err)
		_, _ = map[record.Type]io.Writer{record.Input: &l.input, record.Output: &l.output}[entry.Type].Write(message.Data)
	}
}

// waitForEvent returns the log of the client's session once it has the event.
func waitForEvent(t testing.TB, running *labtest.Lab, c *client, name string) (log *sessionLog) {
	t.Helper()
	testenv.WaitUntil(t, "the session has the event "+name, func() bool {
		log = readSessionLog(t, running, c.getSource())
		return log.hasEvent(name)
	})
	return log
}

func (l *sessionLog) hasEvent(name string) bool {
	return slices.ContainsFunc(l.events, func(details event.Event) bool { return details.EventName() == name })
}

// countEarlyAcks counts the ACKs that reached the client before the second sync
// of a byte that they cover, and all ACKs.
func countEarlyAcks(t testing.TB, packets trace, c *client, log *sessionLog) (earlyCount, totalCount int) {
	var firstSequence uint32
	for _, segment := range packets.readSegments(t) {
		if uint16(segment.DstPort) != c.getSource().Port() || !segment.ACK {
			continue
		}
		if segment.SYN {
			firstSequence = segment.Ack
		}
		coveredSize := min(int(segment.Ack-firstSequence), c.sent.Len()) // without the FIN
		index, _ := slices.BinarySearchFunc(log.prefixes, coveredSize, func(prefix durablePrefix, size int) int { return prefix.size - size })
		if totalCount++; index == len(log.prefixes) || segment.time.Before(log.prefixes[index].time) {
			earlyCount++
		}
	}
	return earlyCount, totalCount
}

func requireNoEarlyAck(t testing.TB, packets trace, c *client, log *sessionLog) {
	t.Helper()
	earlyCount, totalCount := countEarlyAcks(t, packets, c, log)
	t.Logf("%d of %d ACKs are early, and none of %d SACK blocks", earlyCount, totalCount, checkSACKBlocks(t, packets, c, log))
	if earlyCount > 0 || totalCount == 0 {
		t.Fail()
	}
}

// requireCompleteLog compares the log with both streams of an ended session.
func requireCompleteLog(t testing.TB, c *client, log *sessionLog) {
	t.Helper()
	for name, pair := range map[string][2]*bytes.Buffer{"wire": {&log.wire, &c.sent}, "input": {&log.input, &c.sent}, "output": {&log.output, &c.received}} {
		if !bytes.Equal(pair[0].Bytes(), pair[1].Bytes()) {
			t.Errorf("the %d bytes of %s records differ from the client's %d", pair[0].Len(), name, pair[1].Len())
		}
	}
}
