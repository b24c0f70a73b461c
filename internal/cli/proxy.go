package cli

import (
	"github.com/spf13/cobra"

	"decoysplice/internal/control"
	"decoysplice/internal/pki"
	"decoysplice/internal/proxy"
)

func newProxyCommand() *cobra.Command {
	return newRoleCommand(pki.RoleProxy, "Run a proxy: terminate, record, vote on and hand off sessions", func(command *cobra.Command, process roleProcess) error {
		member, err := control.Join(command.Context(), process.deployment, process.credentials, process.node)
		if err != nil {
			return err
		}
		return proxy.Run(command.Context(), process.node, process.credentials, member)
	})
}
