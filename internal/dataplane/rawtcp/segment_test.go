package rawtcp

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
)

func buildExamples() map[gopacket.LayerType]Segment {
	ipv4 := Segment{
		Tuple:    Tuple{netip.MustParseAddrPort("100.64.0.1:25"), netip.MustParseAddrPort("198.18.0.1:40000")},
		Network:  Network{TrafficClass: 0x10, HopLimit: 64, ID: 7},
		Sequence: 1<<32 - 2, Ack: 2, Flags: ACK | FIN, Window: 3,
		HasTimestamp: true, Timestamp: 4, TimestampEcho: 5, Blocks: []Block{{6, 7}, {8, 9}}, Payload: []byte("odd"),
	}
	ipv6 := ipv4
	ipv6.Tuple = Tuple{netip.MustParseAddrPort("[2001:db8::1]:25"), netip.MustParseAddrPort("[2001:db8::2]:40000")}
	ipv6.ID, ipv6.FlowLabel = 0, 0xabcde
	return map[gopacket.LayerType]Segment{layers.LayerTypeIPv4: ipv4, layers.LayerTypeIPv6: ipv6}
}

func TestEncodeAgreesWithGopacket(t *testing.T) {
	for layerType, segment := range buildExamples() {
		encoded := segment.Encode(nil)
		packet := gopacket.NewPacket(encoded, layerType, gopacket.Default)
		header, rebuilt := packet.TransportLayer().(*layers.TCP), gopacket.NewSerializeBuffer()
		if err := header.SetNetworkLayerForChecksum(packet.NetworkLayer()); err != nil {
			t.Fatal(err)
		}
		err := gopacket.SerializePacket(rebuilt, gopacket.SerializeOptions{ComputeChecksums: true, FixLengths: true}, packet)
		if err != nil || !bytes.Equal(rebuilt.Bytes(), encoded) || header.Seq != segment.Sequence || header.Ack != segment.Ack {
			t.Errorf("encoded %x, expected %x (error: %v)", encoded, rebuilt.Bytes(), err)
		}
		if encoded[len(encoded)-1]++; HasValidChecksum(encoded) {
			t.Error("a corrupt packet has a valid checksum")
		}
	}
}

func TestParseAcceptsOnlyTruncatedPayloads(t *testing.T) {
	for _, segment := range buildExamples() {
		encoded := segment.Encode(nil)
		for size := range len(encoded) {
			parsed, err := Parse(encoded[:size])
			if hasHeaders := size >= len(encoded)-len(segment.Payload); hasHeaders != (err == nil) || hasHeaders && parsed.GetEnd() != segment.GetEnd() {
				t.Errorf("%d of %d bytes give %+v, %v", size, len(encoded), parsed, err)
			}
		}
		if parsed, err := Parse(encoded); err != nil || !reflect.DeepEqual(parsed, segment) {
			t.Errorf("parsed %+v, %v, expected %+v", parsed, err, segment)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, segment := range buildExamples() {
		f.Add(segment.Encode(nil))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		segment, err := Parse(packet[:min(len(packet), 1500)])
		if err != nil {
			return
		}
		normalized := segment.Encode(nil)
		if again, err := Parse(normalized); err != nil || !HasValidChecksum(normalized) || !bytes.Equal(again.Encode(nil), normalized) {
			t.Errorf("the normalized packet %x is not stable (error: %v)", normalized, err)
		}
	})
}
