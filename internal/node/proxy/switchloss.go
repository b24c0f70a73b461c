package proxy

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/dataplane/steer"
)

// healthTimeout bounds the wait for the switches' views of a proxy.
const healthTimeout = time.Second

// errProxyLost has the reason that exports give for a session without a close record.
var errProxyLost = errors.New("proxy_lost")

// evacuateFlows asks a proxy to transfer the sessions that depend on the named switch, which has lost it.
var evacuateFlows = rpc.Method[string, struct{}]{Path: "/v1/evacuate-flows", Roles: []pki.Role{pki.RoleProxy}}

// takeOverSessions returns once this proxy has claimed what it can continue of the lost one's flows.
func (s *server) takeOverSessions(ctx context.Context, switchName string, loss steer.Loss) (struct{}, error) {
	deployment := s.settings.Load().deployment
	owner, err := config.Find(deployment.Proxies, loss.Proxy)
	// An owner that runs may still serve through another switch.
	if err == nil && len(deployment.Switches) > 1 && !loss.HasExited && s.standbys.IsReceivingFrom(loss.Proxy) {
		callContext, cancel := context.WithTimeout(ctx, peerCallTimeout)
		defer cancel()
		if _, err := evacuateFlows.Call(callContext, s.moves.proxies, owner.Address.String(), switchName); err == nil {
			return struct{}{}, nil
		}
	}
	s.standbys.TakeOver(ctx, loss.Proxy, loss.HasExited)
	return struct{}{}, nil
}

func (s *server) evacuateFlows(ctx context.Context, _, switchName string) (struct{}, error) {
	const attemptCount = 5
	isStranded := func(r *relay) bool { return !s.isOnOtherSwitch(r.getFlow(), switchName) }
	for attempt := 1; transferRelays(ctx, s.listRelays(isStranded), math.MaxInt) != nil && attempt < attemptCount; attempt++ {
		sleep.For(ctx, drainInterval)
	}
	return struct{}{}, nil
}

// isOnOtherSwitch reports whether the latest packet of flow did not come through switchName.
func (s *server) isOnOtherSwitch(flow steer.Flow, switchName string) bool {
	node, err := steer.FindSwitch(s.settings.Load().deployment.Switches, flow)
	return err == nil && node.Name != switchName
}

// isLiveOnAnySwitch ignores the switches that do not answer.
func (s *server) isLiveOnAnySwitch(ctx context.Context, proxyName string) bool {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	var isLive atomic.Bool
	var calls sync.WaitGroup
	for _, node := range s.settings.Load().deployment.Switches {
		calls.Go(func() {
			if health, err := steer.GetHealth.Call(ctx, s.moves.switches, node.Address.String(), proxyName); err == nil && health != flowtable.Dead {
				isLive.Store(true)
			}
		})
	}
	calls.Wait()
	return isLive.Load()
}

// probeClient sends keepalives until the client answers. One that was reset answers
// with a reset, which ends the session.
func (c *connection) probeClient() {
	const pollInterval = 250 * time.Millisecond
	raw, err := c.tcp.SyscallConn()
	if err != nil || c.isProbing.Swap(true) {
		return
	}
	defer c.isProbing.Store(false)
	swapOption := func(option, value int) (previous int) {
		_ = rawtcp.Control(raw, func(fd int) (err error) { // An error means a closed socket.
			previous, err = unix.GetsockoptInt(fd, unix.SOL_TCP, option)
			return errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_TCP, option, value))
		})
		return previous
	}
	startTime := time.Now()
	// A lost keepalive is repeated soon, and a silent client keeps about the default time.
	const probeCount, intervalSeconds = 127, 5
	defer swapOption(unix.TCP_KEEPCNT, swapOption(unix.TCP_KEEPCNT, probeCount))
	defer swapOption(unix.TCP_KEEPINTVL, swapOption(unix.TCP_KEEPINTVL, intervalSeconds))
	defer swapOption(unix.TCP_KEEPIDLE, swapOption(unix.TCP_KEEPIDLE, 1))
	for sleep.For(c.socket.ctx, pollInterval) {
		if time.Duration(c.getTCPInfo().Last_ack_recv)*time.Millisecond <= time.Since(startTime) {
			return
		}
	}
}
