package pool

import (
	"context"
	"log/slog"
	"net"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/link"
)

func (a *agentLink) isLocal() bool { return a.node.Machine == a.pool.options.Machine }

// dialAgent uses TCP for a local agent whose Unix socket is out of reach, as it
// is in another container. maintainShortcut logs that.
func (a *agentLink) dialAgent(ctx context.Context, needsTCP bool) (net.Conn, error) {
	if a.isLocal() && !needsTCP {
		if conn, err := link.DialLocal(ctx, a.socketPath, a.pool.options.TLS); err == nil {
			return conn, nil
		}
	}
	socket, err := netio.Dial(ctx, a.node.Address)
	if err != nil {
		return nil, err
	}
	conn := pki.NewClientConn(netio.Wrap(socket), a.pool.options.TLS)
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return conn, nil
}

// updateShortcutsLocked keeps a shortcut to each available bundled host of a local agent.
// A virtual machine gets none, because a reset would leave it dead without notice.
func (a *agentLink) updateShortcutsLocked() {
	if !a.isLocal() {
		return
	}
	needed := map[string]bool{}
	for _, target := range a.members {
		if target.available && target.host.External == nil && !target.host.IsVM() {
			needed[target.host.Name] = true
		}
	}
	for hostName, stop := range a.shortcuts {
		if !needed[hostName] {
			stop()
			delete(a.shortcuts, hostName)
		}
	}
	for hostName := range needed {
		if a.shortcuts[hostName] == nil {
			ctx, stop := context.WithCancel(context.Background())
			client := a.client
			a.shortcuts[hostName] = stop
			a.pool.links.Go(func() { a.maintainShortcut(ctx, client, hostName) })
		}
	}
}

func (a *agentLink) maintainShortcut(ctx context.Context, client *link.Client, hostName string) {
	retry, isLogged := backoff.Backoff{Minimum: 100 * time.Millisecond, Maximum: 10 * time.Second}, false
	for ; ctx.Err() == nil; sleep.For(ctx, retry.RecordFailure()) {
		attempt, endAttempt := context.WithCancel(ctx)
		conns, err := link.RequestShortcut(attempt, a.socketPath, a.pool.options.TLS, hostName)
		if err == nil {
			retry.RecordSuccess()
			isLogged, err = false, client.ServeShortcut(ctx, hostName, conns)
		}
		endAttempt()
		if !isLogged && ctx.Err() == nil {
			slog.Warn("sessions of a local decoy host pass through its agent", "host", hostName, "cause", err)
		}
		isLogged = true
	}
}
