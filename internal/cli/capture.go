package cli

import (
	"context"
	"errors"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/node"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
)

func newCaptureCommand() *cobra.Command {
	command := newRoleCommand(pki.RoleCapture, "Run, inspect or retire a capture node", runCapture)
	command.AddCommand(newCaptureStatusCommand(), newCaptureRetireCommand(), newCaptureAcceptLossCommand())
	return command
}

func runCapture(command *cobra.Command, process roleProcess) error {
	relaxTimers()
	self, err := config.Find(process.deployment.Captures, process.node.Name)
	if err != nil {
		return err
	}
	// Listening first stops a second process of the same node before it opens the store.
	listener, err := netio.Listen(self.Address)
	if err != nil {
		return err
	}
	member, err := process.joinCluster(command.Context())
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	server, err := node.Open(node.Options{
		Self:        self,
		Nodes:       process.deployment.Captures,
		Controllers: process.deployment.Controllers,
		Credentials: process.credentials,
		Volume:      store.OpenVolume(self.Directory),
	})
	if err != nil {
		return errors.Join(fmt.Errorf("open capture directory %s: %w", self.Directory, err), listener.Close())
	}
	newestVersion := member.GetState().Version
	member.Watch(func(state control.State) {
		if state.Version < newestVersion { // The node may have left those settings long ago, with their retention and archive.
			return
		}
		server.SetControllers(state.Deployment.Controllers)
		server.SetNodes(state.Deployment.Captures)
		setStorage := server.SetStorage
		if state.Version == 0 { // The local file may be outdated, so only the controllers make records expire.
			setStorage = server.SetUnconfirmedStorage
		}
		if err := setStorage(state.Deployment.Storage); err != nil {
			member.RejectState(state, err)
		}
	})
	server.RegisterMetrics(process.monitor)
	server.Serve(command.Context(), listener)
	return nil
}

func newCaptureStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Print each capture node's space and replication state", Args: cobra.NoArgs}
	flags := addDeploymentFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		deployment, err := flags.loadDeployment()
		if err != nil {
			return err
		}
		credentials, err := loadUserCredentials(deployment)
		if err != nil {
			return err
		}
		var nodes []config.Node
		for _, capture := range deployment.Captures {
			nodes = append(nodes, capture.Node)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tMACHINE\tSTATE\tSTORED\tFREE\tBATCHES\tUNDER-REPLICATED\tCORRUPT\tLOST")
		for _, reply := range transport.NewStatusClient(command.Context(), credentials.ClientConfig(pki.RoleCapture)).CollectStatuses(nodes, record.BatchSet{}) {
			if reply.Err != nil {
				fmt.Fprintf(table, "%s\t%s\tunreachable\t-\t-\t-\t-\t-\t-\n", reply.Node.Name, reply.Node.Machine)
				err = errors.Join(err, fmt.Errorf("capture node %q: %w", reply.Node.Name, reply.Err))
				continue
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%d\n", reply.Node.Name, reply.Node.Machine, reply.DescribeState(),
				humanize.IBytes(uint64(reply.StoredBytes)), humanize.IBytes(uint64(reply.FreeBytes)), reply.BatchCount, reply.UnderReplicatedCount, reply.CorruptCount, reply.LostCount)
		}
		return errors.Join(table.Flush(), err)
	}
	return command
}

func newCaptureRetireCommand() *cobra.Command {
	command := &cobra.Command{Use: "retire NAME", Short: "Stop writes to a capture node and wait until two other machines hold its data", Args: cobra.ExactArgs(1)}
	flags := addDeploymentFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		deployment, err := flags.loadDeployment()
		if err != nil {
			return err
		}
		retiring, err := config.Find(deployment.Captures, arguments[0])
		if err != nil {
			return err
		}
		machines := make(map[string]bool)
		for _, other := range deployment.SelectCell(retiring.Cell).Captures {
			if other.Name != retiring.Name {
				machines[other.Machine] = true
			}
		}
		if len(machines) < replica.CopyCount {
			return fmt.Errorf("retiring %q would leave capture nodes on %d machine, expected at least %d in the cell %q", retiring.Name, len(machines), replica.CopyCount, retiring.Cell)
		}
		credentials, err := loadUserCredentials(deployment)
		if err != nil {
			return err
		}
		return retireCaptureNode(command, credentials, retiring.Node)
	}
	return command
}

func retireCaptureNode(command *cobra.Command, credentials *pki.Credentials, retiring config.Node) error {
	ctx, request := command.Context(), transport.Request{Operation: transport.OperationRetire, KeepsWritable: true}
	for reportedCount := uint64(0); ; {
		status, err := transport.RequestStatus(ctx, credentials.ClientConfig(pki.RoleCapture), retiring, request)
		switch {
		case err != nil:
			return fmt.Errorf("capture node %q: %w", retiring.Name, err)
		case status.Drained:
			_, err := fmt.Fprintf(command.OutOrStdout(), "%s is drained: remove it from the deployment and stop it\n", retiring.Name)
			return err
		case status.UnderReplicatedCount != reportedCount:
			reportedCount = status.UnderReplicatedCount
			fmt.Fprintf(command.OutOrStdout(), "%d batches remain\n", reportedCount)
		}
		if !sleep.For(ctx, time.Second) {
			return context.Cause(ctx)
		}
	}
}
