package cli

import (
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"decoysplice/internal/bench/runner"
)

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run FILE",
		Short: "Start a lab on this host, run a workload, check it and tear down",
		Args:  cobra.ExactArgs(1),
	}
	var host runner.HostOptions
	prepare, check := addPrepareFlags(command), addCheckFlags(command)
	addBinaryFlag(command, &host.Binary)
	command.Flags().StringVar(&host.Directory, "keep", "", "run in this new directory and keep it, with logs and evidence")
	command.Flags().DurationVar(&host.ResourceInterval, "resource-interval", 0, "sample each node's resources at this interval, and fail if one grows")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if host.Directory == "" {
			if host.Directory, err = os.MkdirTemp("", "decoybench-"); err != nil {
				return err
			}
			defer os.RemoveAll(host.Directory)
		}
		if err := prepare.prepareRun(host.Directory, arguments[0]); err != nil {
			return err
		}
		if err := runner.RunHost(command.Context(), host); err != nil {
			return err
		}
		slog.Info("checking the run")
		if err := runner.ReduceHost(command.Context(), host.Directory, ""); err != nil {
			return err
		}
		return check.checkRun(filepath.Join(host.Directory, runner.EvidenceDirectoryName), command.OutOrStdout())
	}
	return command
}
