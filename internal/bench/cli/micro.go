package cli

import (
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/bench/micro"
)

func addMicroFlags(command *cobra.Command, defaultRoundCount int, onlyUsage string) *micro.Options {
	options := &micro.Options{}
	addBinaryFlag(command, &options.Binary)
	command.Flags().IntVar(&options.RoundCount, "rounds", defaultRoundCount, "number of rounds")
	command.Flags().StringSliceVar(&options.Only, "only", nil, onlyUsage)
	return options
}

func newPeersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "peers",
		Short: "Compare one proxy core with HAProxy and an x/crypto/ssh relay (needs root)",
		Args:  cobra.NoArgs,
	}
	options := addMicroFlags(command, 7, "run only these of the comparisons tcp, ssh and memory")
	command.Flags().DurationVar(&options.Duration, "duration", 2*time.Second, "length of each measurement of exchanges")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return micro.ComparePeers(command.Context(), *options, command.OutOrStdout())
	}
	return command
}

func newSizesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sizes",
		Short: "Time each protocol, votes and both splice modes at three sizes (needs root)",
		Args:  cobra.NoArgs,
	}
	options := addMicroFlags(command, 3, "run only these scenarios, named as in the output")
	sizeCount := command.Flags().Uint("sizes", 3, "number of sizes, from the smallest")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return micro.MeasureSizes(command.Context(), *options, int(*sizeCount), command.OutOrStdout())
	}
	return command
}

func newPeerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    micro.PeerCommandName + " DIR NAME BACKEND",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			return micro.RunPeer(command.Context(), arguments[0], arguments[1], arguments[2], command.OutOrStdout())
		},
	}
}
