package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"decoysplice/internal/decoy/sandbox/image"
)

func newImageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "image",
		Short: "Print the path of the full machines' image, after building it if it is missing",
		Long: `Print the path of the full machines' image, after building it if it is missing.

The image is one archive of a Debian 12 server. On a host without network access,
copy it to the same path, or name a copy in the environment variable ` + image.PathVariable + `
or in the "image" key of the decoy host.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := image.Locate(command.Context(), "")
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		},
	}
	command.AddCommand(newImageExportCommand())
	return command
}
