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

	"decoysplice/internal/analysis/sanitize"
)

const timeLayout = "15:04:05.000"

var marksByKind = map[string]string{KindInput: ">", KindOutput: "<", KindGap: "!"}

// WriteTranscript prints the timeline with all text escaped. Every line has a
// time and a mark, so that attackers' text cannot imitate an event.
func (s Session) WriteTranscript(ctx context.Context, output io.Writer) error {
	buffered := bufio.NewWriter(output)
	writeLines := func(lineTime time.Time, mark, text string) (err error) {
		for line := range strings.Lines(sanitize.EscapeLines(text)) {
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
		return cmp.Or(writeLines(item.Time, cmp.Or(marksByKind[item.Kind], "*"), item.Text), writeLines(item.Time, "|", item.Diff))
	})
	return errors.Join(err, buffered.Flush())
}
