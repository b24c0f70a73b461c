package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/transport"
)

type feedOptions struct {
	// follow continues until the context ends, also through outages.
	follow bool
	// stopsAtLoss passes no page while records are lost and may return. It is for a consumer that gets
	// each event once, since the lost records decide how the others are selected and described.
	stopsAtLoss bool
}

// readFeed passes the pages after position to visit, up to the end of the log.
func (l *indexedLog) readFeed(ctx context.Context, filter index.Filter, position index.Position, options feedOptions, visit func(index.FeedPage) error) error {
	follow := options.follow
	if !follow {
		if err := l.deferIncomplete(l.AwaitFiles(ctx)); err != nil || l.incomplete != nil && l.local != nil {
			return cmp.Or(err, l.incomplete)
		}
	}
	lossWarnings := rate.Sometimes{Interval: time.Hour}
	for isWaiting := false; !follow || ctx.Err() == nil; {
		page, err := l.ReadFeed(ctx, filter, position)
		if lossErr := l.CheckLoss(); lossErr != nil && options.stopsAtLoss {
			err = cmp.Or(err, fmt.Errorf("the export continues after a disk's return or `decoysplice capture accept-loss`: %w", transport.ErrLost))
		} else if lossErr != nil && follow {
			lossWarnings.Do(func() { slog.Error("events may be missing", "error", lossErr) })
		}
		if follow && (ctx.Err() != nil || errors.Is(err, reader.ErrIncomplete) || errors.Is(err, transport.ErrLost)) {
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
			return cmp.Or(err, page.Incomplete)
		}
		if page.Incomplete != nil && !isWaiting {
			slog.Warn("waiting for some cells", "error", page.Incomplete)
		}
		if position, isWaiting = page.Next, page.Incomplete != nil; page.IsLast {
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

// findEndPosition waits until one index is complete. readFeed follows each other one from its first answer.
func (l *indexedLog) findEndPosition(ctx context.Context) (index.Position, error) {
	defer l.progress.clearLine()
	warnings := rate.Sometimes{First: 1}
	for running := true; running; running = sleep.For(ctx, index.PollInterval) {
		position, err := l.FindEndPosition(ctx)
		if !errors.Is(err, reader.ErrIncomplete) {
			return position, err
		}
		if position.CountAwaitedEnds() < len(position.Cells) {
			return position, nil
		}
		warnings.Do(func() { slog.Warn("waiting for the capture nodes", "error", err) })
	}
	return index.Position{}, context.Cause(ctx)
}
