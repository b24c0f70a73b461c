package view

import (
	"bufio"
	"cmp"
	"context"
	"errors"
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
	// file is unlinked, and holds the payloads.
	file    *os.File
	entries map[record.SessionID][]spooledEntry
	// incomplete is nil or wraps reader.ErrIncomplete.
	incomplete error
}

// spooledEntry has its payload in spoolFile.file.
type spooledEntry struct {
	reader.Entry
	offset int64
	size   int
}

func (f *spoolFile) copyRecords(ctx context.Context, log Log, filter record.Filter) (err error) {
	if f.file, err = os.CreateTemp("", "decoysplice-spool-"); err != nil {
		return err
	}
	if err := os.Remove(f.file.Name()); err != nil {
		return err
	}
	f.entries = map[record.SessionID][]spooledEntry{}
	buffered, offset := bufio.NewWriter(f.file), int64(0)
	err = log.Read(ctx, filter, func(entry reader.Entry) error {
		id, payload := entry.Session, entry.Payload
		if filter.BySubject {
			id, _ = entry.FindSubject()
		}
		entry.Payload, entry.Copies = nil, nil
		f.entries[id] = append(f.entries[id], spooledEntry{Entry: entry, offset: offset, size: len(payload)})
		offset += int64(len(payload))
		_, err := buffered.Write(payload)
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
	for _, spooled := range source.entries[filter.Sessions[0]] {
		spooled.Payload = make([]byte, spooled.size)
		if _, err := source.file.ReadAt(spooled.Payload, spooled.offset); err != nil {
			return err
		}
		if err := cmp.Or(visit(spooled.Entry), ctx.Err()); err != nil {
			return err
		}
	}
	return source.incomplete
}
