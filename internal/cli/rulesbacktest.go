package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"decoysplice/internal/analysis/backtest"
	"decoysplice/internal/cli/emulate"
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
		filter, err := filters.parseFilter(ctx, log.Catalog)
		if err == nil {
			err = log.catchUp(ctx, filter.UsesUploads())
		}
		if err != nil {
			return err
		}
		var latest backtest.Progress
		logLines := rate.Sometimes{Interval: 5 * progressDelay}
		logLines.Do(func() {}) // A quick backtest prints no line.
		results, err := backtest.Run(ctx, backtest.Sources{Catalog: log.Catalog, OpenSession: log.openSession, Emulate: emulate.NewEmulator(log.personaPaths)}, filters.getValues(), set, func(progress backtest.Progress) {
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
	var recordedCount, escalationCount, undecidedCount int
	for _, result := range results {
		name := formatCell(result.Name, 40)
		rows = append(rows, []any{name, result.Protocol, result.Action, result.HitCount, result.SessionCount, result.TagCount, result.LimitedCount,
			result.RecordedCount, result.EscalationCount, fmt.Sprintf("%+d", result.EscalationChange)})
		recordedCount, escalationCount = recordedCount+result.RecordedCount, escalationCount+result.EscalationCount
		undecidedCount += result.UndecidedCount
		for _, example := range result.Examples {
			examples = append(examples, []any{name, example.Session, formatCell(example.Command, 90)})
		}
	}
	total := fmt.Sprintf("Of %d sessions with commands, %d escalated and %d would (%+d).", sessionCount, recordedCount, escalationCount, escalationCount-recordedCount)
	if undecidedCount > 0 {
		total += fmt.Sprintf(" %d more may escalate as unsupported input: no emulator could replay them.", undecidedCount)
	}
	return printTables(output, rows, examples, [][]any{{total}})
}

func newEmulateCommand() *cobra.Command {
	return &cobra.Command{Use: emulate.Command, Hidden: true, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		return emulate.Serve(command.InOrStdin(), command.OutOrStdout())
	}}
}
