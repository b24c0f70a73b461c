package cli

import (
	"github.com/spf13/cobra"

	"decoysplice/internal/cli/processors"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/node/proxy"
)

func newProxyCommand() *cobra.Command {
	return newRoleCommand(pki.RoleProxy, "Run a proxy: terminate, record, vote on and hand off sessions", func(command *cobra.Command, process roleProcess) error {
		defer reserveHeapHeadroom()()
		go processors.AdaptCount(command.Context())
		member, err := process.joinCluster(command.Context())
		if err != nil {
			return err
		}
		return proxy.Run(command.Context(), process.node, process.credentials, member, process.monitor)
	})
}
