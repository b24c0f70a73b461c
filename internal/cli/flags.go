package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/lab"
)

// deploymentFlags selects the deployment on which a person's command acts.
type deploymentFlags struct {
	directory  string
	configPath string
}

// addDeploymentFlags adds --dir and --config. If they select a running lab, the
// command runs in the lab's operator namespace, where it reaches the nodes.
func addDeploymentFlags(command *cobra.Command) *deploymentFlags {
	flags := &deploymentFlags{}
	command.Flags().StringVar(&flags.directory, "dir", "", "`directory` of a lab, or of "+config.FileName)
	command.Flags().StringVar(&flags.configPath, "config", "", "deployment `file` (default \""+config.FileName+"\")")
	command.MarkFlagsMutuallyExclusive("dir", "config")
	command.PreRunE = func(*cobra.Command, []string) error { return flags.enterLab() }
	return flags
}

func (f *deploymentFlags) enterLab() error {
	running, err := lab.Open(filepath.Dir(f.getConfigPath()))
	if errors.Is(err, lab.ErrNotRunning) {
		return nil
	}
	if err != nil || running.IsInside(lab.OperatorNamespace) {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return running.Exec(lab.OperatorNamespace, append([]string{binary}, os.Args[1:]...), false)
}

func (f *deploymentFlags) getConfigPath() string {
	return cmp.Or(f.configPath, filepath.Join(f.directory, config.FileName))
}

func (f *deploymentFlags) loadDeployment() (*config.Deployment, error) {
	if _, err := os.Stat(f.getConfigPath()); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s does not exist: name a lab with --dir, or a deployment file with --config", f.getConfigPath())
	}
	return config.Load(f.getConfigPath())
}

// loadUserCredentials returns the operator's credentials if their key is
// present, and otherwise the analyst's.
func loadUserCredentials(deployment *config.Deployment) (*pki.Credentials, error) {
	// Outside its namespaces, a lab's addresses may belong to other machines.
	if directory := filepath.Dir(deployment.Path); lab.IsStopped(directory) {
		return nil, fmt.Errorf("%w in %s", lab.ErrNotRunning, directory)
	}
	credentials, err := pki.Load(deployment.PKIDirectory, config.OperatorName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return pki.Load(deployment.PKIDirectory, config.AnalystName)
	}
	return credentials, err
}
