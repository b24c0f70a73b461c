package view

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/capture/reader"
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
	filter sanitize.TerminalFilter
	// hasTerminal holds the open channels on which the decoy prints the prompt and echo.
	hasTerminal  map[uint32]bool
	isInsideLine bool
}

// ReadFrames calls visit for what the attacker saw. Commands that were sent
// without a terminal are shown after a prompt, and all channels share one screen.
func (s Session) ReadFrames(ctx context.Context, visit func(Frame) error) error {
	r := &recording{Session: s, hasTerminal: map[uint32]bool{}}
	return s.ReadEntries(ctx, func(entry reader.Entry) error {
		frame := Frame{Time: entry.Time}
		switch entry.Type {
		case record.Event:
			frame.Kind, frame.Text = FrameMarker, describeMarker(entry.Record)
		case record.Input, record.Output:
			message, _ := entry.DecodeMessage() // A malformed message is empty.
			frame.Kind, frame.Text = r.renderMessage(message, entry.Type)
		}
		if frame.Kind == FrameOutput && frame.Text != "" {
			r.isInsideLine = !strings.HasSuffix(frame.Text, "\n")
			frame.Text = r.filter.FilterOutput(frame.Text)
		}
		if frame.Text == "" {
			return nil
		}
		return visit(frame)
	})
}

func describeMarker(entry record.Record) string {
	switch details, _ := entry.DecodeEvent(); details.(type) {
	case event.Commit, event.HandoffAbort, event.Vote:
		return sanitize.Escape(DescribeEvent(details))
	}
	return ""
}

func (r *recording) renderMessage(message protocol.Message, recordType record.Type) (FrameKind, string) {
	isShown := recordType == record.Output && len(message.Data) > 0
	if r.isSSH() {
		if size := r.trackTerminal(message); size.Columns > 0 && size.Rows > 0 {
			return FrameResize, fmt.Sprintf("%dx%d", min(size.Columns, maxColumnCount), min(size.Rows, maxRowCount))
		}
		isShown = isShown && (message.Kind == shell.KindData || message.Kind == shell.KindStderr)
	}
	var text string
	switch hasTerminal := r.hasTerminal[message.Channel]; {
	case isShown && hasTerminal:
		return FrameOutput, string(message.Data)
	case isShown && !message.Has(protocol.Opaque):
		if text = r.formatData(message, recordType); text != "" && !message.Has(protocol.Stream) {
			text = strings.TrimSuffix(text, "\n") + "\n"
		}
	case message.Command != "" && (!hasTerminal || message.Kind == shell.KindExec):
		if r.isInsideLine {
			text = "\n"
		}
		text += "\x1b[0;1;32m>\x1b[0;1m " + sanitize.EscapeLines(message.Command) + "\x1b[0m\n"
	}
	return FrameOutput, lineEndings.Replace(text)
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
