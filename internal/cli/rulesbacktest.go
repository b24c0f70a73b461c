package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"decoysplice/internal/analysis/backtest"
	"decoysplice/internal/cluster/rules"
)

func newRulesBacktestCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backtest FILE", Short: "Apply a rules file to the matching sessions, and compare its escalations with the recorded ones", Args: cobra.ExactArgs(1),
		Example: "  decoysplice rules backtest rules.yaml --since 7d",
	}
	filters, asJSON := addFilterFlags(command), addJSONLinesFlag(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		data, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		set, err := rules.Parse(arguments[0], data)
		if err == nil {
			err = set.CheckNames(log.Protocols, log.Personas)
		}
		if err != nil {
			return err
		}
		filter, err := filters.parseFilter()
		if err == nil {
			err = log.catchUp(ctx, filter.UsesUploads())
		}
		if err != nil {
			return err
		}
		var latest backtest.Progress
		logLines := rate.Sometimes{Interval: 5 * progressDelay}
		logLines.Do(func() {}) // A quick backtest prints no line.
		results, err := backtest.Run(ctx, log.Catalog, filters.getValues(), set, func(progress backtest.Progress) {
			log.progress.addCount(progress.DoneCount-latest.DoneCount, fmt.Sprintf("of %d sessions tested", progress.TotalCount))
			if latest = progress; !isTerminal(command.ErrOrStderr()) {
				logLines.Do(func() { command.PrintErrf("%d of %d sessions tested\n", progress.DoneCount, progress.TotalCount) })
			}
		})
		if log.progress.clearLine(); err != nil {
			return err
		}
		if *asJSON {
			return printJSONLines(command.OutOrStdout(), results)
		}
		return printBacktest(command.OutOrStdout(), results, latest.DoneCount)
	})
	return command
}

func printBacktest(output io.Writer, results []*backtest.Result, sessionCount int) error {
	rows := [][]any{{"RULE", "PROTOCOL", "ACTION", "HITS", "SESSIONS", "TAGGED", "LIMITED", "ESCALATED", "WOULD ESCALATE", "CHANGE"}}
	examples := [][]any{{"RULE", "EXAMPLE", "COMMAND"}}
	var recordedCount, escalationCount int
	for _, result := range results {
		name := formatCell(result.Name, 40)
		rows = append(rows, []any{name, result.Protocol, result.Action, result.HitCount, result.SessionCount, result.TagCount, result.LimitedCount,
			result.RecordedCount, result.EscalationCount, fmt.Sprintf("%+d", result.EscalationChange)})
		recordedCount, escalationCount = recordedCount+result.RecordedCount, escalationCount+result.EscalationCount
		for _, example := range result.Examples {
			examples = append(examples, []any{name, example.Session, formatCell(example.Command, 90)})
		}
	}
	total := fmt.Sprintf("Of %d sessions with commands, %d escalated and %d would (%+d).", sessionCount, recordedCount, escalationCount, escalationCount-recordedCount)
	if slices.ContainsFunc(results, func(result *backtest.Result) bool { return result.EscalationChange < 0 }) {
		total += " A command that a rule no longer matches still escalates if the emulator cannot answer it."
	}
	return printTables(output, rows, examples, [][]any{{total}})
}
