package steer

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
	"decoysplice/internal/cluster/rpc"
)

func TestSilentProxyKeepsFlowsUntilEvictionTimeout(t *testing.T) {
	p := &prober{}
	p.recordResult(true, nil)
	firstTick := map[flowtable.Health]int{}
	for tick := 1; tick <= 40; tick++ {
		p.recordResult(false, context.DeadlineExceeded)
		if health := p.advanceTick(3 * time.Second); firstTick[health] == 0 {
			firstTick[health] = tick
		}
	}
	if firstTick[flowtable.Silent] != 5 || firstTick[flowtable.Dead] != 31 {
		t.Errorf("first ticks = %v, expected silent at 5 and dead at 31", firstTick)
	}
	if p.recordResult(true, nil); p.advanceTick(3*time.Second) != flowtable.Ready {
		t.Error("an answer did not make the proxy ready")
	}
}

func TestProberFollowsProxy(t *testing.T) {
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(256)), 1}), 7430)
	authority := pkitest.New(t)
	credentials := authority.Issue("proxy-1", pki.RoleProxy)
	ctx, stopProxy := context.WithCancel(t.Context())
	var healthy atomic.Bool
	go func() { _ = ServeProbes(ctx, address, credentials, healthy.Load, http.NewServeMux()) }()
	p := startProber(t.Context(), rpc.NewClient(authority.Issue("switch-1", pki.RoleSwitch).ClientConfig(pki.RoleProxy)), address)
	waitForHealth := func(expected flowtable.Health) {
		testenv.WaitUntil(t, "the proxy is "+string(expected), func() bool { return p.advanceTick(24*time.Hour) == expected })
	}
	waitForHealth(flowtable.Unready)
	healthy.Store(true)
	waitForHealth(flowtable.Ready)
	stopProxy()
	waitForHealth(flowtable.Dead)
}
