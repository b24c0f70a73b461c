package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/monitor"
)

const (
	maxConcurrentHealthChecks = 64
	// linkVersionGauge is absent from the releases up to 5e986ed4.
	linkVersionGauge = "link_version"
)

func newHealthCommand() *cobra.Command {
	command := &cobra.Command{Use: "health [NODE...]", Short: "Check that the named nodes, or all, are ready, and say why not", Args: cobra.ArbitraryArgs}
	flags := addDeploymentFlags(command)
	timeout := command.Flags().Duration("wait", 0, "retry for this `duration`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		clients, err := flags.connectToMonitors(arguments)
		if err != nil {
			return err
		}
		deadline, failures := time.Now().Add(*timeout), make([]error, len(clients))
		certificates, versions := make([]*x509.Certificate, len(clients)), make([]float64, len(clients))
		var checks errgroup.Group
		checks.SetLimit(maxConcurrentHealthChecks)
		for index, client := range clients {
			checks.Go(func() error {
				certificates[index], failures[index] = client.waitUntilReady(command.Context(), deadline)
				if failures[index] == nil && len(clients) > 1 {
					versions[index], failures[index] = client.readLinkVersion(command.Context())
				}
				return nil
			})
		}
		_ = checks.Wait() // No goroutine returns an error.
		for index, client := range clients {
			if failures[index] == nil && versions[index] < slices.Max(versions) {
				failures[index] = fmt.Errorf("node %q runs an earlier release than others, which cannot run beside it: restart it with their build", client.node.Name)
			}
			if failures[index] == nil {
				_, failures[index] = fmt.Fprintln(command.OutOrStdout(), client.node.Name, "is ready")
			}
		}
		warnAboutExpiry(command, flags, certificates)
		return errors.Join(failures...)
	}
	return command
}

// waitUntilReady also returns the node's certificate, if it has answered.
func (c monitorClient) waitUntilReady(ctx context.Context, deadline time.Time) (*x509.Certificate, error) {
	for {
		callContext, cancel := context.WithTimeout(ctx, monitorCallTimeout)
		certificate, err := monitor.CheckReadiness(callContext, c.credentials, c.node)
		if cancel(); err == nil || time.Now().After(deadline) || !sleep.For(ctx, clusterPollInterval) {
			return certificate, err
		}
	}
}

// readLinkVersion returns 0 for a release without linkVersionGauge.
func (c monitorClient) readLinkVersion(ctx context.Context) (float64, error) {
	metrics, err := c.fetchPath(ctx, "/metrics", 0)
	if err != nil {
		return 0, err
	}
	return monitor.SumGauge(metrics, linkVersionGauge)
}
