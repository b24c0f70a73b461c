package contain_test

import (
	"net"
	"testing"

	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
)

func TestOpenSinkholeFlowsAreBounded(t *testing.T) {
	const flowLimit = 20
	network, _ := installFirewall(t)
	testenv.RequireNoError(t, namespace.Run(network.Isolated, func() error {
		table, err := nftrule.OpenTable(contain.TableName)
		if err != nil {
			return err
		}
		defer table.Close()
		return table.ReplaceRules(func() { contain.AddLimitedRules(table, flowLimit) })
	}))
	var conn *net.UDPConn
	testenv.RequireNoError(t, namespace.Run(network.Decoy, func() (err error) {
		conn, err = net.ListenUDP("udp4", nil)
		return err
	}))
	defer conn.Close()
	for index := range byte(5 * flowLimit) {
		_, err := conn.WriteToUDP([]byte("query"), &net.UDPAddr{IP: net.IPv4(192, 0, 2, 1+index), Port: 53})
		testenv.RequireNoError(t, err)
	}
	var flows []*netlink.ConntrackFlow
	testenv.WaitUntil(t, "the flows are tracked", func() bool {
		return namespace.Run(network.Isolated, func() (err error) {
			flows, err = netlink.ConntrackTableList(netlink.ConntrackTable, netlink.FAMILY_V4)
			return err
		}) == nil && len(flows) >= flowLimit
	})
	if len(flows) != flowLimit {
		t.Errorf("%d flows are tracked, expected %d", len(flows), flowLimit)
	}
}
