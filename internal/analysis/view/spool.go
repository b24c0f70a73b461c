package view

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// Log is the part of a reader.Reader that a Session uses.
type Log interface {
	Read(ctx context.Context, filter record.Filter, visit func(reader.Entry) error) error
	CheckLoss() error
	HasAcceptedLossAfter(recordTime time.Time) bool
}

// spoolSessionCount is the number of sessions that are read from the log together.
const spoolSessionCount = 256

// Batch passes sessions to Visit in the order of AddSession, each with a local copy of its
// records. A read of the capture nodes takes about as long for hundreds of sessions as for one.
type Batch struct {
	Visit func(Session) error
	// ReadsReports is true if Visit uses the decoys' reports.
	ReadsReports bool

	pending []Session
}

// AddSession takes sessions of one Log.
func (b *Batch) AddSession(ctx context.Context, session Session) error {
	if b.pending = append(b.pending, session); len(b.pending) < spoolSessionCount {
		return nil
	}
	return b.Flush(ctx)
}

// Flush visits the pending sessions.
func (b *Batch) Flush(ctx context.Context) error {
	sessions := b.pending
	if b.pending = nil; len(sessions) == 0 {
		return nil
	}
	var ids []record.SessionID
	for _, session := range sessions {
		ids = append(ids, session.ID)
	}
	s := &spool{Log: sessions[0].Log}
	defer func() { _, _ = s.own.file.Close(), s.reports.file.Close() }() // The files are unlinked.
	reads, readContext := errgroup.WithContext(ctx)
	reads.Go(func() error { return s.own.copyRecords(readContext, s.Log, record.Filter{Sessions: ids}) })
	if b.ReadsReports {
		reads.Go(func() error { return s.reports.copyRecords(readContext, s.Log, newReportFilter(ids...)) })
	}
	err := reads.Wait()
	for _, session := range sessions {
		if session.Log = s; err == nil {
			err = b.Visit(session)
		}
	}
	return err
}

// spool is a Log with a local copy of some sessions.
type spool struct {
	Log
	own, reports spoolFile
}

// spoolFile holds the result of one read.
type spoolFile struct {
	// file is unlinked, and holds a spoolHeader and the payload of each entry.
	file *os.File
	// extents has the parts of file with each session's entries.
	extents map[record.SessionID][]extent
	// incomplete is nil or wraps reader.ErrIncomplete.
	incomplete error
}

type extent struct{ offset, size int64 }

// spoolHeader has the other fields of a reader.Entry, without its copies.
type spoolHeader struct {
	Session                record.SessionID
	Sequence, MissingCount uint64
	UnixNanoseconds, Size  int64
	Epoch                  uint16
	Type                   record.Type
	IsEndUnknown           bool
}

func (f *spoolFile) copyRecords(ctx context.Context, log Log, filter record.Filter) (err error) {
	if f.file, err = os.CreateTemp("", "decoysplice-spool-"); err != nil {
		return err
	}
	if err := os.Remove(f.file.Name()); err != nil {
		return err
	}
	f.extents = map[record.SessionID][]extent{}
	buffered, offset := bufio.NewWriter(f.file), int64(0)
	err = log.Read(ctx, filter, func(entry reader.Entry) error {
		id := entry.Session
		if filter.BySubject {
			id, _ = entry.FindSubject()
		}
		header := spoolHeader{
			Session: entry.Session, Sequence: entry.Sequence, MissingCount: entry.MissingCount, UnixNanoseconds: entry.Time.UnixNano(),
			Size: int64(len(entry.Payload)), Epoch: entry.Epoch, Type: entry.Type, IsEndUnknown: entry.IsEndUnknown,
		}
		extents, size := f.extents[id], int64(binary.Size(header))+header.Size
		if len(extents) == 0 || extents[len(extents)-1].offset+extents[len(extents)-1].size < offset {
			extents = append(extents, extent{offset: offset})
		}
		extents[len(extents)-1].size += size
		f.extents[id], offset = extents, offset+size
		_ = binary.Write(buffered, binary.NativeEndian, header) // The next write returns its error.
		_, err := buffered.Write(entry.Payload)
		return err
	})
	if errors.Is(err, reader.ErrIncomplete) {
		f.incomplete, err = err, nil
	}
	return cmp.Or(err, buffered.Flush())
}

// Read takes only the filters that a Session of the spool uses.
func (s *spool) Read(ctx context.Context, filter record.Filter, visit func(reader.Entry) error) error {
	source := &s.own
	if filter.BySubject {
		source = &s.reports
	}
	if source.file == nil {
		return s.Log.Read(ctx, filter, visit)
	}
	buffered := bufio.NewReader(nil)
	for _, part := range source.extents[filter.Sessions[0]] {
		for buffered.Reset(io.NewSectionReader(source.file, part.offset, part.size)); ; {
			entry, err := readSpooledEntry(buffered)
			if errors.Is(err, io.EOF) {
				break
			}
			if err == nil {
				err = cmp.Or(visit(entry), ctx.Err())
			}
			if err != nil {
				return err
			}
		}
	}
	return source.incomplete
}

func readSpooledEntry(input io.Reader) (reader.Entry, error) {
	var header spoolHeader
	if err := binary.Read(input, binary.NativeEndian, &header); err != nil {
		return reader.Entry{}, err
	}
	entry := reader.Entry{MissingCount: header.MissingCount, IsEndUnknown: header.IsEndUnknown, Record: record.Record{
		Session: header.Session, Sequence: header.Sequence, Time: time.Unix(0, header.UnixNanoseconds), Epoch: header.Epoch, Type: header.Type, Payload: make([]byte, header.Size),
	}}
	_, err := io.ReadFull(input, entry.Payload)
	return entry, err
}
