package cli

import (
	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/node/controller"
)

func newControllerCommand() *cobra.Command {
	var trustsDisk bool
	command := newRoleCommand(pki.RoleController, "Run a controller: inventory, rules, membership and flow tables", func(command *cobra.Command, process roleProcess) error {
		node, err := config.Find(process.deployment.Controllers, process.node.Name)
		if err != nil {
			return err
		}
		return controller.Run(command.Context(), process.deployment, node, process.credentials, process.monitor, trustsDisk)
	})
	command.Flags().BoolVar(&trustsDisk, "trust-disk", false, "do not wait for a lost controller or for most nodes; can lose a change or a revocation if this disk was erased or restored")
	return command
}
