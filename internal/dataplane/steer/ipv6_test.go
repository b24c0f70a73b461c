package steer

import (
	"fmt"
	"net/netip"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

func TestIPv6TunnelCarriesBothFamilies(t *testing.T) {
	n := buildTestNetworkWith(t, func(name string, hostNumber int) config.Node {
		return config.Node{Name: name, Address: netip.MustParseAddrPort(fmt.Sprintf("[fd00::%d]:1", hostNumber))}
	})
	for _, target := range []string{"100.64.0.1:22", "[2001:db8:64::1]:22"} {
		conn, _ := n.connectToProxy(target)
		n.restartSwitch()
		testenv.RequireNoError(t, exchangeBytes(conn))
	}
}
