package learn

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const leaseRetryInterval, warningInterval = 100 * time.Millisecond, 20 * time.Second

// LearnDecoy learns from the deployment's full machine decoyName, whose slots it
// leases from the agent. The default for options.Protocols is all that it serves.
func LearnDecoy(ctx context.Context, deployment *config.Deployment, decoyName string, options Options) (*persona.Persona, error) { //nolint:revive // a variant of Learn
	agent, host, member, err := findFullMachine(deployment, decoyName)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.Load(deployment.PKIDirectory, config.OperatorName)
	if err != nil {
		return nil, err
	}
	decoys := pool.New(pool.Options{TLS: credentials.ClientConfig(pki.RoleAgent), GracePeriod: deployment.Sessions.LeaseGracePeriod})
	defer decoys.Close()
	decoys.SetAgents([]config.Agent{agent}, pool.Position{})
	if len(options.Protocols) == 0 {
		options.Protocols = slices.DeleteFunc(deployment.ListProtocols(), func(name string) bool { return !host.ServesProtocol(member, name) })
	}
	open := func(binding protocol.Binding) (protocol.Conn, error) {
		return waitForLease(ctx, decoys, pool.Request{Tier: protocol.Full, Decoy: decoyName, Binding: binding}, host.GetVM().StartTimeout)
	}
	if host.IsSingleSlot() {
		open = serializeSessions(open, options.Protocols...)
	}
	learned, err := Learn(ctx, open, options)
	if err == nil && host.External != nil && slices.Contains(options.Protocols, "ssh") {
		learned.Services["ssh"]["version"], err = readSSHVersion(ctx, open, cmp.Or(host.External.Services["ssh"].Port, 22))
	}
	return learned, err
}

// readSSHVersion asks from inside, because only its agent reaches the machine's port.
func readSSHVersion(ctx context.Context, open Opener, port uint16) (string, error) {
	s := &service{ServiceReport: ServiceReport{Protocol: "ssh"}, openFull: watchReplies(open, DefaultReplyTimeout)}
	client, err := probe.Open(ctx, s.openSession, protocol.Binding{Login: protocol.Login{User: "root"}})
	if err != nil {
		return "", err
	}
	banner := client.RunCommand(fmt.Sprint("head -n 1 < /dev/tcp/127.0.0.1/", port)).GetText(shell.KindData)
	return strings.TrimSpace(banner), client.Close()
}

func findFullMachine(deployment *config.Deployment, name string) (config.Agent, config.DecoyHost, config.Decoy, error) {
	var names []string
	for _, agent := range deployment.Agents {
		for _, host := range agent.Hosts {
			for _, member := range host.Decoys {
				if member.Tier != protocol.Full {
					continue
				}
				if member.Name == name {
					return agent, host, member, nil
				}
				names = append(names, member.Name)
			}
		}
	}
	return config.Agent{}, config.DecoyHost{}, config.Decoy{}, fmt.Errorf("no full machine has the name %q, expected one of %q", name, names)
}

// waitForLease repeats request while the machine boots, is reset or is occupied.
func waitForLease(ctx context.Context, decoys *pool.Pool, request pool.Request, timeout time.Duration) (protocol.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	warnings := rate.Sometimes{Interval: warningInterval}
	for startTime := time.Now(); ; {
		lease, err := decoys.Open(ctx, request)
		if err == nil {
			return lease, nil
		}
		if time.Since(startTime) > warningInterval {
			warnings.Do(func() { slog.Warn("still waiting for a slot; the agent's log has the cause", "error", err) })
		}
		sleep.For(ctx, leaseRetryInterval)
		if ctx.Err() != nil {
			return nil, fmt.Errorf("no slot within %s, for which the agent's log has the cause: %w", timeout, err)
		}
	}
}
