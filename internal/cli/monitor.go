package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
)

const monitorCallTimeout = 10 * time.Second

// monitorClient calls the monitor of one node for a person.
type monitorClient struct {
	node        config.Node
	credentials *pki.Credentials
}

// connectToMonitors returns a client for each of names, or for every node if there is none.
func (f *deploymentFlags) connectToMonitors(names []string) (clients []monitorClient, err error) {
	deployment, err := f.loadDeployment()
	if err != nil {
		return nil, err
	}
	var nodes []config.Node
	for _, name := range names {
		node, found := deployment.FindNode(name)
		if !found {
			return nil, fmt.Errorf("%s has no controller, switch, proxy, capture node or agent with the name %q", deployment.Path, name)
		}
		nodes = append(nodes, node)
	}
	if len(names) == 0 {
		nodes = deployment.ListNodes()
	}
	credentials, err := loadUserCredentials(deployment)
	for _, node := range nodes {
		clients = append(clients, monitorClient{node: node, credentials: credentials})
	}
	return clients, err
}

// fetchPath allows the node workDuration in addition to the usual timeout.
func (c monitorClient) fetchPath(ctx context.Context, path string, workDuration time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, monitorCallTimeout+workDuration)
	defer cancel()
	return monitor.Fetch(ctx, c.credentials, c.node, path)
}

func newMetricsCommand() *cobra.Command {
	command := &cobra.Command{Use: "metrics NODE", Short: "Print a node's Prometheus metrics", Args: cobra.ExactArgs(1)}
	flags := addDeploymentFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		clients, err := flags.connectToMonitors(arguments)
		if err != nil {
			return err
		}
		body, err := clients[0].fetchPath(command.Context(), "/metrics", 0)
		if err == nil {
			_, err = command.OutOrStdout().Write(body)
		}
		return err
	}
	return command
}

func newProfileCommand() *cobra.Command {
	command := &cobra.Command{Use: "profile NODE", Short: "Save a running node's profile for `go tool pprof`", Args: cobra.ExactArgs(1)}
	flags := addDeploymentFlags(command)
	profileType := command.Flags().String("type", "cpu", "cpu, heap, allocs, goroutine, or trace for go tool trace")
	duration := command.Flags().Duration("duration", 10*time.Second, "length of a cpu profile or trace, in whole seconds")
	output := command.Flags().StringP("output", "o", "", "`file` to write (default NODE-TYPE.prof)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		query := fmt.Sprintf("?seconds=%d", max(*duration/time.Second, 1))
		name, ok := map[string]string{"cpu": "profile" + query, "trace": "trace" + query, "heap": "heap", "allocs": "allocs", "goroutine": "goroutine"}[*profileType]
		if !ok {
			return fmt.Errorf("--type is %q, expected cpu, heap, allocs, goroutine or trace", *profileType)
		}
		clients, err := flags.connectToMonitors(arguments)
		if err != nil {
			return err
		}
		profile, err := clients[0].fetchPath(command.Context(), monitor.ProfilePath+name, *duration)
		if err != nil {
			return err
		}
		path := cmp.Or(*output, clients[0].node.Name+"-"+*profileType+".prof")
		if err := os.WriteFile(path, profile, 0o600); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "Saved", path)
		return err
	}
	return command
}
