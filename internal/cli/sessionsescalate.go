package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/reader"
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
			summary, err = log.escalateSession(ctx, summary, *prefersWholeVM, func(cause string) bool {
				fmt.Fprintf(command.ErrOrStderr(), "The handoff has aborted: %s. Waiting for a late commit.\n", cause)
				return true
			})
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Session %s is on full machine %s.\n", summary.ID, summary.Decoy)
		}
		return err
	})
	return command
}

// escalateToSlot waits for no late commit, since the console shows that by itself.
func (l *indexedLog) escalateToSlot(ctx context.Context, summary index.Summary) (index.Summary, error) {
	return l.escalateSession(ctx, summary, false, func(string) bool { return false })
}

// escalateSession returns when the capture log shows the session on a full machine. It passes
// the cause of an abort to handleAbort, which reports whether to wait for a late commit.
func (l *indexedLog) escalateSession(ctx context.Context, summary index.Summary, prefersWholeVM bool, handleAbort func(cause string) bool) (index.Summary, error) {
	if err := l.flags.requestEscalation(ctx, summary, prefersWholeVM); err != nil {
		return summary, err
	}
	requestSequence, cause := summary.LastSequence, ""
	for deadline := time.Now().Add(escalationTimeout); summary.Tier != string(protocol.Full); {
		isWaiting := time.Now().Before(deadline) && summary.EndTime.IsZero()
		if latest, _ := l.FindAbortCause(ctx, summary.ID, requestSequence); sanitize.Escape(latest) != cause { // The update below reports a failed index.
			cause = sanitize.Escape(latest)
			isWaiting = isWaiting && handleAbort(cause)
		}
		if !isWaiting {
			return summary, fmt.Errorf("session %s is still on %s: %s", summary.ID, summary.Decoy, cmp.Or(cause, "its transcript has the cause"))
		}
		sleep.For(ctx, index.PollInterval)
		err := l.Update(ctx)
		if err == nil || errors.Is(err, reader.ErrIncomplete) { // Another cell may be missing.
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
