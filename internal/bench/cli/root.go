// Package cli implements the decoybench command.
package cli

import (
	"github.com/spf13/cobra"

	"decoysplice/internal/bench/runner"
)

// NewRootCommand returns the decoybench command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "decoybench",
		Short:         "Run scripted attackers against a decoysplice lab and check the result",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newCheckCommand(), newPrepareCommand(), newHostCommand(), newReduceCommand(), newChildCommand(),
		newPeersCommand(), newSizesCommand(), newPeerCommand())
	return root
}

func newChildCommand() *cobra.Command {
	return &cobra.Command{
		Use:    runner.ChildCommandName + " TASK",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runner.RunChild(command.Context(), arguments[0], command.InOrStdin(), command.OutOrStdout())
		},
	}
}
