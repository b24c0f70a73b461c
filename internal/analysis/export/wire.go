package export

import (
	"context"
	"fmt"
	"io"

	"decoysplice/internal/analysis/view"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// WriteWire writes the attacker's side of the session's TCP stream. The format
// cannot mark a gap, so it ends with an error if records are missing.
func WriteWire(ctx context.Context, output io.Writer, session view.Session) error {
	var missingCount uint64
	err := session.ReadRecords(ctx, func(entry reader.Entry) (err error) {
		missingCount += entry.MissingCount
		if entry.IsEndUnknown {
			return fmt.Errorf("%w: the log may have lost the end of session %s", reader.ErrIncomplete, session.ID)
		}
		if entry.Type == record.Wire {
			_, err = output.Write(entry.Payload)
		}
		return err
	})
	if err == nil && missingCount > 0 {
		return fmt.Errorf("%w: %d records of session %s are missing", reader.ErrIncomplete, missingCount, session.ID)
	}
	return err
}
