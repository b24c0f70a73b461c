package steer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/nftrule"
)

// A flow's conntrack mark on its switch holds the owner's tunnel id and the low
// byte of the owner epoch, offset by peerMarkPrefix. The switch sends the flow's
// packets only to the owner, and forwards replies only from it.
const epochShift = 24

// The calls with which proxies move a flow.
var (
	// FindSuccessor returns the proxy of the flow's bucket if that is available, since
	// the cancel request of a database session is steered there.
	FindSuccessor = rpc.Method[Flow, flowtable.Proxy]{Path: "/v1/successor", Roles: []pki.Role{pki.RoleProxy}}
	// ClaimFlows makes the caller the owner of each flow, unless that has the claim's
	// epoch or a later one. It returns those of which the caller is the owner then.
	ClaimFlows = rpc.Method[[]Claim, []Flow]{Path: "/v1/claim", Roles: []pki.Role{pki.RoleProxy}}
)

// Claim is an element of the request of ClaimFlows.
type Claim struct {
	Flow  Flow   `json:"flow"`
	Epoch uint32 `json:"epoch"`
}

// FindSwitch returns the switch that sent this proxy the latest packet of flow.
func FindSwitch(switches []config.Switch, flow Flow) (config.Switch, error) {
	if len(switches) == 1 {
		return switches[0], nil
	}
	mark, err := readFlowMark(flow)
	index := slices.IndexFunc(switches, func(node config.Switch) bool { return peer{node.Address.Addr()}.getMark() == mark })
	if index < 0 {
		return config.Switch{}, errors.Join(fmt.Errorf("no switch has the flow from %s", flow.Source), err)
	}
	return switches[index], nil
}

func (s *flowSwitch) findSuccessor(_ context.Context, caller string, flow Flow) (flowtable.Proxy, error) {
	installed := s.installed.Load()
	if installed == nil || installed.buckets == nil {
		return flowtable.Proxy{}, errors.New("the switch has no proxy")
	}
	bucket := computeBucket(installed.table.Services, flow)
	for distance := range flowtable.BucketCount {
		next := installed.buckets[(bucket+distance)%flowtable.BucketCount]
		isAvailable := !next.Drained && installed.health[next.Name] == flowtable.Ready && !installed.table.IsOverloaded(next.Name, installed.shares)
		if isAvailable && next.Name != caller {
			return next, nil
		}
	}
	return flowtable.Proxy{}, errors.New("the switch has no other proxy that is ready")
}

func (s *flowSwitch) claimFlows(_ context.Context, caller string, claims []Claim) (owned []Flow, _ error) {
	proxy, err := config.Find(s.getState().Deployment.Proxies, caller)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var formerKeys, newKeys [][]byte
	newMarks := map[Flow]uint32{}
	for _, claim := range claims {
		claimed := peer{proxy.Address.Addr()}.getMark() + claim.Epoch<<epochShift
		current, err := readFlowMark(claim.Flow)
		switch {
		case err != nil: // The switch does not have the flow.
		case current == claimed:
			owned = append(owned, claim.Flow)
		case int8(claimed>>epochShift-current>>epochShift) > 0:
			newMarks[claim.Flow] = claimed
			formerKeys, newKeys = append(formerKeys, buildOwnerKey(current, claim.Flow)), append(newKeys, buildOwnerKey(claimed, claim.Flow))
		}
	}
	if len(newMarks) == 0 {
		return owned, nil
	}
	if err := s.tunnel.table.SwapKeys(buildFormerOwners(), formerKeys, newKeys); err != nil {
		return nil, err
	}
	for flow, mark := range newMarks {
		if _, err := callConntrack(nl.IPCTNL_MSG_CT_NEW, flow, mark); err == nil {
			owned = append(owned, flow)
		}
	}
	return owned, nil
}

func readFlowMark(flow Flow) (uint32, error) {
	replies, err := callConntrack(nl.IPCTNL_MSG_CT_GET, flow, 0)
	if err != nil {
		return 0, err
	}
	attributes, err := netlink.NewAttributeDecoder(replies[0][nftrule.RequestHeaderSize:])
	for err == nil && attributes.Next() {
		if attributes.Type() == nl.CTA_MARK {
			return binary.BigEndian.Uint32(attributes.Bytes()), nil
		}
	}
	return 0, err
}

// getConntrackSockets keeps its socket, since closing one after an nftables
// transaction waits for an RCU grace period.
var getConntrackSockets = sync.OnceValues(func() (map[int]*nl.SocketHandle, error) {
	socket, err := nl.Subscribe(unix.NETLINK_NETFILTER)
	return map[int]*nl.SocketHandle{unix.NETLINK_NETFILTER: {Socket: socket}}, err
})

// callConntrack applies operation to the entry of flow, with mark unless that is 0.
// Package netlink can only list the whole table, or replace all of an entry.
func callConntrack(operation int, flow Flow, mark uint32) ([][]byte, error) {
	sourceType, destinationType := uint16(nl.CTA_IP_V6_SRC), uint16(nl.CTA_IP_V6_DST)
	if flow.Source.Addr().Is4() {
		sourceType, destinationType = nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	}
	message := nftrule.BuildRequest(unix.NFNL_SUBSYS_CTNETLINK, operation, nftrule.GetFamily(flow.Source.Addr()).Protocol, func(entry *netlink.AttributeEncoder) {
		entry.Nested(nl.CTA_TUPLE_ORIG, func(tuple *netlink.AttributeEncoder) error {
			tuple.Nested(nl.CTA_TUPLE_IP, func(addresses *netlink.AttributeEncoder) error {
				addresses.Bytes(sourceType, flow.Source.Addr().AsSlice())
				addresses.Bytes(destinationType, flow.Target.Addr().AsSlice())
				return nil
			})
			tuple.Nested(nl.CTA_TUPLE_PROTO, func(ports *netlink.AttributeEncoder) error {
				ports.Uint8(nl.CTA_PROTO_NUM, unix.IPPROTO_TCP)
				ports.Uint16(nl.CTA_PROTO_SRC_PORT, flow.Source.Port())
				ports.Uint16(nl.CTA_PROTO_DST_PORT, flow.Target.Port())
				return nil
			})
			return nil
		})
		if mark != 0 {
			entry.Uint32(nl.CTA_MARK, mark)
		}
	})
	sockets, err := getConntrackSockets()
	if err != nil {
		return nil, err
	}
	request := nl.NewNetlinkRequest(int(message.Header.Type), unix.NLM_F_ACK)
	request.Sockets = sockets
	request.AddRawData(message.Data)
	replies, err := request.Execute(unix.NETLINK_NETFILTER, 0)
	if err != nil {
		return nil, fmt.Errorf("conntrack entry of the flow from %s: %w", flow.Source, err)
	}
	return replies, nil
}
