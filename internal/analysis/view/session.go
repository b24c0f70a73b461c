// Package view presents one session of the capture log to people: as a
// transcript, or as the frames of a terminal recording.
package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// Session refers to one session of a log.
type Session struct {
	Log      *reader.Reader
	ID       record.SessionID
	Protocol string
	// IsAbridged shortens long data in the timeline, and a long recording. Each omission is marked.
	IsAbridged bool
}

// ReadRecords calls visit for each record of the session, in order.
func (s Session) ReadRecords(ctx context.Context, visit func(reader.Entry) error) error {
	found := false
	err := s.Log.Read(ctx, record.Filter{Sessions: []record.SessionID{s.ID}}, func(entry reader.Entry) error {
		found = true
		return visit(entry)
	})
	if !found {
		return errors.Join(fmt.Errorf("the capture log has no record of session %s", s.ID), err)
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
	if s.isSSH() {
		finder = newSSHFinder(visitPiece)
	}
	err := s.ReadRecords(ctx, func(stored reader.Entry) error {
		entry := Entry{Entry: stored}
		piece.Time = stored.Time
		if addUnparsed(finder, &entry); visitErr == nil {
			visitErr = visit(entry)
		}
		return visitErr
	})
	if visitErr != nil {
		return err
	}
	return cmp.Or(visitPiece(finder.takeRest()), err)
}

// DescribeGap is empty unless records are missing before the entry.
func (e Entry) DescribeGap() string {
	if e.MissingCount == 0 {
		return ""
	}
	return fmt.Sprintf("gap: %d records are missing before sequence %d", e.MissingCount, e.Sequence)
}

func (s Session) isSSH() bool { return s.Protocol == "ssh" }
