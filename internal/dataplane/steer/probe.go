package steer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

const (
	probeInterval = 100 * time.Millisecond
	// silenceTimeout is the time without an answer after which a proxy gets no
	// new flows.
	silenceTimeout = 400 * time.Millisecond
	// probeTimeout replaces a connection before TCP's backoff grows long.
	probeTimeout = 2 * time.Second
)

var probeProxy = rpc.Method[struct{}, bool]{Path: "/v1/probe", Roles: []pki.Role{pki.RoleSwitch}}

// ServeProbes tells switches whether the proxy accepts sessions, until ctx ends.
// It must run for as long as the proxy has sessions: a switch takes a refused
// connection for the end of the process. mux holds the proxy's calls for people.
func ServeProbes(ctx context.Context, address netip.AddrPort, credentials *pki.Credentials, healthy func() bool, mux *http.ServeMux) error {
	listener, err := tls.Listen("tcp", address.String(), credentials.ServerConfig(pki.RoleSwitch, pki.RoleOperator, pki.RoleAnalyst))
	if err != nil {
		return fmt.Errorf("listen for probes: %w", err)
	}
	probeProxy.Handle(mux, func(context.Context, string, struct{}) (bool, error) { return healthy(), nil })
	return rpc.Serve(ctx, listener, mux)
}

// healthUnknown is the health of a proxy before the first probe has ended.
const healthUnknown flowtable.Health = "unknown"

// prober follows the health of one proxy.
type prober struct {
	stop context.CancelFunc

	mutex      sync.Mutex
	lastResult flowtable.Health
	// silence grows by ticks, not with the clock, so a switch that was itself
	// paused does not blame its proxies.
	silence time.Duration
}

func startProber(ctx context.Context, client *rpc.Client, address netip.AddrPort) *prober {
	ctx, stop := context.WithCancel(ctx)
	p := &prober{stop: stop, lastResult: healthUnknown}
	go func() {
		ticks := time.Tick(probeInterval)
		for ; ctx.Err() == nil; <-ticks {
			callContext, cancel := context.WithTimeout(ctx, probeTimeout)
			p.recordResult(probeProxy.Call(callContext, client, address.String(), struct{}{}))
			cancel()
		}
	}()
	return p
}

func (p *prober) recordResult(ready bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		p.lastResult = flowtable.Dead
	case err != nil:
	case ready:
		p.lastResult, p.silence = flowtable.Ready, 0
	default:
		p.lastResult, p.silence = flowtable.Unready, 0
	}
}

// advanceTick adds one probeInterval of silence and returns the health.
func (p *prober) advanceTick(evictionTimeout time.Duration) flowtable.Health {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.silence += probeInterval
	switch {
	case p.lastResult == flowtable.Dead || p.silence > evictionTimeout:
		return flowtable.Dead
	case p.silence > silenceTimeout:
		return flowtable.Silent
	default:
		return p.lastResult
	}
}
