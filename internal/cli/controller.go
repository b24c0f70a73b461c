package cli

import (
	"github.com/spf13/cobra"

	"decoysplice/internal/config"
	"decoysplice/internal/control/controller"
	"decoysplice/internal/pki"
)

func newControllerCommand() *cobra.Command {
	return newRoleCommand(pki.RoleController, "Run a controller: inventory, rules, membership and flow tables", func(command *cobra.Command, process roleProcess) error {
		node, err := config.Find(process.deployment.Controllers, process.node.Name)
		if err != nil {
			return err
		}
		return controller.Run(command.Context(), process.deployment, node, process.credentials, process.monitor)
	})
}
