package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/webhook"
)

func newExportWebhookCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "webhook --url-file FILE --checkpoint FILE", Args: cobra.NoArgs,
		Short: "Post the escalations, alerts and new download URLs of matching sessions, until interrupted",
	}
	filters := addFilterFlags(command)
	urlPath := command.Flags().String("url-file", "", "`file` with the URL to post to, and a further line for each secret header")
	headers := command.Flags().StringArray("header", nil, "add this `header`, written as 'NAME: VALUE' (repeatable)")
	checkpointPath := command.Flags().String("checkpoint", "", "`file` that records what has been delivered; a new one starts at the end of the log")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("url-file"), command.MarkFlagRequired("checkpoint")))
	setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		filter, filterErr := filters.parseFilter(ctx, log.Catalog)
		endpoint, err := readSecretFile(*urlPath)
		if err := errors.Join(filterErr, err); err != nil {
			return err
		}
		findEnd := func() (index.Position, error) { return log.findEndPosition(ctx) }
		sender, err := webhook.Open(strings.Join(append([]string{endpoint}, *headers...), "\n"), *checkpointPath, findEnd)
		if err != nil {
			return err
		}
		sender.Filter = filter
		command.PrintErrln("Following the capture log; press Ctrl-C to stop.")
		err = log.readFeed(ctx, filter, sender.GetPosition(), feedOptions{follow: true, stopsAtLoss: true}, func(page index.FeedPage) error { return sender.SendPage(ctx, page) })
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
	return command
}
