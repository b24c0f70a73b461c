package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
)

const (
	// tablePageSize is the number of rows that are buffered to align their columns.
	tablePageSize     = 1000
	defaultTableLimit = 50
)

func newSessionsListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the sessions that match all filters, oldest first", Args: cobra.NoArgs,
		Example: "  decoysplice sessions list --since 1h --command wget --outcome aborted",
	}
	filters := addFilterFlags(command)
	limit := command.Flags().Uint32("limit", 0, fmt.Sprintf("list only the newest `count` sessions; 0 lists all (default %d, or 0 with --json)", defaultTableLimit))
	asJSON := addJSONLinesFlag(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		filter, err := filters.parseFilter(ctx, log.Catalog)
		if err == nil {
			err = log.catchUp(ctx, filter.UsesUploads())
		}
		if err != nil {
			return err
		}
		if *asJSON {
			output := bufio.NewWriter(command.OutOrStdout())
			_, err := log.listNewest(ctx, filter, int(*limit), func(summary index.Summary) error { return sanitize.WriteJSON(output, summary) })
			return errors.Join(err, output.Flush())
		}
		if !command.Flags().Changed("limit") {
			*limit = defaultTableLimit
		}
		rowCount, isTruncated, err := log.writeSessionTable(ctx, command.OutOrStdout(), filter, int(*limit))
		if isTruncated {
			command.PrintErrln("Older sessions match too; --limit 0 lists all.")
		} else if rowCount == 0 && err == nil && log.incomplete == nil {
			command.PrintErrln("No session matches.")
		}
		return err
	})
	return command
}

// listNewest visits the newest limit sessions, or all if limit is 0, oldest first.
func (l *indexedLog) listNewest(ctx context.Context, filter index.Filter, limit int, visit func(index.Summary) error) (isTruncated bool, err error) {
	if limit == 0 {
		return false, l.ListSessions(ctx, filter, visit)
	}
	summaries, err := l.Search(ctx, filter, index.Page{Limit: limit + 1, NewestFirst: true})
	err = l.deferIncomplete(err)
	for _, summary := range slices.Backward(summaries[:min(len(summaries), limit)]) {
		if err == nil {
			err = visit(summary)
		}
	}
	return len(summaries) > limit, err
}

func (l *indexedLog) writeSessionTable(ctx context.Context, output io.Writer, filter index.Filter, limit int) (rowCount int, isTruncated bool, err error) {
	buffered := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	isTruncated, err = l.listNewest(ctx, filter, limit, func(summary index.Summary) error {
		if rowCount == 0 {
			fmt.Fprintln(table, "ID\tSTART (UTC)\tDURATION\tPROTOCOL\tSOURCE\tTARGET\tTIER\tHANDOFF\tUSER\tCOMMANDS\tFIRST COMMAND")
		}
		duration := "open"
		if summary.ProxyLost {
			duration = "proxy lost"
		} else if !summary.EndTime.IsZero() {
			duration = summary.EndTime.Sub(summary.StartTime).Round(time.Millisecond).String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\n", summary.ID, summary.StartTime.Format(time.DateTime), duration, summary.Protocol,
			summary.Source.Addr(), summary.Target, summary.Tier, summary.Handoff, formatCell(summary.User, 32), summary.CommandCount, formatCell(summary.FirstCommand, 40))
		if rowCount++; rowCount%tablePageSize == 0 {
			return table.Flush()
		}
		return nil
	})
	return rowCount, isTruncated, cmp.Or(err, table.Flush(), buffered.Flush())
}
