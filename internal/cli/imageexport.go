package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/vm"
)

func newImageExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --config FILE --agent NAME --output DIRECTORY",
		Short: "Write the bundled guest, and the libvirt domains of an agent's hosts",
		Args:  cobra.NoArgs,
	}
	configPath := command.Flags().String("config", config.FileName, "deployment `file`")
	agentName := command.Flags().String("agent", "", "the agent's `name` in the deployment file")
	directory := command.Flags().String("output", "", "`directory` that QEMU can read")
	cobra.CheckErr(command.MarkFlagRequired("agent"))
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		hosts, err := listLibvirtGuests(*configPath, *agentName)
		if err != nil {
			return err
		}
		paths, err := vm.ExportGuests(command.Context(), hosts, *directory)
		if err != nil {
			return err
		}
		for _, path := range paths {
			fmt.Fprintln(command.OutOrStdout(), path)
		}
		return nil
	}
	return command
}

func listLibvirtGuests(configPath, agentName string) ([]config.DecoyHost, error) {
	deployment, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	agent, err := config.Find(deployment.Agents, agentName)
	if err != nil {
		return nil, err
	}
	hosts := slices.DeleteFunc(agent.Hosts, func(host config.DecoyHost) bool { return host.GetVM().Libvirt == nil || host.External != nil })
	if len(hosts) == 0 {
		return nil, fmt.Errorf("agent %q has no host with both port and vm.libvirt", agentName)
	}
	for _, host := range hosts {
		if host.Image != hosts[0].Image {
			return nil, fmt.Errorf("hosts %q and %q have different images, expected one", hosts[0].Name, host.Name)
		}
		if err := config.CheckGuestAddress(host.Address); err != nil {
			return nil, fmt.Errorf("host %q: %w", host.Name, err)
		}
	}
	return hosts, nil
}
