package cli

import (
	"net/http"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/link/witness"
)

func newSwitchCommand() *cobra.Command {
	return newRoleCommand(pki.RoleSwitch, "Run a switch: steer attackers' flows to proxies", func(command *cobra.Command, process roleProcess) error {
		relaxTimers()
		node, err := config.Find(process.deployment.Switches, process.node.Name)
		if err != nil {
			return err
		}
		member, err := process.joinCluster(command.Context())
		if err != nil {
			return err
		}
		mux := http.NewServeMux()
		defer witness.Start(command.Context(), mux, node.Node, member, process.monitor)()
		return steer.RunSwitch(command.Context(), node, process.credentials, member.GetState, process.monitor, mux)
	})
}
