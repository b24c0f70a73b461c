package segment

import (
	"bytes"
	"testing"
	"time"

	"decoysplice/internal/capture/record"
)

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
