// Package cli implements the decoysplice command, one file per subcommand.
package cli

import "github.com/spf13/cobra"

// NewRootCommand returns the decoysplice command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "decoysplice",
		Short:         "Honeynet front door that moves live sessions from cheap decoys to full machines",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newInitCommand(), newConfigCommand(), newStatusCommand(), newFlowsCommand(), newDrainCommand())
	root.AddCommand(newHealthCommand(), newMetricsCommand(), newProfileCommand(), newVersionCommand())
	root.AddCommand(newControllerCommand(), newSwitchCommand(), newLabCommand())
	root.AddCommand(newRulesCommand(), newPersonaCommand())
	root.AddCommand(newCaptureCommand(), newSessionsCommand(), newExportCommand(), newConsoleCommand())
	root.AddCommand(newProxyCommand())
	root.AddCommand(newAgentCommand(), newDecoyCommand(), newDoctorCommand(), newEgressCommand())
	for _, command := range root.Commands() {
		if !command.Runnable() {
			rejectUnknownSubcommands(command)
		}
	}
	return root
}

// rejectUnknownSubcommands makes a mistyped subcommand of group an error. Cobra
// validates arguments only for runnable commands, and otherwise exits with 0.
func rejectUnknownSubcommands(group *cobra.Command) {
	group.Args = cobra.NoArgs
	group.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
}
