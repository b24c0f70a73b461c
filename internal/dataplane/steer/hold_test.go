package steer

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/rawtcp"
)

// The client does not retransmit, so only the held segment can cause each result.
func TestHeldSegmentGoesToTheFlowsOwnerAtItsRelease(t *testing.T) {
	n := buildTestNetwork(t)
	n.installHealth(flowtable.Ready, flowtable.Unready)
	n.runIP(n.attacker, "route change default via 198.18.0.1 rto_min 100s")
	n.runInside(n.attacker, func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_early_retrans", []byte("0"), 0) })
	claimed, _ := n.connectToProxy(sshTargets[0])
	kept, _ := n.connectToProxy(sshTargets[0])
	flow := Flow{Source: claimed.LocalAddr().(*net.TCPAddr).AddrPort(), Target: claimed.RemoteAddr().(*net.TCPAddr).AddrPort()}
	s, arrivals := &flowSwitch{tunnel: n.tunnel}, make(chan struct{}, 100)
	n.runInside(n.flowSwitch, func() error {
		queue, err := rawtcp.OpenQueue(holdQueueNumber, math.MaxUint16, func(segment rawtcp.Segment, verdict rawtcp.Verdict) {
			if s.hold.addPacket(segment, verdict); len(segment.Payload) > 0 {
				arrivals <- struct{}{}
			}
		})
		if err == nil {
			t.Cleanup(func() { queue.Close() })
		}
		return errors.Join(err, s.hold.setSuspects(n.tunnel.table, []peer{{n.deployment.Proxies[0].Address.Addr()}}))
	})
	message := []byte("x")
	for _, conn := range []net.Conn{claimed, kept} {
		_, err := conn.Write(message)
		testenv.RequireNoError(t, err)
		<-arrivals
	}

	n.runInside(n.flowSwitch, func() error {
		_, err := s.applyClaims(peer{n.deployment.Proxies[1].Address.Addr()}.getMark(), []Claim{{Flow: flow, Epoch: 1}})
		return err
	})
	if _, err := io.ReadFull(claimed, message); !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("the claimed flow gives %v, expected the reset of its new proxy, which has no socket", err)
	}
	testenv.RequireNoError(t, s.hold.setSuspects(n.tunnel.table, nil))
	_, err := io.ReadFull(kept, message)
	testenv.RequireNoError(t, err)
}
