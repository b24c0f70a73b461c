package cli

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/lab"
)

// logFlags selects the capture log that a command reads.
type logFlags struct {
	*deploymentFlags
	offline bool
}

func addLogFlags(command *cobra.Command) *logFlags {
	flags := &logFlags{deploymentFlags: addDeploymentFlags(command)}
	command.Flags().BoolVar(&flags.offline, "offline", false, "read the capture nodes' directories on this machine, as after a shutdown")
	return flags
}

func (f *logFlags) openLog() (*reader.Reader, *config.Deployment, error) {
	deployment, err := f.loadDeployment()
	if err != nil {
		return nil, nil, err
	}
	if f.offline || lab.IsStopped(filepath.Dir(deployment.Path)) {
		return reader.NewOffline(deployment.Captures), deployment, nil
	}
	credentials, err := loadUserCredentials(deployment)
	if err != nil {
		return nil, nil, err
	}
	return reader.NewLive(credentials.ClientConfig(pki.RoleCapture), deployment.Captures), deployment, nil
}
