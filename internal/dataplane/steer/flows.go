package steer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/rawtcp"
)

// GetFlows asks a switch what it has installed.
var GetFlows = rpc.Method[FlowsRequest, FlowsReport]{Path: "/v1/flows", Roles: []pki.Role{pki.RoleOperator, pki.RoleAnalyst}}

// FlowsRequest selects the detail of a FlowsReport.
type FlowsRequest struct {
	ListFlows bool `json:"list_flows"`
}

// FlowsReport describes the kernel state of one switch.
type FlowsReport struct {
	Switch   string            `json:"switch"`
	Version  flowtable.Version `json:"version"`
	Services []config.Service  `json:"services"`
	Proxies  []ProxyReport     `json:"proxies"`
	// Cells is as in flowtable.Table.
	Cells []config.CellShare `json:"cells,omitempty"`
}

// ProxyReport describes what a switch sends to one proxy.
type ProxyReport struct {
	flowtable.Proxy
	Health flowtable.Health `json:"health"`
	// BucketCount is the proxy's part of flowtable.BucketCount.
	BucketCount int `json:"bucket_count"`
	// FlowCount counts the open TCP connections.
	FlowCount int    `json:"flow_count"`
	Flows     []Flow `json:"flows,omitempty"`
}

// Flow is an attacker's TCP connection.
type Flow struct {
	Source netip.AddrPort `json:"source"`
	Target netip.AddrPort `json:"target"`
}

// GetTuple returns the tuple of the proxy's socket.
func (f Flow) GetTuple() rawtcp.Tuple { return rawtcp.Tuple{Source: f.Target, Destination: f.Source} }

func (s *flowSwitch) getFlows(_ context.Context, _ string, request FlowsRequest) (FlowsReport, error) {
	installed := s.installed.Load()
	if installed == nil {
		return FlowsReport{}, fmt.Errorf("%w: the switch has not installed a table yet", rpc.ErrUnavailable)
	}
	flowsByMark, err := listOpenFlows(nl.TCP_CONNTRACK_NONE)
	if err != nil {
		return FlowsReport{}, fmt.Errorf("%w: read the conntrack table: %w", rpc.ErrUnavailable, err)
	}
	bucketCounts := installed.assignment.CountBuckets()
	report := FlowsReport{Switch: s.node.Name, Version: installed.table.Version, Services: installed.table.Services, Cells: installed.table.Cells}
	for _, proxy := range installed.table.Proxies {
		flows := flowsByMark[getPeer(proxy).getMark()]
		entry := ProxyReport{Proxy: proxy, Health: installed.health[proxy.Name], BucketCount: bucketCounts[proxy.Name], FlowCount: len(flows)}
		if request.ListFlows {
			entry.Flows = flows
		}
		report.Proxies = append(report.Proxies, entry)
	}
	return report, nil
}

// listOpenFlows omits the entries whose TCP state precedes firstState.
func listOpenFlows(firstState uint8) (map[uint32][]Flow, error) {
	entries, err := netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_UNSPEC)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, err
	}
	flowsByMark := map[uint32][]Flow{}
	for _, entry := range entries {
		if tcp, ok := entry.ProtoInfo.(*netlink.ProtoInfoTCP); ok && tcp.State >= firstState && tcp.State < nl.TCP_CONNTRACK_LAST_ACK {
			tuple, mark := entry.Forward, getOwnerMark(entry.Mark)
			flowsByMark[mark] = append(flowsByMark[mark], Flow{joinAddress(tuple.SrcIP, tuple.SrcPort), joinAddress(tuple.DstIP, tuple.DstPort)})
		}
	}
	return flowsByMark, nil
}

func joinAddress(ip net.IP, port uint16) netip.AddrPort {
	address, _ := netip.AddrFromSlice(ip)
	return netip.AddrPortFrom(address.Unmap(), port)
}
