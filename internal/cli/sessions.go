package cli

import (
	"context"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/view"
)

func newSessionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "sessions", Short: "Search, read and replay sessions"}
	command.AddCommand(newSessionsCampaignsCommand(), newSessionsPayloadsCommand(), newSessionsListCommand(), newSessionsShowCommand(), newSessionsTailCommand(),
		newSessionsReplayCommand(), newSessionsTopCommand(), newSessionsAbortsCommand(), newSessionsEscalateCommand(), newSessionsIndexCommand())
	return command
}

func newSessionsShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show ID", Short: "Print a session's commands, replies, uploads and handoffs", Args: cobra.ExactArgs(1)}
	asJSON := addJSONLinesFlag(command)
	isFull := command.Flags().Bool("full", false, "also print the data past 1,000 lines or 64 KiB of each reply or mail")
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		summary, err := log.resolveSession(ctx, arguments[0])
		if err != nil {
			return err
		}
		session, output := log.openSession(summary), command.OutOrStdout()
		session.IsAbridged = !*isFull
		if *asJSON {
			return session.ReadTimeline(ctx, func(item view.Item) error { return sanitize.WriteJSON(output, item) })
		}
		return session.WriteTranscript(ctx, output)
	})
	return command
}

func newSessionsIndexCommand() *cobra.Command {
	command := &cobra.Command{Use: "index", Short: "Update the index ahead of the commands that use it", Args: cobra.NoArgs}
	follow := command.Flags().Bool("follow", false, "keep the index current until interrupted")
	flags := setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		if !*follow {
			return log.catchUp(ctx, true)
		}
		log.setProgressHandler(nil)
		log.Follow(ctx)
		return nil
	})
	command.Flags().BoolVar(&flags.rebuild, "rebuild", false, "delete the index first")
	return command
}
