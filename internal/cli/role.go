package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"decoysplice/internal/base/release"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/link"
)

// roleProcess is what the process of every role starts from.
type roleProcess struct {
	deployment  *config.Deployment
	node        config.Node
	credentials *pki.Credentials
	monitor     *monitor.Monitor
}

// joinCluster follows the controllers until ctx ends.
func (p roleProcess) joinCluster(ctx context.Context) (*control.Member, error) {
	member, err := control.Join(ctx, p.deployment, p.credentials, p.node)
	if err == nil {
		member.RegisterMetrics(p.monitor)
		member.HandleCalls(p.monitor.Calls)
	}
	return member, err
}

func (p roleProcess) startMonitor(ctx context.Context) error {
	listener, err := net.Listen("tcp", p.node.MetricsAddress().String())
	if err != nil {
		return fmt.Errorf("listen on the metrics_port: %w", err)
	}
	go func() {
		if err := p.monitor.Serve(ctx, listener, p.credentials); err != nil {
			slog.Error("metrics are no longer served", "error", err)
		}
	}()
	return nil
}

// newRoleCommand returns `decoysplice ROLE --config F --name N`. When run is
// called, the node's directory exists and the default logger names the node.
func newRoleCommand(role pki.Role, summary string, run func(*cobra.Command, roleProcess) error) *cobra.Command {
	var configPath, name string
	var logging *loggerFlags
	command := &cobra.Command{
		Use:   string(role) + " --config FILE --name NAME",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := logging.installLogger(command, name); err != nil {
				return err
			}
			process, err := loadRoleProcess(configPath, name, role)
			if err != nil {
				return err
			}
			if err := process.startMonitor(command.Context()); err != nil {
				return err
			}
			slog.Info("starting", "role", role, "version", release.GetVersion())
			return run(command, process)
		},
	}
	logging = addLoggerFlags(command)
	command.Flags().StringVar(&configPath, "config", config.FileName, "deployment `file`")
	command.Flags().StringVar(&name, "name", "", "this node's `name` in the deployment file")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}

func loadRoleProcess(configPath, name string, role pki.Role) (roleProcess, error) {
	deployment, err := config.Load(configPath)
	if err != nil {
		return roleProcess{}, err
	}
	node, _ := deployment.FindNode(name)
	if node.Role != role {
		return roleProcess{}, fmt.Errorf("%s has no %s with the name %q", configPath, role, name)
	}
	credentials, err := loadRoleCredentials(deployment, name, role)
	if err != nil {
		return roleProcess{}, err
	}
	nodeMonitor := monitor.New()
	nodeMonitor.AddGauge(linkVersionGauge, "Version of the link protocol. Nodes that differ in it must not run together.", func() float64 { return link.Version })
	return roleProcess{deployment: deployment, node: node, credentials: credentials, monitor: nodeMonitor}, os.MkdirAll(node.Directory, 0o700)
}

func loadRoleCredentials(deployment *config.Deployment, name string, role pki.Role) (*pki.Credentials, error) {
	credentials, err := pki.Load(deployment.PKIDirectory, name)
	if err == nil && credentials.Role != role {
		return nil, fmt.Errorf("the certificate of %q has role %q, expected %q", name, credentials.Role, role)
	}
	return credentials, err
}
