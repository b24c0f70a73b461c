// Package view presents one session of the capture log to people: as a
// transcript, or as the frames of a terminal recording.
package view

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/verify"
)

// maxHexSize is how much of a binary message is shown.
const maxHexSize = 64

// Session refers to one session of a log.
type Session struct {
	Log      *reader.Reader
	ID       record.SessionID
	Protocol string
	// Codec, if not nil, extracts the text of replies.
	Codec protocol.Codec
}

// ReadEntries calls visit for each record of the session, in order.
func (s Session) ReadEntries(ctx context.Context, visit func(reader.Entry) error) error {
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

func (s Session) isSSH() bool { return s.Protocol == "ssh" }

// formatData returns the text of message, or the start of its data in hexadecimal.
// A database row is one line, and a database's other frames may have no text.
func (s Session) formatData(message protocol.Message, recordType record.Type) string {
	if _, isSQL := s.Codec.(sqlwire.Codec); isSQL && recordType == record.Output && message.Kind != protocol.KindRaw {
		cells := verify.ExtractText(s.Codec, []protocol.Message{message})
		return strings.ReplaceAll(strings.TrimSuffix(string(cells), "\n"), "\n", "\t")
	}
	data := message.Data
	if s.Codec != nil && !s.isSSH() && recordType == record.Output {
		if text := verify.ExtractText(s.Codec, []protocol.Message{message}); len(text) > 0 {
			data = text
		}
	}
	if utf8.Valid(data) && !bytes.Contains(data, []byte{0}) || message.Has(protocol.Stream) {
		return string(data)
	}
	return fmt.Sprintf("%x (%d bytes)", data[:min(len(data), maxHexSize)], len(data))
}
