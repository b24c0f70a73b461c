package steer

import (
	"net"
	"testing"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/flowtable"
)

// A later connection with the same ports starts at epoch 0, like the one that has left the entry.
func TestKnownIssueOfAStaleEntryWithTheOwnersEpoch(t *testing.T) {
	n := buildTestNetwork(t)
	n.installHealth(flowtable.Ready, flowtable.Unready)
	conn, _ := n.connectToProxy(sshTargets[0])
	flow := Flow{Source: conn.LocalAddr().(*net.TCPAddr).AddrPort(), Target: conn.RemoteAddr().(*net.TCPAddr).AddrPort()}
	staleMark, ownerMark := peer{n.deployment.Proxies[0].Address.Addr()}.getMark(), peer{n.deployment.Proxies[1].Address.Addr()}.getMark()
	var mark uint32
	// The process's socket stays in the namespace of the first test that has used it.
	processSockets := getConntrackSockets
	defer func() { getConntrackSockets = processSockets }()
	n.runInside(n.flowSwitch, func() error {
		socket, err := nl.Subscribe(unix.NETLINK_NETFILTER)
		if err != nil {
			return err
		}
		defer socket.Close()
		getConntrackSockets = func() (map[int]*nl.SocketHandle, error) {
			return map[int]*nl.SocketHandle{unix.NETLINK_NETFILTER: {Socket: socket}}, nil
		}
		if err = (&flowSwitch{tunnel: n.tunnel}).correctOwner(flow, ownerMark); err == nil {
			mark, err = readFlowMark(flow)
		}
		return err
	})
	if mark != staleMark {
		t.Errorf("the entry has the mark %#x, expected the known issue's %#x; the owner's is %#x", mark, staleMark, ownerMark)
	}
}
