package view

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"decoysplice/internal/analysis/dissect"
	"decoysplice/internal/analysis/sanitize"
)

const timeLayout = "15:04:05.000"

// eventMark starts the items that are not in marksByKind.
const eventMark = "*"

var marksByKind = map[string]string{
	dissect.KindInput: ">", dissect.KindData: "+", dissect.KindDecoded: "~", KindUnparsed: "?",
	dissect.KindOutput: "<", dissect.KindColumns: "#", dissect.KindResult: "=", dissect.KindError: "x", KindGap: "!", KindOmission: "!",
}

// GetMark returns the character that precedes each line of the item.
func (i Item) GetMark() string { return cmp.Or(marksByKind[i.Kind], eventMark) }

// EscapeText returns text that is safe to print. That of an event or a database
// row is one line, so that a value cannot imitate a second one.
func (i Item) EscapeText() string {
	switch {
	case i.Cells != nil:
		return dissect.JoinCells(i.Cells, "\t", "‹NULL›", sanitize.Escape)
	case i.GetMark() == eventMark:
		return sanitize.Escape(i.Text)
	}
	return sanitize.EscapeLines(i.Text)
}

// WriteTranscript prints the timeline with all text escaped. Every line has a
// time and a mark, so that attackers' text cannot imitate an event.
func (s Session) WriteTranscript(ctx context.Context, output io.Writer) error {
	buffered := bufio.NewWriter(output)
	writeLines := func(lineTime time.Time, mark, text string) (err error) {
		for line := range strings.Lines(text) {
			_, err = fmt.Fprintln(buffered, lineTime.Format(timeLayout), mark, strings.TrimSuffix(line, "\n"))
		}
		return err
	}
	hasHeader := false
	err := s.ReadTimeline(ctx, func(item Item) error {
		if !hasHeader {
			hasHeader = true
			fmt.Fprintf(buffered, "session %s, %s UTC\n", s.ID, item.Time.Format(time.DateTime))
		}
		return cmp.Or(writeLines(item.Time, item.GetMark(), cmp.Or(item.EscapeText(), "\n")), writeLines(item.Time, "|", sanitize.EscapeLines(item.Diff)))
	})
	return errors.Join(err, buffered.Flush())
}
