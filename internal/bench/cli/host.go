package cli

import (
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/bench/runner"
)

// addBinaryFlag defaults to the decoysplice beside this executable, and
// otherwise to the one in PATH.
func addBinaryFlag(command *cobra.Command, binary *string) {
	defaultPath := "decoysplice"
	if executable, err := os.Executable(); err == nil {
		sibling := filepath.Join(filepath.Dir(executable), defaultPath)
		if _, err := os.Stat(sibling); err == nil {
			defaultPath = sibling
		}
	}
	command.Flags().StringVar(binary, "binary", defaultPath, "the decoysplice executable to test")
}

func newHostCommand() *cobra.Command {
	var options runner.HostOptions
	var startSeconds int64
	command := &cobra.Command{
		Use:   "host DIR",
		Short: "Run this host's nodes, attackers and faults of a prepared run",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory, options.StartTime = arguments[0], time.Unix(startSeconds, 0)
			return runner.RunHost(command.Context(), options)
		},
	}
	addBinaryFlag(command, &options.Binary)
	command.Flags().IntVar(&options.HostIndex, "index", 0, "position of this host among the --host flags of prepare, from 0")
	command.Flags().Int64Var(&startSeconds, "start-time", 0, "Unix time at which the run starts on all hosts")
	command.Flags().StringVar(&options.DataDirectory, "data-directory", "", "new directory for the nodes' data, on the disk that faults act on")
	cobra.CheckErr(command.MarkFlagRequired("start-time"))
	return command
}

func newReduceCommand() *cobra.Command {
	var selectionRoot string
	command := &cobra.Command{
		Use:   "reduce DIR",
		Short: "Write this host's evidence of a finished run to DIR/" + runner.EvidenceDirectoryName,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runner.ReduceHost(command.Context(), arguments[0], selectionRoot)
		},
	}
	command.Flags().StringVar(&selectionRoot, "selections", "", "directory with all hosts' selection files, which make sampled evidence smaller")
	return command
}
