package cli

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/spf13/cobra"

	"decoysplice/internal/base/isolation"
	"decoysplice/internal/base/netio"
	"decoysplice/internal/cli/processors"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/decoy/sandbox/cgroup"
	"decoysplice/internal/node/decoyhost"
	"decoysplice/internal/protocol"
)

func newDecoyCommand() *cobra.Command {
	var configPath, name string
	command := &cobra.Command{
		Use:   "decoy --config FILE --name NAME",
		Short: "Run the emulators or sandbox machines of a decoy host",
		Args:  cobra.NoArgs,
	}
	logging := addLoggerFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := logging.installLogger(command, name); err != nil {
			return err
		}
		return runDecoyHost(command, configPath, name)
	}
	command.Flags().StringVar(&configPath, "config", config.FileName, "deployment `file`")
	command.Flags().StringVar(&name, "name", "", "this decoy host's `name` in the deployment file")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}

func runDecoyHost(command *cobra.Command, configPath, name string) error {
	deployment, err := config.Load(configPath)
	if err != nil {
		return err
	}
	settings, err := deployment.FindDecoyHost(name)
	if err != nil {
		return err
	}
	if settings.External != nil {
		return fmt.Errorf("decoy host %q is external and runs no decoysplice process", name)
	}
	defer reserveHeapHeadroom()()
	relaxTimers()
	// A full machine blocks in many system calls, each of which keeps a processor.
	if !slices.ContainsFunc(settings.Decoys, func(hosted config.Decoy) bool { return hosted.Tier == protocol.Full }) {
		go processors.AdaptCount(command.Context())
	} else {
		raiseSessionPriority()
	}
	if err := checkSlotCgroups(settings); err != nil {
		return err
	}
	server, err := decoyhost.New(deployment, settings)
	if err != nil {
		return err
	}
	listener, err := netio.Listen(netip.AddrPortFrom(settings.Address, settings.Port))
	if err == nil {
		server.Serve(command.Context(), listener)
	}
	return errors.Join(err, server.Close())
}

func checkSlotCgroups(host config.DecoyHost) error {
	hasSandboxes := slices.ContainsFunc(host.Decoys, func(hosted config.Decoy) bool {
		return hosted.Tier == protocol.Full && full.NeedsSandboxes(hosted.Protocols, host.Real)
	})
	if !hasSandboxes || slices.Contains(cgroup.Prepare(), "memory") {
		return nil
	}
	return isolation.CheckWeakness(errors.New("a slot can exhaust this host's memory, because no memory cgroup is delegated to this process (systemd: Delegate=yes)"))
}
