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
	HasAcceptedLossAfter(recordTime time.Time) bool
}

// Spool is a Log with a local copy of some sessions, for many views of each. A read of
// the capture nodes takes about as long for hundreds of sessions as for one.
type Spool struct {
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

// NewSpool copies the records of the sessions ids, which must not be empty, and the reports about them.
func NewSpool(ctx context.Context, log Log, ids []record.SessionID) (*Spool, error) {
	s := &Spool{Log: log}
	reads, ctx := errgroup.WithContext(ctx)
	reads.Go(func() error { return s.own.copyRecords(ctx, log, record.Filter{Sessions: ids}) })
	reads.Go(func() error { return s.reports.copyRecords(ctx, log, newReportFilter(ids...)) })
	if err := reads.Wait(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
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
func (s *Spool) Read(ctx context.Context, filter record.Filter, visit func(reader.Entry) error) error {
	source := &s.own
	if filter.BySubject {
		source = &s.reports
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

// Close frees the copy.
func (s *Spool) Close() {
	s.own.file.Close()
	s.reports.file.Close()
}
