package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/steer"
)

func newFlowsCommand() *cobra.Command {
	command := &cobra.Command{Use: "flows", Short: "Show what each switch has installed, and why", Args: cobra.NoArgs}
	flags := addDeploymentFlags(command)
	asJSON := command.Flags().Bool("json", false, "print one JSON object per switch")
	listFlows := command.Flags().Bool("connections", false, "list each open connection with its proxy")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := flags.connectToCluster()
		if err != nil {
			return err
		}
		reports, err := cluster.collectFlows(command.Context(), steer.FlowsRequest{ListFlows: *listFlows})
		var tables [][][]any
		for _, report := range reports {
			if *asJSON {
				err = errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(report))
			} else {
				tables = append(tables, tabulateFlows(report)...)
			}
		}
		return errors.Join(err, printTables(command.OutOrStdout(), tables...))
	}
	return command
}

func tabulateFlows(report steer.FlowsReport) [][][]any {
	services := [][]any{{fmt.Sprintf("%s has table %s", report.Switch, report.Version)}, {"ADDRESSES", "PORT", "PROTOCOL", "PERSONA", "HASH"}}
	for _, service := range report.Services {
		for _, port := range service.Ports.ListRanges() {
			hash := "addresses and ports"
			if flowtable.HashesAddressesOnly(service.Ports[port]) {
				hash = "addresses"
			}
			services = append(services, []any{service.Addresses, port, service.Ports[port], service.Persona, hash})
		}
	}
	proxies := [][]any{{"PROXY", "WEIGHT", "NEW FLOWS", "OPEN FLOWS", "REASON"}}
	flows := [][]any{{"SOURCE", "TARGET", "PROXY"}}
	for _, proxy := range report.Proxies {
		share := fmt.Sprintf("%.1f%%", 100*float64(proxy.BucketCount)/flowtable.BucketCount)
		proxies = append(proxies, []any{proxy.Name, proxy.Weight, share, proxy.FlowCount, explainShare(proxy) + explainCell(proxy.Cell, report.Cells)})
		for _, flow := range proxy.Flows {
			flows = append(flows, []any{flow.Source, flow.Target, proxy.Name})
		}
	}
	if len(flows) == 1 {
		return [][][]any{services, proxies}
	}
	return [][][]any{services, proxies, flows}
}

var healthDescriptions = map[flowtable.Health]string{
	flowtable.Unready: " (cannot accept sessions)",
	flowtable.Silent:  " (does not answer probes, keeps its flows)",
	flowtable.Dead:    " (exited or timed out, its flows are reset)",
}

func explainCell(name string, active []config.CellShare) string {
	switch {
	case len(active) == 0:
		return ""
	case slices.ContainsFunc(active, func(cell config.CellShare) bool { return cell.Name == name }):
		return ", in " + name
	default:
		return ", in the drained cell " + name
	}
}

func explainShare(proxy steer.ProxyReport) string {
	reason := string(proxy.Health) + healthDescriptions[proxy.Health]
	if proxy.Drained {
		reason += ", drained"
	}
	if !proxy.Registered {
		reason += ", not registered"
	}
	if proxy.BucketCount > 0 && (proxy.Drained || proxy.Health != flowtable.Ready) {
		reason += ", used because no better proxy is left"
	}
	return reason
}
