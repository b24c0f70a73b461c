package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// addUsageHint appends the usage of command to an error in its command line.
func addUsageHint(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nUsage: %s\nSee `%s --help`", err, command.UseLine(), command.CommandPath())
}

// explainArgumentErrors applies addUsageHint to the argument checks of all subcommands of parent.
func explainArgumentErrors(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if !command.Runnable() {
			rejectUnknownSubcommands(command)
		}
		if checkArguments := command.Args; checkArguments != nil {
			command.Args = func(_ *cobra.Command, arguments []string) error {
				return addUsageHint(command, checkArguments(command, arguments))
			}
		}
		explainArgumentErrors(command)
	}
}

// rejectUnknownSubcommands makes a mistyped subcommand of group an error. Cobra
// validates arguments only for runnable commands, and otherwise exits with 0.
func rejectUnknownSubcommands(group *cobra.Command) {
	group.Use += " COMMAND"
	group.Args = cobra.NoArgs
	group.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
}
