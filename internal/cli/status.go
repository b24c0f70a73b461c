package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
)

// clusterStatus is the output of `decoysplice status`.
type clusterStatus struct {
	Version int64 `json:"version"`
	// FileApplied is true if the local deployment file is the cluster's inventory.
	FileApplied bool         `json:"file_applied"`
	Drained     []string     `json:"drained"`
	Nodes       []nodeStatus `json:"nodes"`

	inventory *config.Deployment
}

type nodeStatus struct {
	Name    string   `json:"name"`
	Role    pki.Role `json:"role"`
	Address string   `json:"address"`
	// State is "up", "down", or "outdated" if the node uses another version.
	State   string `json:"state"`
	Failure string `json:"failure,omitempty"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show which nodes are up and have the current settings", Args: cobra.NoArgs}
	flags := addDeploymentFlags(command)
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := flags.connectToCluster()
		if err != nil {
			return err
		}
		status, err := cluster.collectStatus(command.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(status)
		}
		return printTables(command.OutOrStdout(), status.buildTables()...)
	}
	return command
}

func (c *clusterClient) collectStatus(ctx context.Context) (clusterStatus, error) {
	agreed, err := control.Call(ctx, c.controllers, control.GetStatus, struct{}{})
	if err != nil {
		return clusterStatus{}, err
	}
	inventory, err := agreed.Settings.ParseInventory(c.deployment.Path)
	if err != nil {
		return clusterStatus{}, err
	}
	status := clusterStatus{
		inventory:   inventory,
		Version:     agreed.Settings.Version,
		FileApplied: bytes.Equal(yamlfile.NormalizeText(inventory.Source), yamlfile.NormalizeText(c.deployment.Source)),
		Drained:     append([]string{}, agreed.Settings.Drained...),
	}
	available := control.ListAvailableControllers(ctx, inventory.Controllers, c.credentials)
	for _, node := range inventory.ListNodes() {
		entry := nodeStatus{Name: node.Name, Role: node.Role, Address: node.Address.String(), State: "down"}
		if report, ok := agreed.Members[node.Name]; ok && (report.SettingsVersion != status.Version || report.Failure != "") {
			entry.State, entry.Failure = "outdated", report.Failure
		} else if ok || slices.Contains(available, node.Name) {
			entry.State = "up"
		}
		status.Nodes = append(status.Nodes, entry)
	}
	return status, nil
}

func (s clusterStatus) buildTables() [][][]any {
	summary := [][]any{{"Settings version:", s.Version}}
	if len(s.Drained) > 0 {
		summary = append(summary, []any{"Drained:", strings.Join(s.Drained, ", ")})
	}
	if !s.FileApplied {
		summary = append(summary, []any{"Local file:", "differs from the cluster's inventory; see `decoysplice config apply`"})
	}
	nodes := [][]any{{"NODE", "ROLE", "ADDRESS", "STATE"}}
	for _, node := range s.Nodes {
		if node.Failure != "" {
			node.State += ": " + strconv.Quote(node.Failure)
		}
		nodes = append(nodes, []any{node.Name, node.Role, node.Address, node.State})
	}
	return [][][]any{summary, nodes}
}
