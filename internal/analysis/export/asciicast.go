// Package export writes sessions in the formats of other tools.
package export

import (
	"context"
	"fmt"
	"io"
	"time"

	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/view"
)

type asciicastHeader struct {
	Version   int    `json:"version"`
	Width     int    `json:"width"`
	Height    int    `json:"height"`
	Timestamp int64  `json:"timestamp,omitempty"`
	Title     string `json:"title"`
}

// WriteAsciicast writes the session as an asciicast of version 2, with a marker
// at each handoff and vote.
func WriteAsciicast(ctx context.Context, output io.Writer, session view.Session) error {
	header := asciicastHeader{Version: 2, Width: 100, Height: 28, Title: "decoysplice session " + session.ID.String()}
	var startTime time.Time
	var elapsed time.Duration
	err := session.ReadFrames(ctx, func(frame view.Frame) error {
		if startTime.IsZero() {
			startTime, header.Timestamp = frame.Time, frame.Time.Unix()
			if frame.Kind == view.FrameResize {
				_, _ = fmt.Sscanf(frame.Text, "%dx%d", &header.Width, &header.Height) // The format is fixed.
			}
			if err := sanitize.WriteDisplayJSON(output, header); err != nil || frame.Kind == view.FrameResize {
				return err
			}
		}
		elapsed = max(elapsed, frame.Time.Sub(startTime)) // The proxy's clock can step back.
		return sanitize.WriteDisplayJSON(output, []any{float64(elapsed.Microseconds()) / 1e6, frame.Kind, frame.Text})
	})
	if err == nil && startTime.IsZero() {
		return sanitize.WriteDisplayJSON(output, header)
	}
	return err
}
