package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/persona"
)

func newInitCommand() *cobra.Command {
	var computesHostKeys bool
	command := &cobra.Command{
		Use:   "init [DIRECTORY]",
		Short: "Create a deployment file, rules, certificates and the identity secret",
		Long: "Create a deployment file, rules, certificates and the identity secret. No file is overwritten,\n" +
			"so run it again after adding nodes, to issue their certificates.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return initializeDeployment(command, filepath.Join(append(arguments, config.FileName)...), computesHostKeys)
		},
	}
	command.Flags().BoolVar(&computesHostKeys, "host-keys", false, "also compute the RSA keys of all public addresses, so that no proxy has to")
	return command
}

func initializeDeployment(command *cobra.Command, path string, computesHostKeys bool) error {
	if err := createMissingFile(command, path, config.ExampleFile); err != nil {
		return err
	}
	deployment, err := config.Load(path)
	if err != nil {
		return err
	}
	if deployment.Rules != "" {
		if err := createMissingFile(command, deployment.Rules, rules.DefaultFile); err != nil {
			return err
		}
	}
	if _, err := persona.OpenIdentities(deployment.IdentityDirectory); err != nil {
		return err
	}
	if computesHostKeys {
		if err := deployment.ComputeHostKeys(command.Context()); err != nil {
			return err
		}
	}
	issuedCount, err := pki.IssueMissing(deployment.PKIDirectory, deployment.ListCertificateRoles())
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Certificates issued in %s: %d\nNext: edit %[3]s, then run `decoysplice config check --config %[3]s`.\n",
		deployment.PKIDirectory, issuedCount, path)
	return err
}

func createMissingFile(command *cobra.Command, path string, content []byte) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), "Creating", path)
	return atomicfile.Create(path, content, 0o644)
}
