package observer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
)

func TestEscapeInspectorReportsAllButReplies(t *testing.T) {
	testenv.RequireRoot(t)
	isolated, err := namespace.Create()
	if err != nil {
		t.Fatal(err)
	}
	defer isolated.Close()
	public := netip.MustParseAddr("127.0.0.1")
	replies := Replies{FirstPublic: public, LastPublic: public, Attackers: netip.MustParsePrefix("127.0.0.0/8")}
	var observer *Observer
	if err := namespace.Run(isolated, func() error {
		if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
			return err
		}
		if observer, err = Open(NewEscapeInspector(0, replies)); err != nil {
			return err
		}
		// The SYN is an escape, and the reset that answers it is a reply.
		if _, err := net.Dial("tcp4", "127.0.0.1:1"); !errors.Is(err, syscall.ECONNREFUSED) {
			return fmt.Errorf("expected a refused connection: %w", err)
		}
		conn, err := net.ListenPacket("udp4", "127.0.0.1:0")
		if err != nil {
			return err
		}
		defer conn.Close()
		if _, err := conn.WriteTo([]byte("probe"), conn.LocalAddr()); err != nil {
			return err
		}
		_, _, err = conn.ReadFrom(make([]byte, 8))
		return err
	}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	inspect := observer.inspector.inspect
	observer.inspector.inspect = func(packet gopacket.Packet) string {
		if packet.Layer(layers.LayerTypeUDP) != nil {
			cancel()
		}
		return inspect(packet)
	}
	findings, err := observer.Run(ctx)
	if err != nil || !slices.Equal(findings.Examples, []string{"TCP from 127.0.0.1 to 127.0.0.1", "UDP from 127.0.0.1 to 127.0.0.1"}) {
		t.Errorf("findings %+v, error %v", findings, err)
	}
}

func buildSegment(t *testing.T, isSYN bool, ttl uint8, timestamp uint32) gopacket.Packet {
	t.Helper()
	option := layers.TCPOption{OptionType: layers.TCPOptionKindTimestamps, OptionData: binary.BigEndian.AppendUint64(nil, uint64(timestamp)<<32)}
	options := []layers.TCPOption{option}
	if isSYN {
		options = append(options, layers.TCPOption{OptionType: layers.TCPOptionKindMSS, OptionData: []byte{5, 0xb4}})
	}
	return buildSegmentWithOptions(t, isSYN, ttl, options)
}

func buildSegmentWithOptions(t *testing.T, isSYN bool, ttl uint8, options []layers.TCPOption) gopacket.Packet {
	t.Helper()
	buffer := gopacket.NewSerializeBuffer()
	if err := gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true},
		&layers.IPv4{Version: 4, TTL: ttl, Protocol: layers.IPProtocolTCP, SrcIP: net.IP{127, 0, 0, 2}, DstIP: net.IP{127, 0, 0, 1}},
		&layers.TCP{SrcPort: 22, DstPort: 40000, SYN: isSYN, ACK: true, Options: options},
	); err != nil {
		t.Fatal(err)
	}
	return gopacket.NewPacket(buffer.Bytes(), layers.LayerTypeIPv4, gopacket.Default)
}

func TestHeaderTrackerReportsAnotherHostsSegment(t *testing.T) {
	const synTimestamp = 1<<32 - 1000
	for _, test := range []struct {
		ttl       uint8
		timestamp uint32
		expected  string
	}{
		{ttl: 64, timestamp: 599_000},
		{ttl: 63, timestamp: 599_000, expected: "TTL"},
		{ttl: 64, timestamp: 9_000_000, expected: "timestamp clock"},
	} {
		tracker, start := headerTracker{}, time.Now()
		tracker.inspectSegment(buildSegment(t, true, 64, synTimestamp), start)
		finding := tracker.inspectSegment(buildSegment(t, false, test.ttl, test.timestamp), start.Add(10*time.Minute))
		if (finding == "") != (test.expected == "") || !strings.Contains(finding, test.expected) {
			t.Errorf("%+v: finding is %q", test, finding)
		}
	}
}

func TestChallengeOfASwitchDoesNotReplaceTheHandshake(t *testing.T) {
	tracker, now := headerTracker{}, time.Now()
	tracker.inspectSegment(buildSegment(t, true, 64, 1000), now)
	tracker.inspectSegment(buildSegmentWithOptions(t, true, 64, nil), now)
	if finding := tracker.inspectSegment(buildSegment(t, false, 64, 1000), now); finding != "" {
		t.Errorf("a delayed segment of the connection has the finding %q", finding)
	}
	if finding := tracker.inspectSegment(buildSegmentWithOptions(t, false, 64, nil), now); !strings.Contains(finding, "timestamp option") {
		t.Errorf("a segment without the option has the finding %q", finding)
	}
}
