package view

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"decoysplice/internal/analysis/dissect"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

// maxColumnCount and maxRowCount bound the screen that an attacker can make a player allocate.
const maxColumnCount, maxRowCount = 300, 100

// FrameKind is the type of a Frame. The values are asciicast's event codes.
type FrameKind string

const (
	// FrameOutput has text for the terminal.
	FrameOutput FrameKind = "o"
	// FrameMarker has the description of a handoff or a vote.
	FrameMarker FrameKind = "m"
	// FrameResize has the terminal's size, as in "80x24".
	FrameResize FrameKind = "r"
)

// Frame is one step of a terminal recording. Its text is safe to print.
type Frame struct {
	Time time.Time
	Kind FrameKind
	Text string
}

type recording struct {
	Session
	dissector dissect.Dissector
	filter    sanitize.TerminalFilter
	// hasTerminal holds the open channels on which the decoy prints the prompt and echo.
	hasTerminal  map[uint32]bool
	isInsideLine bool
	// frames holds those of the current entry, and size counts the text of all.
	frames []Frame
	size   int
}

var errRecordingTooLong = fmt.Errorf("playback ends after %d MiB; the asciicast export has the rest", maxAbridgedSize>>20)

// ReadFrames calls visit for what the attacker saw. Commands that were sent
// without a terminal are shown after a prompt, and all channels share one screen.
func (s Session) ReadFrames(ctx context.Context, visit func(Frame) error) error {
	r := &recording{Session: s, dissector: dissect.New(s.getMessageProtocol()), hasTerminal: map[uint32]bool{}}
	err := s.ReadEntries(ctx, func(entry Entry) (err error) {
		r.frames = r.frames[:0]
		r.renderEntry(entry)
		if s.IsAbridged && r.size > maxAbridgedSize {
			err = errRecordingTooLong
			r.addFrame(FrameMarker, err.Error())
		}
		for _, frame := range r.frames {
			frame.Time = entry.Time
			if err := visit(frame); err != nil {
				return err
			}
		}
		return err
	})
	if errors.Is(err, errRecordingTooLong) {
		return nil
	}
	return err
}

func (r *recording) addFrame(kind FrameKind, text string) {
	if kind == FrameOutput && text != "" {
		r.isInsideLine = !strings.HasSuffix(text, "\n")
		text = r.filter.FilterOutput(text)
	}
	if text != "" {
		r.frames, r.size = append(r.frames, Frame{Kind: kind, Text: text}), r.size+len(text)
	}
}

func (r *recording) renderEntry(entry Entry) {
	r.addFrame(FrameMarker, entry.DescribeGap())
	r.renderParts(dissect.Part{Kind: KindUnparsed, Text: dissect.FormatBytes(entry.Unparsed)})
	if entry.Type == record.Event {
		r.addFrame(FrameMarker, describeMarker(entry.Record))
	}
	if entry.Type != record.Input && entry.Type != record.Output {
		return
	}
	message, _ := entry.DecodeMessage() // A malformed message is empty.
	switch {
	case r.HasShell():
		r.renderChannel(message, entry.Type)
	case entry.Type == record.Input:
		r.renderParts(r.dissector.DescribeInput(message)...)
	default:
		r.renderParts(r.dissector.DescribeOutput(message)...)
	}
}

// renderParts starts each part but an output on a new line, after its mark.
func (r *recording) renderParts(parts ...dissect.Part) {
	for _, part := range parts {
		item := Item{Part: part}
		text := strings.TrimSuffix(item.EscapeText(), "\n")
		if text == "" {
			continue
		}
		if part.Kind != dissect.KindOutput && part.Kind != dissect.KindColumns {
			text = "\x1b[0;1;32m" + item.GetMark() + "\x1b[0;1m " + text + "\x1b[0m"
		}
		if r.isInsideLine {
			text = "\n" + text
		}
		r.addFrame(FrameOutput, lineEndings.Replace(text+"\n"))
	}
}

func describeMarker(entry record.Record) string {
	switch details, _ := entry.DecodeEvent(); details.(type) {
	case event.Commit, event.HandoffAbort, event.Vote:
		return sanitize.Escape(DescribeEvent(details))
	}
	return ""
}

func (r *recording) renderChannel(message protocol.Message, recordType record.Type) {
	size := r.trackTerminal(message)
	isShown := recordType == record.Output && (message.Kind == shell.KindData || message.Kind == shell.KindStderr)
	switch hasTerminal := r.hasTerminal[message.Channel]; {
	case size.Columns > 0 && size.Rows > 0:
		r.addFrame(FrameResize, fmt.Sprintf("%dx%d", min(size.Columns, maxColumnCount), min(size.Rows, maxRowCount)))
	case isShown && hasTerminal:
		r.addFrame(FrameOutput, string(message.Data))
	case isShown && !message.Has(protocol.Opaque):
		r.addFrame(FrameOutput, lineEndings.Replace(string(message.Data)))
	case !hasTerminal || message.Kind == shell.KindExec:
		r.renderParts(dissect.Part{Kind: dissect.KindInput, Text: message.Command})
	}
}

var lineEndings = strings.NewReplacer("\r\n", "\r\n", "\n", "\r\n")

// trackTerminal returns the size that message gives to a terminal, or zero.
func (r *recording) trackTerminal(message protocol.Message) (size shell.Size) {
	switch message.Kind {
	case shell.KindSetup:
		var setup shell.Setup
		if json.Unmarshal(message.Data, &setup) == nil && setup.Terminal != nil {
			r.hasTerminal[message.Channel], size = true, setup.Terminal.Size
		}
	case shell.KindResize:
		_ = json.Unmarshal(message.Data, &size) // A malformed size stays zero.
	case shell.KindClose:
		delete(r.hasTerminal, message.Channel)
	}
	return size
}
