package cli

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/reader"
)

// readFeed passes the pages after position to visit, up to the end of the log.
// If follow is true it continues until ctx ends, also through outages.
func (l *indexedLog) readFeed(ctx context.Context, filter index.Filter, position index.Position, follow bool, visit func(index.FeedPage) error) error {
	if !follow {
		if err := l.AwaitFiles(ctx); err != nil {
			return err
		}
	}
	lossWarnings := rate.Sometimes{Interval: time.Hour}
	for isWaiting := false; !follow || ctx.Err() == nil; {
		page, err := l.ReadFeed(ctx, filter, position)
		if lossErr := l.log.CheckLoss(); follow && lossErr != nil {
			lossWarnings.Do(func() { slog.Error("events may be missing", "error", lossErr) })
		}
		if follow && (ctx.Err() != nil || errors.Is(err, reader.ErrIncomplete)) {
			if !isWaiting && ctx.Err() == nil {
				slog.Warn("waiting for the capture nodes", "error", err)
			}
			isWaiting = true
			sleep.For(ctx, index.PollInterval)
			continue
		}
		if err == nil {
			err = l.HashDuring(ctx, func() error { return visit(page) })
		}
		if err != nil || page.IsLast && !follow {
			return err
		}
		if position, isWaiting = page.Next, false; page.IsLast {
			sleep.For(ctx, index.PollInterval)
			l.progress.clearLine()
		}
	}
	return nil
}

func (l *indexedLog) writeItems(output io.Writer, items []index.FeedItem, writeItem func(io.Writer, index.FeedItem) error) error {
	if isTerminal(output) {
		l.progress.clearLine()
	}
	buffered := bufio.NewWriter(output)
	for _, item := range items {
		if err := writeItem(buffered, item); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// findEndPosition waits for a complete read, and returns the position after it.
func (l *indexedLog) findEndPosition(ctx context.Context) (index.Position, error) {
	warnings := rate.Sometimes{First: 1}
	for running := true; running; running = sleep.For(ctx, index.PollInterval) {
		l.incomplete = nil
		if err := l.catchUp(ctx, true); err != nil {
			return index.Position{}, err
		}
		if l.incomplete == nil {
			return l.GetPosition(ctx)
		}
		warnings.Do(func() { slog.Warn("waiting for the capture nodes", "error", l.incomplete) })
	}
	return index.Position{}, context.Cause(ctx)
}
