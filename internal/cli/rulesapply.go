package cli

import (
	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/control"
)

func newRulesApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply [FILE]",
		Short: "Validate a rules file and load it on all proxies, without ending a session",
		Long: "Validate a rules file and load it on all proxies, without ending a session.\n" +
			"FILE defaults to the deployment's rules file, or else the shipped rules.",
		Args: cobra.MaximumNArgs(1),
	}
	flags := addDeploymentFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := flags.connectToCluster()
		if err != nil {
			return err
		}
		deployment := *cluster.deployment
		if len(arguments) > 0 {
			deployment.Rules = arguments[0]
		}
		settings, err := control.ReadSettings(&deployment)
		if err != nil {
			return err
		}
		return cluster.applyChange(command, control.Change{Rules: settings.Rules})
	}
	return command
}
