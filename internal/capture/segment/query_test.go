package segment

import (
	"bytes"
	"io"
	"testing"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/testenv"
)

func TestActivityScanReadsOnlyExtentsWithActivity(t *testing.T) {
	for _, command := range []string{"", "id"} {
		input := record.Record{Type: record.Input, Payload: protocol.AppendMessage(nil, protocol.Message{Command: command, Data: []byte("id")})}
		batch := record.Batch(record.Append(record.NewBatch(nil), input))
		batch.Seal(record.BatchID{})
		var index Index
		index.Add(batch, 0, 1)
		isRead, covered := false, record.BatchSet{}
		source := func(ID, func(*io.SectionReader) error) error { isRead = true; return nil }
		_, err := Scan(t.Context(), source, testID, &index, Query{Filter: record.Filter{Projection: record.ProjectActivity}},
			Visitor{VisitProgress: func(batches record.BatchSet) error { covered = batches; return nil }})
		if testenv.RequireNoError(t, err); isRead != (command != "") || isRead == covered.Contains(batch.ID()) {
			t.Errorf("command %q: isRead is %t, and %d batches are skipped", command, isRead, covered.Len())
		}
	}
}

func TestGroupsLongerThanAReadBufferStayIntact(t *testing.T) {
	const batchCount, groupSize = 40, 8
	var data []byte
	for number := range uint64(batchCount) {
		payload := bytes.Repeat([]byte{byte(number)}, readSize/4*int(1+number%5))
		if data = testID.AppendBatch(data, buildBatch(number, payload), time.Unix(0, 0)); number%groupSize == groupSize-1 {
			data = testID.AppendSync(data, time.Unix(1, 0))
		}
	}
	visitedCount := 0
	_, err := Scan(t.Context(), NewMemorySource(data), testID, nil, Query{}, Visitor{VisitEntry: func(entry Entry) error {
		visitedCount++
		_, err := record.ParseBatch(entry.Batch)
		return err
	}})
	if err != nil || visitedCount != batchCount {
		t.Errorf("visited %d batches, expected %d; error %v", visitedCount, batchCount, err)
	}
}
