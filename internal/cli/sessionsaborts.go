package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
)

func newSessionsAbortsCommand() *cobra.Command {
	command := &cobra.Command{Use: "aborts", Short: "Group aborted handoffs by persona, cause and program, largest group first", Args: cobra.NoArgs}
	since := command.Flags().String("since", "24h", "count aborts from this `time` or age")
	asJSON := addJSONLinesFlag(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		startTime, err := index.ParseTime(*since)
		if err != nil {
			return fmt.Errorf("--since %.80q: %w", *since, err)
		}
		if err := log.catchUp(ctx, false); err != nil {
			return err
		}
		groups, err := log.GroupAborts(ctx, startTime)
		switch err = log.deferIncomplete(err); {
		case err != nil:
			return err
		case *asJSON:
			return printJSONLines(command.OutOrStdout(), groups)
		case len(groups) == 0 && log.incomplete == nil:
			command.PrintErrln("No handoff was aborted in this period.")
			return nil
		}
		rows := [][]any{{"SESSIONS", "PERSONA", "PROTOCOL", "CAUSE", "NEWEST SESSION", "ITS TIME (UTC)", "ITS COMMAND", "DETAIL"}}
		for _, group := range groups {
			rows = append(rows, []any{group.SessionCount, group.Persona, group.Protocol, formatCell(group.Cause, 40), group.Session,
				group.Time.Format(time.DateTime), formatCell(group.Command, 60), formatCell(group.Detail, 80)})
		}
		return printTables(command.OutOrStdout(), rows)
	})
	return command
}
