package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/pki"
)

func newCaptureAcceptLossCommand() *cobra.Command {
	command := &cobra.Command{Use: "accept-loss", Short: "Stop reporting the records that have lost all their copies so far", Args: cobra.NoArgs}
	flags := addDeploymentFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := flags.connectToCluster()
		if err != nil {
			return err
		}
		tlsConfig, request := cluster.credentials.ClientConfig(pki.RoleCapture), transport.Request{Operation: transport.OperationAcceptLoss}
		for _, capture := range cluster.deployment.Captures {
			if _, err := transport.RequestStatus(command.Context(), tlsConfig, capture.Node, request); err != nil {
				return fmt.Errorf("capture node %q: %w", capture.Name, err)
			}
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "Earlier losses are no longer reported. Transcripts still mark their gaps.")
		return err
	}
	return command
}
