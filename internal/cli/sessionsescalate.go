package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/node/proxy"
	"decoysplice/internal/protocol"
)

// escalationTimeout bounds the wait for the commit of a manual handoff, which
// can follow an abort if the full machine was only slow.
const escalationTimeout = 10 * time.Second

func newSessionsEscalateCommand() *cobra.Command {
	command := &cobra.Command{Use: "escalate ID", Short: "Move a live session to a full machine (needs the operator's certificate)", Args: cobra.ExactArgs(1)}
	prefersWholeVM := command.Flags().Bool("whole-vm", false, "ask for a whole virtual machine in place of a slot")
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		summary, err := log.resolveSession(ctx, arguments[0])
		if err == nil {
			summary, err = log.escalateSession(ctx, summary, *prefersWholeVM)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Session %s is on full machine %s.\n", summary.ID, summary.Decoy)
		}
		return err
	})
	return command
}

func (l *indexedLog) escalateToSlot(ctx context.Context, summary index.Summary) (index.Summary, error) {
	return l.escalateSession(ctx, summary, false)
}

// escalateSession returns when the capture log shows the session on a full machine.
func (l *indexedLog) escalateSession(ctx context.Context, summary index.Summary, prefersWholeVM bool) (index.Summary, error) {
	if err := l.flags.requestEscalation(ctx, summary, prefersWholeVM); err != nil {
		return summary, err
	}
	for deadline := time.Now().Add(escalationTimeout); summary.Tier != string(protocol.Full); {
		if time.Now().After(deadline) || !summary.EndTime.IsZero() {
			return summary, fmt.Errorf("session %s is still on %s; its transcript has the cause", summary.ID, summary.Decoy)
		}
		sleep.For(ctx, index.PollInterval)
		err := l.Update(ctx)
		if err == nil {
			summary, err = l.FindSession(ctx, summary.ID.String())
		}
		if err != nil {
			return summary, fmt.Errorf("the handoff has started, but its outcome is unknown: %w", err)
		}
	}
	return summary, nil
}

func (f *deploymentFlags) requestEscalation(ctx context.Context, summary index.Summary, prefersWholeVM bool) error {
	cluster, err := f.connectToCluster()
	if err != nil {
		return err
	}
	node, found := cluster.deployment.FindNode(summary.Proxy)
	if !found {
		return fmt.Errorf("proxy %q of session %s is not in %s", summary.Proxy, summary.ID, cluster.deployment.Path)
	}
	client := rpc.NewClient(cluster.credentials.ClientConfig(pki.RoleProxy))
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, escalationTimeout)
	defer cancel()
	if _, err := proxy.EscalateSession.Call(ctx, client, node.Address.String(), proxy.Escalation{ID: summary.ID, PrefersWholeVM: prefersWholeVM}); err != nil {
		return fmt.Errorf("%s: %w", node.Name, err)
	}
	return nil
}
