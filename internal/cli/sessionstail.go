package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/export"
	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/view"
)

func newSessionsTailCommand() *cobra.Command {
	command := &cobra.Command{Use: "tail", Short: "Print the logins, commands, uploads and handoffs of matching sessions as they happen", Args: cobra.NoArgs}
	filters := addFilterFlags(command)
	asJSON := command.Flags().Bool("json", false, "print the lines of \"export cowrie\"")
	setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		filter, err := filters.parseFilter(ctx, log.Catalog)
		if err != nil {
			return err
		}
		filter.SkipsEarlierActivity = true
		position, err := log.findEndPosition(ctx)
		if err != nil {
			return err
		}
		writeItem := writeTailLine
		if *asJSON {
			writeItem = export.WriteCowrieEvent
		}
		command.PrintErrln("Following the capture log; press Ctrl-C to stop.")
		return log.readFeed(ctx, filter, position, feedOptions{follow: true}, func(page index.FeedPage) error {
			return log.writeItems(command.OutOrStdout(), page.Items, writeItem)
		})
	})
	return command
}

func writeTailLine(output io.Writer, item index.FeedItem) error {
	mark, text, source := ">", item.Command, "-"
	if item.File != nil {
		mark, text = "*", view.DescribeFile(*item.File)
	} else if item.Event != nil {
		mark, text = "*", view.DescribeEvent(item.Event)
	}
	if text == "" {
		return nil
	}
	if item.Session.Source.IsValid() {
		source = item.Session.Source.Addr().String()
	}
	_, err := fmt.Fprintf(output, "%s %.18s %-15s %s %.1000s\n", item.Time.Format("15:04:05.000"), item.SessionID, source, mark, sanitize.Escape(text))
	return err
}
