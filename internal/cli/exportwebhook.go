package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/webhook"
)

func newExportWebhookCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "webhook --url-file FILE --checkpoint FILE", Args: cobra.NoArgs,
		Short: "Post the escalations and new download URLs of matching sessions, until interrupted",
	}
	filters := addFilterFlags(command)
	urlPath := command.Flags().String("url-file", "", "`file` with the URL to post to")
	checkpointPath := command.Flags().String("checkpoint", "", "`file` that records what has been delivered; a new one starts at the end of the log")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("url-file"), command.MarkFlagRequired("checkpoint")))
	setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		filter, filterErr := filters.parseFilter()
		endpoint, err := readSecretFile(*urlPath)
		if err := errors.Join(filterErr, err); err != nil {
			return err
		}
		position, err := log.findEndPosition(ctx)
		if err != nil {
			return err
		}
		sender, err := webhook.Open(endpoint, *checkpointPath, position)
		if err != nil {
			return err
		}
		command.PrintErrln("Following the capture log; press Ctrl-C to stop.")
		err = log.readFeed(ctx, filter, sender.GetPosition(), feedOptions{follow: true, stopsAtLoss: true}, func(page index.FeedPage) error { return sender.SendPage(ctx, page) })
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
	return command
}
