package proxy

import (
	"context"
	"errors"
	"slices"
	"sync"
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

// inspectionTimeout bounds the wait for a proxy that a switch has lost, and for the other switches.
const inspectionTimeout = time.Second

// inspectFlows asks such a proxy what it serves through other switches. It only avoids
// needless takeovers: the safety of one does not depend on it.
var inspectFlows = rpc.Method[inspectionRequest, inspection]{Path: "/v1/inspect-flows", Roles: []pki.Role{pki.RoleProxy}}

type inspectionRequest struct {
	Switch string       `json:"switch"`
	Flows  []steer.Flow `json:"flows"`
}

type inspection struct {
	// ServedFlows are the requested flows that another switch carries.
	ServedFlows []steer.Flow `json:"served_flows"`
}

// selectLostFlows returns the flows to take over.
func (s *server) selectLostFlows(ctx context.Context, switchName string, loss steer.Loss) map[steer.Flow]bool {
	deployment, isLost := s.settings.Load().deployment, steer.NewFlowSet(loss.Flows)
	replicated := s.moves.listReplicatedFlows(loss.Proxy)
	isRunning := !loss.HasExited && s.moves.isReceivingFrom(loss.Proxy)
	if len(replicated) == 0 {
		return nil
	}
	if isRunning && len(deployment.Switches) > 1 {
		if result, err := s.inspectOwner(ctx, switchName, loss); err == nil {
			for _, flow := range result.ServedFlows {
				delete(isLost, flow)
			}
			return isLost
		}
	}
	// The switch that knew the other flows may be down, or have rebooted.
	hasOtherFlows := slices.ContainsFunc(replicated, func(flow steer.Flow) bool { return !isLost[flow] })
	if !hasOtherFlows {
		return isLost
	}
	if !loss.HasExited {
		probeContext, _, cancel := s.probeOwner(ctx, loss.Proxy)
		defer cancel()
		if s.isLiveOnAnySwitch(probeContext, loss.Proxy) {
			return isLost
		}
	}
	return steer.NewFlowSet(replicated)
}

func (s *server) inspectOwner(ctx context.Context, switchName string, loss steer.Loss) (inspection, error) {
	owner, err := config.Find(s.settings.Load().deployment.Proxies, loss.Proxy)
	if err != nil {
		return inspection{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	return inspectFlows.Call(ctx, s.moves.proxies, owner.Address.String(), inspectionRequest{Switch: switchName, Flows: loss.Flows})
}

func (s *server) inspectFlows(_ context.Context, _ string, request inspectionRequest) (inspection, error) {
	served := slices.DeleteFunc(request.Flows, func(flow steer.Flow) bool { return !s.isOnOtherSwitch(flow, request.Switch) })
	return inspection{ServedFlows: served}, nil
}

// isOnOtherSwitch reports whether the latest packet of flow did not come through switchName.
func (s *server) isOnOtherSwitch(flow steer.Flow, switchName string) bool {
	node, err := steer.FindSwitch(s.settings.Load().deployment.Switches, flow)
	return err == nil && node.Name != switchName
}

// isLiveOnAnySwitch ignores the switches that do not answer.
func (s *server) isLiveOnAnySwitch(ctx context.Context, proxyName string) bool {
	return slices.ContainsFunc(s.collectHealth(ctx, proxyName), func(health flowtable.Health) bool { return health != flowtable.Dead })
}

// collectHealth returns the view of each switch that answers.
func (s *server) collectHealth(ctx context.Context, proxyName string) (views []flowtable.Health) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range s.settings.Load().deployment.Switches {
		calls.Go(func() {
			if health, err := steer.GetHealth.Call(ctx, s.moves.switches, node.Address.String(), proxyName); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				views = append(views, health)
			}
		})
	}
	calls.Wait()
	return views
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
