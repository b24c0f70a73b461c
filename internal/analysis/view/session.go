// Package view presents one session of the capture log to people: as a
// transcript, or as the frames of a terminal recording.
package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

// Session refers to one session of a log.
type Session struct {
	Log Log
	ID  record.SessionID
	// Protocol and DecoyProtocol are those of event.Connect.
	Protocol, DecoyProtocol string
	// IsAbridged shortens long data in the timeline, and a long recording. Each omission is marked.
	IsAbridged bool
	// LastSequence, unless zero, is that of a record which the log is known to have had.
	LastSequence uint64
	// IsHidden, unless nil, selects the decoys' reports that are omitted.
	IsHidden func(event.Event) bool
	// CorrectName, unless nil, replaces the guessed names of uploads.
	CorrectName func(upload.File) upload.File
}

// NameFile returns file with the best name that is known.
func (s Session) NameFile(file upload.File) upload.File {
	if s.CorrectName == nil {
		return file
	}
	return s.CorrectName(file)
}

// ErrNoRecord reports a session whose records have all expired or been lost.
var ErrNoRecord = errors.New("the capture log has no record")

// ReadRecords calls visit for each record of the session, in order. If the last ones are
// missing, a final entry without a type counts them.
func (s Session) ReadRecords(ctx context.Context, visit func(reader.Entry) error) error {
	var last *record.Record
	isClosed := false
	err := s.Log.Read(ctx, record.Filter{Sessions: []record.SessionID{s.ID}}, func(entry reader.Entry) error {
		last = &entry.Record
		if entry.Type == record.Event {
			name, _ := entry.SplitEvent()
			isClosed = isClosed || name == event.Close{}.EventName()
		}
		return visit(entry)
	})
	if last == nil {
		return errors.Join(fmt.Errorf("%w of session %s", ErrNoRecord, s.ID), err)
	}
	if err == nil && last.Sequence < s.LastSequence {
		return visit(reader.Entry{Record: record.Record{Session: s.ID, Sequence: s.LastSequence + 1, Time: last.Time}, MissingCount: s.LastSequence - last.Sequence})
	}
	if err == nil && !isClosed && s.Log.HasAcceptedLossAfter(last.Time) {
		return visit(reader.Entry{Record: record.Record{Session: s.ID, Sequence: last.Sequence + 1, Time: last.Time}, IsEndUnknown: true})
	}
	return err
}

// Entry is a record with the attacker's bytes that no other record shows.
type Entry struct {
	// Entry has only a Time if Unparsed is one piece of much data, or follows the session's last record.
	reader.Entry
	// Unparsed holds the decrypted bytes before this record that are in no input and
	// no login: another protocol's request, an unfinished line, or ignored data.
	Unparsed []byte
	// IsRewritten marks an input whose bytes, as the attacker sent them, were Unparsed.
	IsRewritten bool
	// CiphertextSize counts the bytes after a packet splice whose plaintext the log lacks.
	CiphertextSize int
}

// ReadEntries is ReadRecords with the bytes that only wire records hold.
func (s Session) ReadEntries(ctx context.Context, visit func(Entry) error) error {
	var piece Entry
	var visitErr error
	visitPiece := func(unparsed []byte) error {
		if piece.Unparsed = unparsed; visitErr == nil && len(unparsed) > 0 {
			visitErr = cmp.Or(visit(piece), ctx.Err())
		}
		return visitErr
	}
	var finder unparsedFinder = &cleartextFinder{protocolName: s.Protocol}
	if s.DecoyProtocol != "" {
		finder = eventFinder{}
	} else if s.HasShell() {
		finder = newSSHFinder(visitPiece)
	}
	var splice spliceFilter
	err := s.ReadRecords(ctx, func(stored reader.Entry) error {
		entry := Entry{Entry: stored}
		piece.Time = stored.Time
		if addUnparsed(finder, &entry); visitErr == nil {
			entry.Record = splice.filterRecord(entry.Record)
			visitErr = visit(entry)
		}
		return visitErr
	})
	if visitErr != nil {
		return err
	}
	if splice.hiddenBytes > 0 {
		err = cmp.Or(visit(Entry{Entry: piece.Entry, CiphertextSize: splice.hiddenBytes}), err)
	}
	return cmp.Or(visitPiece(finder.takeRest()), err)
}

// DescribeGap is empty unless records or plaintext are missing before the entry.
func (e Entry) DescribeGap() string {
	if e.CiphertextSize > 0 {
		return fmt.Sprintf("%d encrypted bytes after the packet splice are not shown", e.CiphertextSize)
	}
	if e.IsEndUnknown {
		return "gap: later records may be missing, since the log has lost some and has no close of this session"
	}
	if e.MissingCount == 0 {
		return ""
	}
	return fmt.Sprintf("gap: %d records are missing before sequence %d", e.MissingCount, e.Sequence)
}

// HasShell reports whether the session has the messages of package shell.
func (s Session) HasShell() bool { return s.getMessageProtocol() == shell.Protocol }

func (s Session) getMessageProtocol() string { return cmp.Or(s.DecoyProtocol, s.Protocol) }
