package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/view"
	"decoysplice/internal/config"
	"decoysplice/internal/inert"
	"decoysplice/internal/lab"
	"decoysplice/internal/pki"
	"decoysplice/internal/protocol/adapters"
)

// tablePageSize is the number of rows that are buffered to align their columns.
const tablePageSize = 1000

// logFlags selects the capture log that a command reads.
type logFlags struct {
	*deploymentFlags
	offline bool
}

func addLogFlags(command *cobra.Command) *logFlags {
	flags := &logFlags{deploymentFlags: addDeploymentFlags(command)}
	command.Flags().BoolVar(&flags.offline, "offline", false, "read the capture nodes' directories on this machine, as after a shutdown")
	return flags
}

func (f *logFlags) openLog() (*reader.Reader, *config.Deployment, error) {
	deployment, err := f.loadDeployment()
	if err != nil {
		return nil, nil, err
	}
	if f.offline || lab.IsStopped(filepath.Dir(deployment.Path)) {
		return reader.NewOffline(deployment.Captures), deployment, nil
	}
	credentials, err := loadUserCredentials(deployment)
	if err != nil {
		return nil, nil, err
	}
	return reader.NewLive(credentials.ClientConfig(pki.RoleCapture), deployment.Captures), deployment, nil
}

func newSessionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "sessions", Short: "Read sessions from the capture log"}
	command.AddCommand(newSessionsListCommand(), newSessionsShowCommand())
	return command
}

func newSessionsListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List live and ended sessions, oldest first", Args: cobra.NoArgs}
	flags := addLogFlags(command)
	asJSON := command.Flags().Bool("json", false, "print one JSON object a line")
	command.RunE = func(command *cobra.Command, _ []string) error {
		log, _, err := flags.openLog()
		if err != nil {
			return err
		}
		if *asJSON {
			output := bufio.NewWriter(command.OutOrStdout())
			err := view.ListSessions(command.Context(), log, func(summary view.Summary) error { return inert.WriteJSON(output, summary) })
			return errors.Join(err, output.Flush())
		}
		table, rowCount := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0), 0
		fmt.Fprintln(table, "ID\tSTART (UTC)\tDURATION\tPROTOCOL\tSOURCE\tTARGET\tTIER\tHANDOFF\tUSER")
		err = view.ListSessions(command.Context(), log, func(summary view.Summary) error {
			writeSessionRow(table, summary)
			if rowCount++; rowCount%tablePageSize == 0 {
				return table.Flush()
			}
			return nil
		})
		return errors.Join(err, table.Flush())
	}
	return command
}

func writeSessionRow(table io.Writer, summary view.Summary) {
	duration := "open"
	if !summary.EndTime.IsZero() {
		duration = summary.EndTime.Sub(summary.StartTime).Round(time.Millisecond).String()
	}
	fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%.64s\n", summary.ID, summary.StartTime.Format(time.DateTime), duration,
		summary.Protocol, summary.Source, summary.Target, summary.Tier, summary.Handoff, cmp.Or(inert.Escape(summary.User), "-"))
}

func newSessionsShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show ID", Short: "Print a session's commands, replies and handoffs", Args: cobra.ExactArgs(1)}
	flags := addLogFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := record.Parse(arguments[0])
		if err != nil {
			return err
		}
		log, deployment, err := flags.openLog()
		if err != nil {
			return err
		}
		return view.WriteTranscript(command.Context(), command.OutOrStdout(), log, id, adapters.New(deployment.Protocols))
	}
	return command
}
