package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/runner"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/lab"
)

// prepareFlags holds the flags that size a run and its lab.
type prepareFlags struct {
	command          *cobra.Command
	settings         history.Settings
	lab              lab.Options
	warmup, duration time.Duration
	randomFaultCount int
	protocols        []string
}

func addPrepareFlags(command *cobra.Command) *prepareFlags {
	p := &prepareFlags{command: command}
	flags := command.Flags()
	flags.Float64Var(&p.settings.Overrides.Scale, "scale", 1, "factor for sessions, bandwidth, sources and decoys")
	flags.BoolVar(&p.settings.Pacing, "pacing", true, "pace the replies of cheap decoys")
	flags.Float64Var(&p.settings.SampleShare, "sample-share", 1, "share of the non-escalating sessions whose evidence is kept")
	flags.DurationVar(&p.warmup, "warmup", 0, "replace the workload's warmup_s")
	flags.DurationVar(&p.duration, "duration", 0, "replace the workload's duration_s")
	flags.StringSliceVar(&p.protocols, "protocols", nil, "skip the scripts of other protocols, which makes the run invalid")
	flags.IntVar(&p.randomFaultCount, "random-faults", 0, "replace the workload's faults with this number of random ones")
	flags.Uint64Var(&p.settings.Overrides.FaultSeed, "fault-seed", 0, "seed of --random-faults")
	flags.IntVar(&p.lab.SwitchCount, "switches", 1, "number of switches; their hosts run the attackers")
	flags.IntVar(&p.lab.CellCount, "cells", 0, "number of cells (default 1)")
	flags.IntVar(&p.lab.AgentCount, "agents", 0, "number of agents (default 1 per host, at least 2)")
	flags.IntVar(&p.lab.ProxyCount, "proxies", 0, "number of proxies (default 1 per 2,000 sessions or per host, at least 2)")
	flags.IntVar(&p.lab.CaptureCount, "captures", 0, "number of capture nodes (default 1 per host, at least 3)")
	flags.DurationVar(&p.settings.HoldTimeout, "hold-timeout", 0, "replace the time for which a trigger waits for the full machine")
	flags.Uint16Var(&p.lab.Steering.MTU, "public-mtu", 0, "MTU between attackers and proxies (default 1500)")
	flags.DurationVar(&p.settings.FollowerDebt, "follower-debt", 0, "replace the replay debt at which proxies open a follower")
	return p
}

func (p *prepareFlags) prepareRun(directory, workloadPath string) error {
	overrides := &p.settings.Overrides
	if p.command.Flags().Changed("warmup") {
		overrides.Warmup = &p.warmup
	}
	if p.command.Flags().Changed("duration") {
		overrides.Duration = &p.duration
	}
	if p.command.Flags().Changed("random-faults") {
		overrides.RandomFaultCount = &p.randomFaultCount
	}
	available := append(lab.ListAvailableProtocols(), workload.Telnet)
	for _, protocol := range p.protocols {
		if !slices.Contains(available, protocol) {
			return fmt.Errorf("--protocols has %q, but this machine can serve only %v", protocol, available)
		}
	}
	if overrides.Protocols = p.protocols; len(p.protocols) == 0 {
		overrides.Protocols = available
	}
	return runner.Prepare(p.command.Context(), directory, workloadPath, p.settings, p.lab)
}

func newPrepareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prepare FILE DIR",
		Short: "Write the directory of a run on several hosts, to be copied to each",
		Args:  cobra.ExactArgs(2),
	}
	prepare := addPrepareFlags(command)
	flags := command.Flags()
	hosts := flags.StringArray("host", nil, "ADDRESS or ADDRESS=ROLE,...; once for each host")
	flags.Uint16Var(&prepare.lab.HostTunnelPort, "tunnel-port", lab.DefaultHostTunnelPort, "UDP port of the tunnel between the hosts")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		for _, host := range *hosts {
			prepare.lab.Hosts = append(prepare.lab.Hosts, lab.ParseHost(host))
		}
		return prepare.prepareRun(arguments[1], arguments[0])
	}
	return command
}
