package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
)

func newSessionsTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "top FIELD", Short: "List the most frequent sources, credentials, commands, files, fingerprints or URLs", Args: cobra.ExactArgs(1),
		Long:      "List the values that the most matching sessions have. FIELD is one of:\n" + strings.Join(index.ListRankedFields(), ", ") + ".",
		Example:   "  decoysplice sessions top password --since 24h --protocol ssh",
		ValidArgs: index.ListRankedFields(),
	}
	filters := addFilterFlags(command)
	limit := command.Flags().Uint32("limit", 20, "list at most this `count` of values")
	asJSON := addJSONLinesFlag(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		field := arguments[0]
		filter, err := filters.parseFilter(ctx, log.Catalog)
		if err == nil {
			err = log.catchUp(ctx, strings.HasSuffix(field, "-hash") || filter.UsesUploads())
		}
		if err != nil {
			return err
		}
		ranking, err := log.RankValues(ctx, filter, field, int(*limit))
		if err = log.deferIncomplete(err); err != nil {
			return err
		}
		if *asJSON {
			return printJSONLines(command.OutOrStdout(), ranking.Values)
		}
		rows := [][]any{{"SESSIONS", "SHARE", strings.ToUpper(field)}}
		for _, value := range ranking.Values {
			rows = append(rows, []any{value.SessionCount, fmt.Sprintf("%.1f%%", 100*float64(value.SessionCount)/float64(ranking.SessionCount)), sanitize.Escape(strings.TrimSuffix(value.Value+" "+value.Label, " "))})
		}
		return printTables(command.OutOrStdout(), rows, [][]any{{"Matching sessions:", ranking.SessionCount}})
	})
	return command
}
