package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

// labFlags holds the flags that describe a lab.
type labFlags struct {
	options        lab.Options
	rulesPath      string
	attachmentPath string
	pacing         bool
}

func addLabFlags(command *cobra.Command) *labFlags {
	f, flags := &labFlags{}, command.Flags()
	flags.IntVar(&f.options.IndexerCount, "indexers", 0, "number of indexers in each cell, at most one beside each capture node")
	flags.IntVar(&f.options.CellCount, "cells", 0, "number of cells; each of several has 3 proxies, capture nodes and agents by default (default 1)")
	flags.IntVar(&f.options.SwitchCount, "switches", 0, "number of switches (default 1)")
	flags.IntVar(&f.options.ProxyCount, "proxies", 0, "number of proxies (default 2, or one per host)")
	flags.IntVar(&f.options.CaptureCount, "captures", 0, "number of capture nodes (default 3, or one per host)")
	flags.IntVar(&f.options.AgentCount, "agents", 0, "number of agents (default 2, or one per host)")
	flags.StringToIntVar(&f.options.CheapCounts, "cheap", nil, "cheap decoys as `protocol=count,...`; without it, 3 of each available protocol but telnet")
	flags.IntVar(&f.options.FullCount, "full", 0, "number of full machines (default 2, or one per agent)")
	flags.IntVar(&f.options.FullSessionLimit, "full-session-limit", 0, "sessions per full machine (default 100)")
	flags.IntVar(&f.options.VMCount, "vms", 0, "number of QEMU guests with slots, which replace the other full machines for SSH")
	flags.IntVar(&f.options.WholeVMCount, "whole-vms", 0, "number of further guests that each take one visit, with root over the kernel")
	flags.DurationVar(&f.options.StartTimeout, "start-timeout", 0, fmt.Sprintf("how long the lab may take to start (default %s)", lab.DefaultStartTimeout))
	flags.BoolVar(&f.options.Real, "real", false, "run OpenSSH and Postfix on the full machines; needs root")
	flags.BoolVar(&f.options.AllServices, "all-services", false, "give one address SSH, Telnet, SMTP, PostgreSQL and MySQL, on one machine; needs root")
	flags.BoolVar(&f.options.AllPorts, "all-ports", false, "record the first bytes of connections to every other TCP port")
	flags.BoolVar(&f.options.Variety, "variety", true, "give each address its own hardware, users and bait")
	flags.StringVar(&f.attachmentPath, "attach", "", "`file` that lists your own servers, which replace bundled decoys")
	flags.StringVar(&f.rulesPath, "rules", "", "rules `file` that replaces the shipped rules")
	flags.BoolVar(&f.pacing, "pacing", true, "delay cheap decoys' replies as a full machine would")
	flags.DurationVar(&f.options.Sessions.FollowerDebt, "follower-debt", 0, "replay debt at which a session gets a follower")
	flags.StringVar((*string)(&f.options.Sessions.AckGate), "ack-gate", "", "filter of the ACK gate: auto, ebpf or nfqueue (default auto)")
	flags.BoolVar(&f.options.Sessions.PacketSplice, "packet-splice", false, "forward the segments of handed-off plaintext sessions")
	flags.DurationVar(&f.options.ReturnTTL, "return-ttl", 10*time.Minute, "how long a handed-off slot is kept for its attacker")
	return f
}

func (f *labFlags) buildOptions(directory string) (options lab.Options, err error) {
	options = f.options
	options.Directory, options.Sessions.DisablePacing = directory, !f.pacing
	if f.attachmentPath != "" {
		if options.Attachment, err = lab.LoadAttachment(f.attachmentPath); err != nil {
			return options, err
		}
	}
	if f.rulesPath == "" {
		return options, nil
	}
	if options.Rules, err = os.ReadFile(f.rulesPath); err == nil {
		_, err = rules.Parse(f.rulesPath, options.Rules)
	}
	return options, err
}

const detachUsage = "return when the lab serves and leave it running"

func newLabUpCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "up", Short: "Generate a lab on this machine and start it", Args: cobra.NoArgs}
	flags := addLabFlags(command)
	command.Flags().BoolVar(&flags.options.Detach, "detach", false, detachUsage)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := flags.buildOptions(*directory)
		if err != nil {
			return err
		}
		return runLab(command, lab.Up, options)
	}
	return command
}

func newLabGenerateCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:     "generate",
		Short:   "Write a lab's files, to edit them or to copy them to several hosts",
		Example: "  decoysplice lab generate --dir lab --host a=switch,controller --host b --host c",
		Args:    cobra.NoArgs,
	}
	flags := addLabFlags(command)
	hosts := command.Flags().StringArray("host", nil, "a host as `address[=role,...]`; repeat it for each host")
	command.Flags().Uint16Var(&flags.options.HostTunnelPort, "host-tunnel-port", lab.DefaultHostTunnelPort, "UDP `port` of the tunnel between hosts")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := flags.buildOptions(*directory)
		if err != nil {
			return err
		}
		for _, text := range *hosts {
			options.Hosts = append(options.Hosts, lab.ParseHost(text))
		}
		return lab.Generate(command.Context(), options)
	}
	return command
}

func newLabStartCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "start", Short: "Start this host's part of a generated lab", Args: cobra.NoArgs}
	var options lab.Options
	command.Flags().BoolVar(&options.Detach, "detach", false, detachUsage)
	command.Flags().IntVar(&options.HostIndex, "host-index", 0, "this machine's `index` among the hosts, from 0")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Directory = *directory
		return runLab(command, lab.Start, options)
	}
	return command
}

func runLab(command *cobra.Command, start func(context.Context, lab.Options) (*lab.Lab, error), options lab.Options) error {
	ctx := command.Context()
	command.PrintErrln("Starting the lab and learning its persona...")
	if options.VMCount+options.WholeVMCount > 0 {
		command.PrintErrf("Without KVM that takes a few minutes. %s shows the progress.\n", filepath.Join(options.Directory, lab.LogDirectoryName, "learn.log"))
	}
	running, err := start(ctx, options)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if err := printLabSummary(command.OutOrStdout(), running, options.Directory); err != nil || options.Detach {
		return err
	}
	command.PrintErrln("Press Ctrl-C to stop the lab.")
	if running.Wait(ctx) == nil {
		command.PrintErrln("The lab has stopped.")
	}
	return running.Down()
}

func printLabSummary(output io.Writer, running *lab.Lab, directory string) error {
	status, err := running.Status()
	if err != nil {
		return err
	}
	if err := printTables(output, tabulateServices(status.Services)); err != nil {
		return err
	}
	fmt.Fprintf(output, "\nLogs: %s\n", filepath.Join(directory, lab.LogDirectoryName))
	for _, service := range status.Services {
		if service.Protocol == "ssh" {
			fmt.Fprintf(output, "Try:  %s lab exec --dir %s attacker -- ssh -o UserKnownHostsFile=%s %s@%s\n",
				os.Args[0], directory, filepath.Join(directory, "known_hosts"), service.User, service.Address)
			break
		}
	}
	return nil
}
