package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/cpuload"
	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/protocol/event"
)

// steering is the proxy's side of its relation to the switches.
type steering struct {
	endpoint   *steer.Endpoint
	kernelErr  steer.KernelError
	lag        settingsLag
	cpuPercent atomic.Int32
	logLatency atomic.Int64
	// isShedding is set while sessions move to other proxies because of this one's load.
	isShedding atomic.Bool
	// closedClaims maps the steer.Flow of a closed connection to its steer.Claim, until
	// the kernel has delivered its output.
	closedClaims sync.Map
}

// maintainKernelState restores what other programs remove, until ctx ends.
func (s *server) maintainKernelState(ctx context.Context) {
	for sleep.For(ctx, steer.RestoreInterval) {
		err := errors.Join(s.steering.endpoint.RestoreKernelState(), s.gate.RestoreKernelState(), steer.CheckConntrack())
		if s.splicer != nil {
			err = errors.Join(err, s.splicer.RestoreKernelState())
		}
		if ctx.Err() == nil {
			s.steering.kernelErr.Set(err)
		}
	}
}

// checkSteering says why attackers' packets do not reach the proxy, or its sessions leave it.
func (s *server) checkSteering() error {
	if s.steering.isShedding.Load() {
		return errors.New("overloaded: the proxy is far busier or slower than the others, and moves sessions to them")
	}
	return errors.Join(s.steering.kernelErr.Get(), s.steering.endpoint.CheckContact(), s.checkSettings())
}

func (s *server) checkSettings() error {
	return s.steering.lag.checkVersion(s.steering.endpoint.GetSettingsVersion())
}

// measureCPU follows the whole machine, since the proxy's capture node and cheap
// decoys may run there too.
func (s *server) measureCPU(ctx context.Context) {
	go cpuload.WatchUsage(ctx, s.pressure.ObserveCPULoad)
	cpuload.Watch(ctx, func(percent int) { s.steering.cpuPercent.Store(int32(percent)) })
}

func (s *server) measureLogLatency(ctx context.Context) {
	// minimumCount is the smallest sample on which steering relies.
	const interval, decay, minimumCount = time.Second, 0.9, 100
	var previous writer.Statistics
	var squareSum, count float64
	for sleep.For(ctx, interval) {
		current := s.capture.GetStatistics()
		squareSum = decay*squareSum + float64(current.SquaredLatencySum-previous.SquaredLatencySum)
		count = decay*count + float64(current.InteractiveCount-previous.InteractiveCount)
		previous = current
		if count < minimumCount {
			s.steering.logLatency.Store(0)
		} else {
			s.steering.logLatency.Store(int64(math.Sqrt(squareSum/count) * float64(time.Microsecond)))
		}
	}
}

func (s *server) getProbeStatus() flowtable.Status {
	connectionPercent := 100 * s.admission.countConnections() / s.settings.Load().deployment.Sessions.ConnectionLimit
	return flowtable.Status{
		Incarnation: uint64(s.startTime.UnixNano()),
		IsReady:     s.checkSettings() == nil && s.isReady() && s.steering.kernelErr.Get() == nil,
		LoadPercent: uint8(failpoint.Override("load-percent", min(max(int(s.steering.cpuPercent.Load()), connectionPercent), math.MaxUint8), s.node.Name)),
		HomesDigest: s.shards.computeHomesDigest(s.placement.Load()),
		LogLatency:  failpoint.Override("log-latency", time.Duration(s.steering.logLatency.Load())),
		HasStandbys: s.hasStandbys(),
	}
}

// hasStandbys is false with the packet splice, whose sessions cannot move.
func (s *server) hasStandbys() bool {
	return s.splicer == nil && !s.settings.Load().deployment.Sessions.DisableTakeover && s.placement.Load().CountInCell > 1 && s.standbys.CountUnprotected() == 0
}

func (s *server) handleSwitchCalls(mux *http.ServeMux) {
	steer.RecordLoss.Handle(mux, func(ctx context.Context, _ string, loss steer.Loss) (struct{}, error) {
		if !loss.HasExited && s.isLiveOnAnySwitch(ctx, loss.Proxy) {
			return struct{}{}, fmt.Errorf("a switch still reaches %s", loss.Proxy)
		}
		go s.dismissProxy(loss.Proxy, loss.Time)
		return struct{}{}, s.recordLoss(ctx, loss)
	})
	steer.FreeTuples.Handle(mux, freeTuples)
	steer.AbortFlows.Handle(mux, s.abortFlows)
	steer.LocateFlows.Handle(mux, s.locateFlows)
	steer.FindSockets.Handle(mux, s.findSockets)
}

func (s *server) recordLoss(ctx context.Context, loss steer.Loss) error {
	stream := s.capture.OpenStream(record.NewSessionID())
	defer stream.Close()
	return stream.WaitDurable(ctx, stream.AppendEvent(event.ProxyLoss{Proxy: loss.Proxy, Before: loss.Time}))
}

// dismissProxy follows the takeovers of a lost proxy.
func (s *server) dismissProxy(proxyName string, lossTime time.Time) {
	// joinDelay lets the requests of the adopted sessions reach the owners of their visits first.
	const joinDelay = 500 * time.Millisecond
	if sleep.For(s.moves.ctx, joinDelay) {
		s.visits.DismissProxy(s.moves.ctx, proxyName, lossTime)
	}
}

func (s *server) abortFlows(_ context.Context, caller string, loss steer.Loss) (struct{}, error) {
	isReset, lossTime := steer.NewFlowSet(loss.Flows), time.Now().Add(-loss.Age)
	if loss.HasExited {
		go s.dismissProxy(s.node.Name, s.startTime)
	}
	for key := range s.connections.Range {
		switch c := key.(*connection); {
		case s.isOnOtherSwitch(c.getFlow(), caller): // The flow may have moved to caller, which reset it.
			go c.probeClient()
		case isReset[c.getFlow()] && !c.arrivalTime.After(lossTime): // A later connection only has the same tuple.
			go c.abortSession(errProxyLost)
		}
	}
	slog.Info("a switch had lost this proxy", "switch", caller, "age", loss.Age, "reset_count", len(loss.Flows), "taken_count", len(loss.TakenFlows))
	tuples := map[rawtcp.Tuple]bool{}
	for _, flow := range loss.TakenFlows { // Some sessions have closed already, because their leases were fenced.
		tuples[flow.GetTuple()] = true
	}
	if err := rawtcp.DestroyOrphans(tuples); err != nil {
		slog.Warn("cannot free the sockets of sessions that have moved", "error", err)
	}
	return struct{}{}, nil
}

func freeTuples(_ context.Context, _ string, flows []steer.Flow) (_ struct{}, err error) {
	for _, flow := range flows {
		err = cmp.Or(steer.ReplyRoute.DestroyClosedSocket(flow.GetTuple()), err)
	}
	return struct{}{}, err
}

func (s *server) locateFlows(_ context.Context, _ string, flows []steer.Flow) (claims []steer.Claim, _ error) {
	isRequested := steer.NewFlowSet(flows)
	for key := range s.connections.Range {
		if c := key.(*connection); isRequested[c.getFlow()] {
			epoch, _ := c.getOwnerEpoch()
			claims = append(claims, steer.Claim{Flow: c.getFlow(), Epoch: epoch})
		}
	}
	return claims, nil
}

// findSockets includes the connections that are not accepted yet, and closed ones with output left.
func (s *server) findSockets(_ context.Context, _ string, flows []steer.Flow) ([]steer.Flow, error) {
	isOpen, err := rawtcp.ListOpenTuples()
	for key := range s.connections.Range { // A packet-spliced session does not use its socket.
		isOpen[key.(*connection).getFlow().GetTuple()] = true
	}
	return slices.DeleteFunc(flows, func(flow steer.Flow) bool { return !isOpen[flow.GetTuple()] }), err
}

// getOwnerEpoch also reports whether no move is under way. A claim would decide that move.
func (c *connection) getOwnerEpoch() (epoch uint32, isRunning bool) {
	r := c.relay.Load()
	if r == nil {
		return 0, true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.owner.epoch, r.owner.phase != ownerInDoubt
}

// waitForTakeover gives the switches time to notice the end of an earlier process.
// Otherwise this one would reset the sessions that a backup can continue.
func waitForTakeover(ctx context.Context) {
	if _, err := net.InterfaceByName(steer.TunnelName); err == nil {
		sleep.For(ctx, 5*flowtable.ProbeInterval)
	}
}

func (c *connection) getFlow() steer.Flow {
	return steer.Flow{Source: c.binding.Source, Target: c.binding.Target}
}
