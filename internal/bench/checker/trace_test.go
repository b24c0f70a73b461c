package checker

import (
	"slices"
	"testing"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

func TestRecordOfEarlierConnectionOnSamePortsIsNotAttributed(t *testing.T) {
	later := &trace{Connection: &history.Connection{OpenTime: 5 * time.Minute}}
	index := traceIndex{later.Flow: {later}}
	if index.findTrace(later.Flow, later.OpenTime+time.Second) != later {
		t.Error("the connection's own record was not attributed to it")
	}
	if index.findTrace(later.Flow, time.Minute) != nil {
		t.Error("a record from four minutes earlier was attributed to the connection")
	}
}

func TestUnsampledConnectionOnSamePortsIsNotMerged(t *testing.T) {
	host := &HostEvidence{Sessions: []*history.Session{{Connections: []*history.Connection{{OpenTime: time.Second}}}}}
	for index, connectTime := range []time.Duration{time.Second, 6 * time.Second} {
		host.Legs = append(host.Legs, &history.Leg{ConnectTime: connectTime})
		host.Streams = append(host.Streams, &history.LogStream{
			SessionID: [16]byte{byte(index)}, Connect: &history.Connect{Time: connectTime}, ReplyEnds: []uint64{uint64(index)},
		})
	}
	host.Manifest.SampleShare = 1
	sessions, _ := joinEvidence(&Evidence{Workload: &workload.Workload{}, Hosts: []*HostEvidence{host}})
	joined := sessions[0].getMainTrace()
	if len(joined.legs) != 1 || joined.legs[0].Leg != host.Legs[0] || !slices.Equal(joined.log.replyEnds, []uint64{0}) {
		t.Errorf("the trace has %d legs and the streams %v, expected only the first of each", len(joined.legs), joined.log.replyEnds)
	}
}
