package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
)

// listingKind describes a command that lists campaigns or payloads.
type listingKind[Row any] struct {
	noun         string
	defaultOrder index.Order
	list         func(*index.Catalog, context.Context, index.Filter, index.Listing) ([]Row, int, error)
	printRows    func(io.Writer, []Row) error
}

func newSessionsCampaignsCommand() *cobra.Command {
	return listingKind[index.Campaign]{"campaigns", index.OrderLargest, (*index.Catalog).ListCampaigns, printCampaigns}.addAction(&cobra.Command{
		Use: "campaigns", Short: "Group sessions by their commands, ignoring random names, addresses and keys", Args: cobra.NoArgs,
		Example: "  decoysplice sessions campaigns --new 24h\n  decoysplice sessions list --campaign KEY",
	})
}

func newSessionsPayloadsCommand() *cobra.Command {
	return listingKind[index.Payload]{"payloads", index.OrderNewest, (*index.Catalog).ListPayloads, printPayloads}.addAction(&cobra.Command{
		Use: "payloads", Short: "List the files that sessions have uploaded or written, and whether they ran", Args: cobra.NoArgs,
		Example: "  decoysplice sessions payloads --new 24h\n  decoysplice export files --file-hash SHA256 --output samples",
	})
}

func (k listingKind[Row]) addAction(command *cobra.Command) *cobra.Command {
	newSince := command.Flags().String("new", "", "only those first seen since this `time` or age, such as 24h")
	order := command.Flags().String("order", "", fmt.Sprintf("`order`: rarest, largest or newest first (default %s, or rarest with --new)", k.defaultOrder))
	limit := command.Flags().Uint32("limit", 0, fmt.Sprintf("list at most this `count`; 0 lists all (default %d, or 0 with --json)", defaultTableLimit))
	asJSON, filters := addJSONLinesFlag(command), addFilterFlags(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		listing, err := index.ParseListing(*newSince, *order, k.defaultOrder)
		if err != nil {
			return fmt.Errorf("--%w", err)
		}
		if listing.Limit = int(*limit); !*asJSON && !command.Flags().Changed("limit") {
			listing.Limit = defaultTableLimit
		}
		filter, err := filters.parseFilter(ctx, log.Catalog)
		if err == nil {
			err = log.catchUp(ctx, true)
		}
		if err != nil {
			return err
		}
		rows, totalCount, err := k.list(log.Catalog, ctx, filter, listing)
		output := bufio.NewWriter(command.OutOrStdout())
		switch err = log.deferIncomplete(err); {
		case err != nil:
			return err
		case *asJSON:
			return cmp.Or(printJSONLines(output, rows), output.Flush())
		case totalCount == 0:
			command.PrintErrf("No %s match.\n", k.noun)
			return nil
		case totalCount > len(rows):
			defer command.PrintErrf("These are %d of %d %s; --limit 0 lists all.\n", len(rows), totalCount, k.noun)
		}
		return cmp.Or(k.printRows(output, rows), output.Flush())
	})
	return command
}

func printCampaigns(output io.Writer, campaigns []index.Campaign) error {
	const maxCommandCount, width = 6, 150
	var text strings.Builder
	for _, campaign := range campaigns {
		fmt.Fprintf(&text, "%s  %s  sessions: %d", campaign.Key, campaign.Protocol, campaign.SessionCount)
		if campaign.OpenCount > 0 {
			fmt.Fprintf(&text, " (%d open)", campaign.OpenCount)
		}
		fmt.Fprintf(&text, "  first: %s  last: %s  example: %s\n  sources: %d (%s)\n", campaign.FirstTime.Format(time.DateTime), campaign.LastTime.Format(time.DateTime),
			campaign.Example, campaign.SourceCount, joinSources(campaign))
		for _, payload := range campaign.Payloads {
			fmt.Fprintf(&text, "  payload: %s  %s  %s\n", formatCell(payload.SHA256, 64), formatCell(payload.Type, 24), formatCell(payload.Name, 60))
		}
		if omittedCount := campaign.PayloadCount - len(campaign.Payloads); omittedCount > 0 {
			fmt.Fprintf(&text, "  more payloads: %d\n", omittedCount)
		}
		for _, command := range campaign.Commands[:min(len(campaign.Commands), maxCommandCount)] {
			fmt.Fprintf(&text, "  > %s\n", formatCell(command, width))
		}
		if omittedCount := len(campaign.Commands) - maxCommandCount; omittedCount > 0 {
			fmt.Fprintf(&text, "  more commands: %d\n", omittedCount)
		}
		text.WriteString("\n")
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func joinSources(campaign index.Campaign) string {
	var sources []string
	for _, source := range campaign.Sources {
		sources = append(sources, source.Value)
	}
	if campaign.SourceCount > len(sources) {
		sources = append(sources, "…")
	}
	return strings.Join(sources, ", ")
}

func printPayloads(output io.Writer, payloads []index.Payload) error {
	rows := [][]any{{"FIRST SEEN (UTC)", "SESSIONS", "RAN", "SIZE", "TYPE", "NAME", "SHA-256"}}
	for _, payload := range payloads {
		rows = append(rows, []any{payload.FirstTime.Format(time.DateTime), payload.SessionCount, map[bool]string{true: "yes", false: "no"}[payload.HasRun],
			humanize.IBytes(uint64(max(payload.Size, 0))) + map[bool]string{true: " (partial)"}[payload.IsPartial], formatCell(payload.Type, 24), formatCell(payload.Name, 40), payload.SHA256})
	}
	return printTables(output, rows)
}
