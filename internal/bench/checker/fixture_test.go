package checker

import (
	"hash/crc32"
	"net/netip"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

const fixtureWorkload = `
version: 1
duration_s: 10
timeout_ms: 1000
decoys: {cheap: {ssh: 3}}
rules: {giveaway: [emulated], vote_deadline_ms: 120}
scripts:
  probe:
    protocol: ssh
    steps:
      - {exec: 'sleep 9 & echo pid=$!'}
      - {exec: 'cat /proc/version', risky: true}
      - {exec: 'chmod +x a; pgrep sleep', escalate: true}
`

// Indexes of the fixture's commands.
const (
	pidIndex = iota
	voteIndex
	triggerIndex
)

// fixture is the evidence of one correct session on three hosts: voter b wins a
// vote against a giveaway from primary a, and then a full machine, on which the
// background process has another PID, answers the trigger.
type fixture struct {
	*Evidence
	generatorHost, decoyHost, captureHost *HostEvidence
	session                               *history.Session
	exchanges                             []history.Exchange
	legs                                  map[string]*history.Leg
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	w, err := workload.Parse("fixture", []byte(fixtureWorkload), workload.Overrides{Scale: 1})
	if err != nil {
		t.Fatal(err)
	}
	flow := history.Flow{Source: netip.MustParseAddrPort("127.0.0.1:40000"), Target: netip.MustParseAddrPort("127.0.0.2:22")}
	f := &fixture{generatorHost: &HostEvidence{}, decoyHost: &HostEvidence{}, captureHost: &HostEvidence{}, legs: map[string]*history.Leg{}}
	f.generatorHost.Manifest.SampleShare = 1
	f.generatorHost.Manifest.Nodes = []history.Node{
		{Name: "proxy-1", Role: workload.RoleProxy},
		{Name: "proxy-2", Role: workload.RoleProxy},
		{Name: "capture-2", Role: workload.RoleLog, Machine: "machine-2"},
		{Name: "full-host-1", Role: workload.RoleFull, Machine: "machine-3", Decoys: []string{"full"}},
	}
	f.Evidence = &Evidence{Workload: w, Hosts: []*HostEvidence{f.generatorHost, f.decoyHost, f.captureHost}}

	stream := history.LogStream{Connect: &history.Connect{Flow: flow, Proxy: "proxy-1"}, ReplyEnds: []uint64{3}}
	var sent []byte
	for index, output := range []string{"pid=4312\n", "Linux 6.1\n", "4312\n"} {
		command, sendTime, sequence := w.Scripts["probe"].FlatSteps[index].Exec, time.Duration(index+1)*time.Second, uint64(10*index+10)
		sent = append(sent, command...)
		f.exchanges = append(f.exchanges, history.Exchange{
			Kind: history.KindCommand, StepIndex: index, Command: command, Output: output, SendTime: sendTime,
			FirstByteLatency: 9 * time.Millisecond, Latency: 10 * time.Millisecond, WireSize: int64(len(sent)), WireChecksum: crc32.ChecksumIEEE(sent),
		})
		stream.Wire = append(stream.Wire, history.WireRecord{
			Sequence: sequence, Size: int64(len(command)), Checksum: crc32.ChecksumIEEE([]byte(command)), SyncTime: sendTime + time.Millisecond,
		})
		stream.ReplyEnds = append(stream.ReplyEnds, sequence+5)
	}
	stream.Owners = []history.OwnerRecord{
		{Sequence: 2, Decoy: "a", Tier: "cheap"},
		{Sequence: 22, Epoch: 1, Decoy: "b", Tier: "cheap", Cause: "vote", SyncTime: 2006 * time.Millisecond},
		{Sequence: 32, Epoch: 2, Decoy: "full", Tier: "full", Cause: "handoff", SyncTime: 3004 * time.Millisecond},
	}
	for _, machine := range []string{"machine-1", "machine-2"} {
		replica := stream
		replica.Machine, replica.Wire, replica.Owners = machine, slices.Clone(stream.Wire), slices.Clone(stream.Owners)
		f.captureHost.Streams = append(f.captureHost.Streams, &replica)
	}
	f.addLeg(flow, "a", "cheap", "pid=4312\n", "emulated Linux 6.1\n")
	f.addLeg(flow, "b", "cheap", "pid=4312\n", "Linux 6.1\n")
	f.addLeg(flow, "c", "cheap", "pid=4312\n", "emulated Linux 6.1\n")
	f.addLeg(flow, "full", "full", "pid=4377\n", "Linux 6.1\n", "4377\n")
	f.session = &history.Session{
		ID: "00000001", Script: "probe", Stream: workload.Escalating, Escalates: true, EscalateTime: 3 * time.Second,
		Connections: []*history.Connection{{Flow: flow, CloseTime: 4 * time.Second, RoundTrip: time.Millisecond, HostKey: "key-1", Exchanges: f.exchanges}},
	}
	f.generatorHost.Sessions = []*history.Session{f.session}
	return f
}

func (f *fixture) addLeg(flow history.Flow, decoy, tier string, outputs ...string) {
	added := &history.Leg{Flow: flow, Decoy: decoy, Tier: tier}
	for index, output := range outputs {
		added.Commands = append(added.Commands, history.Command{
			Text: f.exchanges[index].Command, Output: output, InputTime: f.exchanges[index].SendTime + time.Millisecond, ServiceTime: 3 * time.Millisecond,
		})
	}
	f.legs[decoy], f.decoyHost.Legs = added, append(f.decoyHost.Legs, added)
}

// addScan adds a session that only reads the host key of target.
func (f *fixture) addScan(target, hostKey string) {
	connection := &history.Connection{Flow: history.Flow{Target: netip.MustParseAddrPort(target)}, OpenTime: time.Second, HostKey: hostKey}
	f.generatorHost.Sessions = append(f.generatorHost.Sessions, &history.Session{Script: "probe", Connections: []*history.Connection{connection}})
}

func (f *fixture) editStreams(edit func(*history.LogStream)) {
	for _, stream := range f.captureHost.Streams {
		edit(stream)
	}
}

// endAfterVote makes the session leave after a vote that decoy answered.
func (f *fixture) endAfterVote(decoy string) {
	f.session.Escalates, f.session.Connections[0].Exchanges = false, f.exchanges[:triggerIndex]
	f.exchanges[voteIndex].Output = f.legs[decoy].Commands[voteIndex].Output
	f.editStreams(func(stream *history.LogStream) {
		stream.Owners[1].Decoy, stream.Owners = decoy, stream.Owners[:2]
		if decoy == "a" {
			stream.Owners = stream.Owners[:1]
		}
	})
}

func (f *fixture) skewCaptureClock(offset time.Duration) {
	f.editStreams(func(stream *history.LogStream) {
		for index := range stream.Wire {
			stream.Wire[index].SyncTime += offset
		}
		for index := range stream.Owners {
			stream.Owners[index].SyncTime += offset
		}
	})
}
