// Package cli implements the decoysplice command, one file per subcommand.
package cli

import "github.com/spf13/cobra"

// NewRootCommand returns the decoysplice command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "decoysplice",
		Short:         "Honeynet front door that moves live sessions from cheap decoys to full machines",
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addCommandGroup(root, "Try and set up:", newLabCommand(), newDoctorCommand(), newInitCommand(), newImageCommand(), newGuestCommand(), newEmulateCommand(), newPersonaCommand())
	addCommandGroup(root, "Analyze:", newSessionsCommand(), newConsoleCommand(), newExportCommand(), newEgressCommand())
	addCommandGroup(root, "Operate:", newStatusCommand(), newHealthCommand(), newConfigCommand(), newRulesCommand(), newDrainCommand(),
		newCertificatesCommand(), newFlowsCommand(), newMetricsCommand(), newProfileCommand())
	addCommandGroup(root, "Run a node:", newControllerCommand(), newSwitchCommand(), newProxyCommand(), newCaptureCommand(), newAgentCommand(), newIndexerCommand(), newDecoyCommand())
	root.AddCommand(newVersionCommand())
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetFlagErrorFunc(addUsageHint)
	explainArgumentErrors(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
