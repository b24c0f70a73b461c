// Package upload recovers the files that an attacker sent from the records of
// a session: by SFTP, by scp, on a program's standard input, or as mail.
package upload

import (
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/smtp"
)

// Values of File.Method.
const (
	MethodSFTP  = "sftp"
	MethodSCP   = "scp"
	MethodStdin = "stdin"
	MethodMail  = "mail"
	// MethodAttachment is a decoded part of a MethodMail file.
	MethodAttachment = "attachment"
)

// File describes one upload. Empty files are not reported.
type File struct {
	Session record.SessionID `json:"session"`
	// Number counts the session's files from 0, in the order of their first bytes.
	// Attachments are counted separately, from firstAttachmentNumber.
	Number int `json:"number"`
	// Time is that of the record that ended the upload.
	Time   time.Time `json:"time"`
	Method string    `json:"method"`
	// Name is the attacker's text. It is never used as a local path.
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// Type is a result of DetectType.
	Type string `json:"type,omitempty"`
	// Partial is true if the transfer was interrupted, had holes or overlapping writes,
	// or if records are missing from it.
	Partial bool `json:"partial,omitempty"`
}

// Extractor finds the files of one session.
type Extractor struct {
	// OpenContent, if not nil, returns the destination for the bytes of the file
	// with that File.Number. The destination keeps its own write errors.
	OpenContent func(number int) io.Writer
	// ReportFile is called when a file has ended.
	ReportFile func(File)

	protocolName               string
	session                    record.SessionID
	recordTime                 time.Time
	fileCount, attachmentCount int
	// gapCount counts the runs of missing records up to lastSequence.
	lastSequence uint64
	gapCount     int
	// reorderedBytes is the memory of all writes that wait for an earlier offset.
	reorderedBytes int
	// terminal is that of the setup which directly precedes the start of a program.
	terminal *shell.Terminal
	channels map[uint32]decoder
}

// decoder follows the uploads of one channel.
type decoder interface {
	addInput(protocol.Message)
	// interrupt ends the open files as partial.
	interrupt()
}

// IsCandidate reports whether entry may be part of an upload. Every session
// that has a file has such a record.
func IsCandidate(entry record.Record) bool {
	if entry = entry.UnwrapMessage(); entry.Type != record.Input {
		return entry.Type == record.InputReference
	}
	input, _ := entry.DecodeMessage() // A malformed message is empty.
	return input.Has(protocol.Opaque) && !input.Has(protocol.Interactive) || isTypedUpload(input.Command)
}

// AddRecord processes the session's next record, and does not retain its payload.
func (e *Extractor) AddRecord(entry record.Record) {
	if entry = entry.UnwrapMessage(); entry.Sequence > e.lastSequence+1 {
		e.gapCount++
	}
	e.session, e.lastSequence = entry.Session, entry.Sequence
	if !isLateClose(entry) {
		e.recordTime = entry.Time.UTC()
	}
	if entry.Type == record.Event && e.protocolName == "" {
		details, _ := entry.DecodeEvent() // Only a valid Connect matters.
		connect, _ := details.(event.Connect)
		e.protocolName = cmp.Or(connect.DecoyProtocol, connect.Protocol)
	}
	if entry.Type != record.Input && entry.Type != record.Output {
		return
	}
	message, err := entry.DecodeMessage()
	if err != nil {
		return
	}
	// The connect event may have expired.
	if e.protocolName == "" && message.Kind == smtp.KindCommand {
		if verb, _ := smtp.SplitCommand(message.Data); verb == "DATA" || verb == "BDAT" {
			e.protocolName = smtp.Name
		}
	}
	current := e.channels[message.Channel]
	switch {
	case current == nil && entry.Type == record.Input:
		e.openChannel(message)
	case current == nil:
	case e.protocolName == shell.Protocol && message.Kind == shell.KindClose:
		current.interrupt()
		delete(e.channels, message.Channel)
	case entry.Type == record.Input:
		current.addInput(message)
	default:
		if sftp, ok := current.(interface{ addOutput(protocol.Message) }); ok {
			sftp.addOutput(message)
		}
	}
}

func isLateClose(entry record.Record) bool {
	if entry.Type != record.Event {
		return false
	}
	if name, _ := entry.SplitEvent(); name != (event.Close{}).EventName() {
		return false
	}
	details, _ := entry.DecodeEvent() // A malformed close is not late.
	closed, _ := details.(event.Close)
	return closed.IsLate()
}

func (e *Extractor) openChannel(input protocol.Message) {
	var opened decoder
	switch {
	case e.protocolName == smtp.Name:
		opened = &mailDecoder{extractor: e}
		opened.addInput(input)
	case e.protocolName != shell.Protocol:
		return
	case input.Kind == shell.KindSubsystem:
		opened, e.terminal = newSFTPDecoder(e), nil
	case input.Kind == shell.KindSetup:
		var setup shell.Setup
		_ = json.Unmarshal(input.Data, &setup) // A malformed setup has no terminal.
		e.terminal = setup.Terminal
		return
	case input.Kind == shell.KindExec || input.Kind == shell.KindShell:
		opened, e.terminal = newProgramDecoder(e, input.Command, e.terminal), nil
	default:
		return
	}
	if e.channels == nil {
		e.channels = make(map[uint32]decoder)
	}
	e.channels[input.Channel] = opened
}

// Finish reports the files that are still open as partial.
func (e *Extractor) Finish() {
	for _, channel := range slices.Sorted(maps.Keys(e.channels)) {
		e.channels[channel].interrupt()
	}
	clear(e.channels)
}
