package view

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"os"
	"time"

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
	// file is unlinked, and holds the payloads.
	file    *os.File
	size    int64
	entries map[spoolKey][]spooledEntry
	// incomplete is nil or wraps reader.ErrIncomplete.
	incomplete error
}

type spoolKey struct {
	id        record.SessionID
	bySubject bool
}

// spooledEntry has its payload in Spool.file.
type spooledEntry struct {
	reader.Entry
	offset int64
	size   int
}

// NewSpool copies the records of the sessions ids, which must not be empty, and the reports about them.
func NewSpool(ctx context.Context, log Log, ids []record.SessionID) (*Spool, error) {
	file, err := os.CreateTemp("", "decoysplice-spool-")
	if err != nil {
		return nil, err
	}
	s := &Spool{Log: log, file: file, entries: map[spoolKey][]spooledEntry{}}
	if err := cmp.Or(os.Remove(file.Name()), s.copyRecords(ctx, record.Filter{Sessions: ids}), s.copyRecords(ctx, newReportFilter(ids...))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *Spool) copyRecords(ctx context.Context, filter record.Filter) error {
	buffered := bufio.NewWriter(s.file)
	err := s.Log.Read(ctx, filter, func(entry reader.Entry) error {
		key, payload := spoolKey{id: entry.Session, bySubject: filter.BySubject}, entry.Payload
		if filter.BySubject {
			key.id, _ = entry.FindSubject()
		}
		entry.Payload, entry.Copies = nil, nil
		s.entries[key] = append(s.entries[key], spooledEntry{Entry: entry, offset: s.size, size: len(payload)})
		s.size += int64(len(payload))
		_, err := buffered.Write(payload)
		return err
	})
	if errors.Is(err, reader.ErrIncomplete) {
		s.incomplete, err = err, nil
	}
	return cmp.Or(err, buffered.Flush())
}

// Read takes only the filters that a Session of the spool uses.
func (s *Spool) Read(ctx context.Context, filter record.Filter, visit func(reader.Entry) error) error {
	for _, spooled := range s.entries[spoolKey{id: filter.Sessions[0], bySubject: filter.BySubject}] {
		spooled.Payload = make([]byte, spooled.size)
		if _, err := s.file.ReadAt(spooled.Payload, spooled.offset); err != nil {
			return err
		}
		if err := cmp.Or(visit(spooled.Entry), ctx.Err()); err != nil {
			return err
		}
	}
	return s.incomplete
}

// Close frees the copy.
func (s *Spool) Close() error { return s.file.Close() }
