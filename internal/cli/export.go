package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/export"
	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/view"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{Use: "export", Short: "Write sessions in the formats of other tools"}
	command.AddCommand(newExportCowrieCommand(), newExportSTIXCommand(), newExportAsciicastCommand(), newExportPcapngCommand(), newExportFilesCommand(),
		newExportWireCommand(), newExportBundleCommand(), newExportWebhookCommand())
	return command
}

func newExportCowrieCommand() *cobra.Command {
	command := &cobra.Command{Use: "cowrie", Short: "Write the events of matching sessions as Cowrie's JSON log", Args: cobra.NoArgs}
	filters := addFilterFlags(command)
	path := command.Flags().StringP("output", "o", "", "append to this `file`, resuming from FILE"+export.CheckpointSuffix+" (default: standard output)")
	follow := command.Flags().Bool("follow", false, "keep writing new events until interrupted")
	setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		filter, err := filters.parseFilter(ctx, log.Catalog)
		if err != nil {
			return err
		}
		if *path == "" {
			if !*follow {
				if filter, err = log.NarrowFilter(ctx, filter); err != nil {
					return err
				}
			}
			return log.readFeed(ctx, filter, index.Position{}, feedOptions{follow: *follow, stopsAtLoss: *follow}, func(page index.FeedPage) error {
				return log.writeItems(command.OutOrStdout(), page.Items, export.WriteCowrieEvent)
			})
		}
		file, err := export.OpenEventFile(*path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := file.BindFilter(filters.encodeCheckpointFilter()); err != nil {
			return err
		}
		return log.readFeed(ctx, filter, file.GetPosition(), feedOptions{follow: *follow, stopsAtLoss: true}, func(page index.FeedPage) error {
			if err := file.FollowRotation(); err != nil {
				return err
			}
			var lines bytes.Buffer
			if err := log.writeItems(&lines, page.Items, export.WriteCowrieEvent); err != nil || len(page.Items) == 0 && *follow {
				return err
			}
			return file.AppendPage(lines.Bytes(), page.Next)
		})
	})
	return command
}

func newExportSTIXCommand() *cobra.Command {
	command := &cobra.Command{Use: "stix", Short: "Write the addresses, URLs and file hashes of matching sessions as STIX 2.1 indicators", Args: cobra.NoArgs}
	filters, writeOutput := addFilterFlags(command), addOutputFlag(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		filter, err := filters.parseFilter(ctx, log.Catalog)
		if err == nil {
			filter, err = log.NarrowFilter(ctx, filter)
		}
		if err != nil {
			return err
		}
		var bundle export.Bundle
		err = log.readFeed(ctx, filter, index.Position{}, feedOptions{}, func(page index.FeedPage) error {
			for _, item := range page.Items {
				if err := bundle.AddItem(item); err != nil {
					return err
				}
			}
			return nil
		})
		if log.progress.clearLine(); err != nil {
			return err
		}
		return writeOutput(bundle.WriteJSON)
	})
	return command
}

func newExportAsciicastCommand() *cobra.Command {
	command := &cobra.Command{Use: "asciicast ID", Short: "Write a session as a terminal recording", Args: cobra.ExactArgs(1)}
	writeOutput := addOutputFlag(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		summary, err := log.resolveSession(ctx, arguments[0])
		if err != nil {
			return err
		}
		return writeOutput(func(output io.Writer) error { return export.WriteAsciicast(ctx, output, log.openSession(summary)) })
	})
	return command
}

func newExportWireCommand() *cobra.Command {
	command := &cobra.Command{Use: "wire ID", Short: "Write all bytes that the attacker of a session sent, without decrypting them", Args: cobra.ExactArgs(1)}
	writeOutput := addOutputFlag(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		summary, err := log.resolveSession(ctx, arguments[0])
		if err := cmp.Or(refuseTerminal(command), err); err != nil {
			return err
		}
		return writeOutput(func(output io.Writer) error { return export.WriteWire(ctx, output, log.openSession(summary)) })
	})
	return command
}

func newExportBundleCommand() *cobra.Command {
	command := &cobra.Command{Use: "bundle ID", Short: "Write the whole visit of a session as a ZIP file with a SHA-256 manifest", Args: cobra.ExactArgs(1)}
	writeOutput := addOutputFlag(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		summary, err := log.resolveSession(ctx, arguments[0])
		if err := cmp.Or(refuseTerminal(command), err); err != nil {
			return err
		}
		return writeOutput(func(output io.Writer) error {
			return export.WriteVisitBundle(ctx, output, log.Catalog, summary.ID, log.openSession)
		})
	})
	return command
}

func refuseTerminal(command *cobra.Command) error {
	if !command.Flags().Changed("output") && isTerminal(command.OutOrStdout()) {
		return fmt.Errorf("a %s file holds attackers' raw bytes; pass --output or redirect standard output", command.Name())
	}
	return nil
}

func newExportPcapngCommand() *cobra.Command {
	command := &cobra.Command{Use: "pcapng [ID...]", Short: "Write the named or matching sessions as synthesized packets", Args: cobra.ArbitraryArgs}
	filters, writeOutput := addFilterFlags(command), addOutputFlag(command)
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		if err := refuseTerminal(command); err != nil {
			return err
		}
		visitSessions, err := log.selectSessions(ctx, filters, arguments, false)
		if err != nil {
			return err
		}
		return writeOutput(func(output io.Writer) error {
			packets, err := export.NewPacketWriter(output)
			if err != nil {
				return err
			}
			err = visitSessions(view.Batch{Visit: func(session view.Session) error { return packets.WriteSession(ctx, session) }})
			return cmp.Or(err, packets.Flush())
		})
	})
	return command
}

func newExportFilesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "files [ID...] --output DIRECTORY", Args: cobra.ArbitraryArgs,
		Short: "Save the uploaded and written files of the named or matching sessions by SHA-256, and print a JSON line for each",
	}
	filters := addFilterFlags(command)
	outputDirectory := command.Flags().StringP("output", "o", "", "`directory` for the files")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		visitSessions, err := log.selectSessions(ctx, filters, arguments, len(arguments) == 0)
		if err != nil {
			return err
		}
		return visitSessions(view.Batch{ReadsReports: true, Visit: func(session view.Session) error {
			files, err := export.SaveAllFiles(ctx, *outputDirectory, session, strings.ToLower(filters.getFileHash()))
			for _, file := range files {
				log.progress.clearLine()
				err = cmp.Or(sanitize.WriteJSON(command.OutOrStdout(), file), err)
			}
			return err
		}})
	})
	return command
}

// addOutputFlag adds --output, and returns a function that runs write on that destination.
func addOutputFlag(command *cobra.Command) func(write func(io.Writer) error) error {
	path := command.Flags().StringP("output", "o", "", "write to this `file` (default: standard output)")
	return func(write func(io.Writer) error) error {
		buffered := bufio.NewWriter(command.OutOrStdout())
		if !command.Flags().Changed("output") {
			return cmp.Or(write(buffered), buffered.Flush())
		}
		file, err := os.OpenFile(*path, os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o640)
		if err != nil {
			return err
		}
		buffered.Reset(file)
		return cmp.Or(write(buffered), buffered.Flush(), file.Close())
	}
}

// selectSessions updates the index, and returns a function that passes the sessions with the ID prefixes
// to a batch, or else those that filters select. needsFiles omits those without an uploaded or written file.
func (l *indexedLog) selectSessions(ctx context.Context, filters filterFlags, prefixes []string, needsFiles bool) (func(view.Batch) error, error) {
	filter, err := filters.parseFilter(ctx, l.Catalog)
	if err == nil && len(prefixes) > 0 && !filter.IsEmpty() {
		err = errors.New("pass either session IDs or filters")
	}
	if needsFiles {
		filter = filter.RequireFiles()
	}
	if err == nil {
		err = l.catchUp(ctx, filter.UsesUploads())
	}
	named := make([]index.Summary, len(prefixes))
	for prefixIndex := 0; err == nil && prefixIndex < len(prefixes); prefixIndex++ {
		named[prefixIndex], err = l.findSession(ctx, prefixes[prefixIndex])
	}
	return func(batch view.Batch) (err error) {
		visit := batch.Visit
		batch.Visit = func(session view.Session) error {
			defer l.progress.addCount(1, "sessions exported")
			err := l.deferIncomplete(visit(session))
			if len(named) == 0 && errors.Is(err, view.ErrNoRecord) {
				return nil // The index outlives expired records. A loss is reported separately.
			}
			return err
		}
		addSession := func(summary index.Summary) error { return batch.AddSession(ctx, l.openSession(summary)) }
		if len(named) == 0 {
			err = l.deferIncomplete(l.ListSessions(ctx, filter, addSession))
		}
		for _, summary := range named {
			if err == nil {
				err = addSession(summary)
			}
		}
		if err != nil {
			return err
		}
		return batch.Flush(ctx)
	}, err
}
