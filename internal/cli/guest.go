package cli

import (
	"github.com/spf13/cobra"

	"decoysplice/internal/decoy/vm"
	"decoysplice/internal/node/vmguest"
)

func newGuestCommand() *cobra.Command {
	return &cobra.Command{Use: vm.GuestCommand + " SETTINGS", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		return vmguest.Run(command.Context(), arguments[0])
	}}
}
