package segment

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
)

type countingReader struct {
	io.ReaderAt
	byteCount int
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.byteCount += len(buffer)
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestScanOfAStripeReadsOnlyItsLargeBatches(t *testing.T) {
	var content []byte
	var expected []uint64
	for number := range uint64(4 * stripeLength) {
		size := 2 * minSkippedSize
		if number%50 == 49 {
			size = 10
		}
		batch := record.Batch(record.Append(record.NewBatch(nil), record.Record{Sequence: number, Type: record.Wire, Payload: make([]byte, size)}))
		batch.Seal(record.BatchID{Series: 1, Number: number})
		if content = testID.AppendBatch(content, batch, time.Unix(1, 0)); number%3 == 1 {
			content = testID.AppendSync(content, time.Unix(2, 0))
		}
		if number/stripeLength%2 == 1 {
			expected = append(expected, number)
		}
	}
	index, err := BuildIndex(NewMemorySource(content), testID, func(int) error { return nil })
	testenv.RequireNoError(t, err)
	file := &countingReader{ReaderAt: bytes.NewReader(content)}
	source := func(_ ID, read func(*io.SectionReader) error) error {
		return read(io.NewSectionReader(file, 0, int64(len(content))))
	}
	var actual []uint64
	scanStripe := func() bool {
		isIntact, err := Scan(t.Context(), source, testID, index, Query{ExcludeEven: index.CollectBatches()}, Visitor{VisitEntry: func(entry Entry) error {
			if actual = append(actual, entry.Batch.ID().Number); entry.Estimated {
				t.Errorf("batch %v has no sync time", entry.Batch.ID())
			}
			return nil
		}})
		testenv.RequireNoError(t, err)
		return isIntact
	}
	if !scanStripe() || !slices.Equal(actual, expected) || file.byteCount > len(content)*3/4 {
		t.Fatalf("reading %d of %d bytes gave the batches %v, expected %v", file.byteCount, len(content), actual, expected)
	}
	// Damage gives the first selected batch the number of a skipped one.
	content[bytes.Index(content, []byte{1, 0, 0, 0, 0, 0, 0, 0, stripeLength, 0, 0, 0, 0, 0, 0, 0})+8] = 0
	if scanStripe() {
		t.Fatal("the scan has not reported the damaged batch")
	}
}
