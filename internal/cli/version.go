package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"decoysplice/internal/base/release"
)

func formatVersion() string {
	return fmt.Sprintf("decoysplice %s (%s, %s/%s)", release.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this executable",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), formatVersion())
			return err
		},
	}
}
