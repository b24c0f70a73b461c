package reader

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

const (
	defaultSortBufferSize = 64 << 20
	// itemOverhead approximates the memory of an item without its payload.
	itemOverhead = 128
	// A spilled item is: record length u32 | node index u32 | sync time i64 | estimated u8 | record.
	spillHeaderSize = 17
	spillBufferSize = 32 << 10
)

// item is one copy of a record.
type item struct {
	record.Record
	nodeIndex int
	syncTime  time.Time
	estimated bool
}

func compareItems(a, b item) int {
	if order := cmp.Or(a.Session.Compare(b.Session), cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(b.Epoch, a.Epoch)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.nodeIndex, b.nodeIndex), a.syncTime.Compare(b.syncTime))
}

// sorter is an external merge sort. Each time its buffer fills, it appends a
// sorted run to one unlinked temporary file.
type sorter struct {
	bufferSize, bufferedBytes int
	items                     []item
	file                      *os.File
	fileSize                  int64
	runs                      []*bufio.Reader
}

func (s *sorter) addEntry(nodeIndex int, entry segment.Entry) error {
	for stored := range entry.Batch.Records() {
		stored.Payload = bytes.Clone(stored.Payload)
		s.items = append(s.items, item{stored, nodeIndex, entry.SyncTime, entry.Estimated})
		s.bufferedBytes += itemOverhead + len(stored.Payload)
	}
	if s.bufferedBytes < s.bufferSize {
		return nil
	}
	if err := s.spillRun(); err != nil {
		return fmt.Errorf("spill sorted records: %w", err)
	}
	return nil
}

func (s *sorter) spillRun() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "decoysplice-sort-"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	slices.SortFunc(s.items, compareItems)
	start := s.fileSize
	output := bufio.NewWriterSize(s.file, spillBufferSize)
	var encoded []byte
	for _, spilled := range s.items {
		encoded = appendItem(encoded[:0], spilled)
		s.fileSize += int64(len(encoded))
		if _, err := output.Write(encoded); err != nil {
			return err
		}
	}
	s.runs = append(s.runs, bufio.NewReaderSize(io.NewSectionReader(s.file, start, s.fileSize-start), spillBufferSize))
	clear(s.items)
	s.items, s.bufferedBytes = s.items[:0], 0
	return output.Flush()
}

func (s *sorter) close() {
	if s.file != nil {
		_ = s.file.Close() // The file is unlinked, so nothing can be lost.
	}
}

// runHead is the smallest unread item of a run. readNext returns io.EOF at the run's end.
type runHead struct {
	item     item
	readNext func() (item, error)
}

// mergeRuns iterates over all items in order. It ends after an error.
func (s *sorter) mergeRuns() iter.Seq2[item, error] {
	slices.SortFunc(s.items, compareItems)
	unread := []*runHead{{readNext: s.popBufferedItem}}
	for _, run := range s.runs {
		unread = append(unread, &runHead{readNext: func() (item, error) { return readItem(run) }})
	}
	return func(yield func(item, error) bool) {
		var heads []*runHead // In descending order.
		for {
			for _, head := range unread {
				var err error
				if head.item, err = head.readNext(); err == nil {
					index, _ := slices.BinarySearchFunc(heads, head, func(a, b *runHead) int { return compareItems(b.item, a.item) })
					heads = slices.Insert(heads, index, head)
				} else if !errors.Is(err, io.EOF) {
					yield(item{}, fmt.Errorf("read sorted records: %w", err))
					return
				}
			}
			if len(heads) == 0 || !yield(heads[len(heads)-1].item, nil) {
				return
			}
			unread, heads = append(unread[:0], heads[len(heads)-1]), heads[:len(heads)-1]
		}
	}
}

func (s *sorter) popBufferedItem() (item, error) {
	if len(s.items) == 0 {
		return item{}, io.EOF
	}
	first := s.items[0]
	s.items = s.items[1:]
	return first, nil
}

func appendItem(buffer []byte, spilled item) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(record.HeaderSize+len(spilled.Payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(spilled.nodeIndex))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(spilled.syncTime.UnixNano()))
	var estimated byte
	if spilled.estimated {
		estimated = 1
	}
	return record.Append(append(buffer, estimated), spilled.Record)
}

func readItem(run io.Reader) (item, error) {
	var header [spillHeaderSize]byte
	if _, err := io.ReadFull(run, header[:]); err != nil {
		return item{}, err
	}
	encoded := make([]byte, binary.LittleEndian.Uint32(header[:]))
	if _, err := io.ReadFull(run, encoded); err != nil {
		return item{}, err
	}
	stored, _, err := record.Decode(encoded)
	return item{
		Record:    stored,
		nodeIndex: int(binary.LittleEndian.Uint32(header[4:])),
		syncTime:  time.Unix(0, int64(binary.LittleEndian.Uint64(header[8:]))),
		estimated: header[16] != 0,
	}, err
}
