package integration

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

func TestOfflineReaderDatesEachCopy(t *testing.T) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}, MaintenanceInterval: noRepair, OnDisk: true})
	attacker := openSession(cluster.NewWriter("proxy"))
	durableTimes := make(map[uint64]time.Time)
	for _, size := range []int{keystrokeSize, chunkSize, keystrokeSize} {
		attacker.requireDurable(t, attacker.appendRecord(size))
		durableTimes[attacker.lastSequence] = time.Now()
	}
	log := reader.NewOffline(cluster.ListCaptures())
	attacker.requireTwoCopies(t, log)
	err := log.Read(t.Context(), record.Filter{}, func(entry reader.Entry) error {
		for _, stored := range entry.Copies {
			if stored.Estimated || stored.SyncTime.Before(entry.Time) || stored.SyncTime.After(durableTimes[entry.Sequence]) {
				t.Errorf("copy %+v is not dated between %s and %s", stored, entry.Time, durableTimes[entry.Sequence])
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestTailDeliversEachRecordOnceAcrossRestartsAndRepair(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b", "c")
	attacker := openSession(cluster.NewWriter("proxy"))
	errInterrupted := errors.New("interrupted")
	deliveryCounts := make(map[uint64]int)
	saved, _ := json.Marshal(reader.Cursor{})
	consumeRecords := func(recordLimit int, expected error) {
		t.Helper()
		var cursor reader.Cursor
		if err := json.Unmarshal(saved, &cursor); err != nil {
			t.Fatal(err)
		}
		err := cluster.NewReader().ReadTail(t.Context(), &cursor, record.Filter{}, func(records []record.Record) error {
			if len(deliveryCounts) >= recordLimit {
				return errInterrupted
			}
			for _, delivered := range records {
				deliveryCounts[delivered.Sequence]++
			}
			return nil
		})
		if !errors.Is(err, expected) {
			t.Fatalf("error is %v, expected %v", err, expected)
		}
		saved, _ = json.Marshal(cursor)
	}
	attacker.writeExchanges(t, 20)
	consumeRecords(15, errInterrupted)
	consumeRecords(1000, nil)

	cluster.Nodes[0].Stop()
	cluster.Nodes[0].Volume = capturetest.NewVolume()
	cluster.Nodes[0].Start()
	attacker.writeExchanges(t, 20)
	cluster.Nodes[0].WaitForCatchUp()
	consumeRecords(1000, nil)
	for sequence := uint64(1); sequence <= attacker.lastSequence; sequence++ {
		if deliveryCounts[sequence] != 1 {
			t.Errorf("record %d was delivered %d times", sequence, deliveryCounts[sequence])
		}
	}
}
