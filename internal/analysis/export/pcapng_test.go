package export

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"decoysplice/internal/analysis/view"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func TestSessionsWithTheSamePortsHaveDistinctSequenceNumbers(t *testing.T) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
	w, sequences := cluster.NewWriter("proxy-1"), make(map[uint32]bool)
	for range 3 {
		var output bytes.Buffer
		id := record.NewSessionID()
		w.OpenStream(id).AppendEvent(event.Connect{Source: netip.MustParseAddrPort("198.51.100.7:4000"), Target: netip.MustParseAddrPort("203.0.113.1:25")})
		packets, err := NewPacketWriter(&output)
		testenv.RequireNoError(t, errors.Join(err, w.Flush(t.Context()), packets.WriteSession(t.Context(), view.Session{Log: cluster.NewReader(), ID: id}), packets.Flush()))
		file, err := pcapgo.NewNgReader(&output, pcapgo.DefaultNgReaderOptions)
		testenv.RequireNoError(t, err)
		first, err := gopacket.NewPacketSource(file, layers.LayerTypeIPv4).NextPacket()
		testenv.RequireNoError(t, err)
		sequences[first.TransportLayer().(*layers.TCP).Seq] = true
	}
	if len(sequences) != 3 {
		t.Errorf("the initial sequence numbers are %v, expected 3 distinct ones", sequences)
	}
}
