package steer

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// A flow's conntrack mark on its switch holds the owner's tunnel id and the low
// byte of the owner epoch, offset by peerMarkPrefix. The switch sends the flow's
// packets only to the owner, and forwards replies only from it.
const epochShift = 24

func getOwnerMark(flowMark uint32) uint32 { return flowMark&tunnelIDMask | peerMarkPrefix }

// The calls with which proxies move a flow.
var (
	// ClaimFlows makes the caller the owner of each flow, unless that has the claim's
	// epoch or a later one. It returns those of which the caller is the owner then.
	ClaimFlows = rpc.Method[[]Claim, []Flow]{Path: "/v1/claim", Roles: []pki.Role{pki.RoleProxy}}
	// CarryFlows is ClaimFlows for a caller that needs a path to the attackers. It
	// fails if the switch cannot forward.
	CarryFlows = rpc.Method[[]Claim, []Flow]{Path: "/v1/carry", Roles: []pki.Role{pki.RoleProxy}}
)

// Claim is an element of the request of ClaimFlows.
type Claim struct {
	Flow  Flow   `json:"flow"`
	Epoch uint32 `json:"epoch"`
	// CreatesEntry makes the claim succeed on a switch that does not have the flow.
	CreatesEntry bool `json:"creates_entry,omitempty"`
	// staleMark, unless it is 0, makes the claim succeed on an entry with that mark, whatever its epoch.
	staleMark uint32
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

// SetSwitch sends this proxy's segments of flow through the switch at address, until the attacker's
// next packet arrives through any switch.
func SetSwitch(flow Flow, address netip.Addr) error {
	return writeFlowMark(flow, peer{address}.getMark())
}

func (s *flowSwitch) claimFlows(_ context.Context, caller string, claims []Claim) ([]Flow, error) {
	proxy, err := config.Find(s.getState().Deployment.Proxies, caller)
	if err != nil {
		return nil, err
	}
	defer failpoint.Reach("before-claim-reply")
	return s.applyClaims(peer{proxy.Address.Addr()}.getMark(), claims)
}

// correctOwner applies a result of findOwnerMarks, unless the entry of flow has a later epoch.
func (s *flowSwitch) correctOwner(flow Flow, mark uint32) error { return s.replaceOwner(flow, mark, 0) }

// replaceOwner is correctOwner that also replaces an entry which still has staleMark.
func (s *flowSwitch) replaceOwner(flow Flow, mark, staleMark uint32) error {
	_, err := s.applyClaims(getOwnerMark(mark), []Claim{{Flow: flow, Epoch: (mark - peerMarkPrefix) >> epochShift, staleMark: staleMark}})
	return err
}

func (s *flowSwitch) applyClaims(ownerMark uint32, claims []Claim) (owned []Flow, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var formerKeys, newKeys [][]byte
	newMarks := map[Flow]uint32{}
	for _, claim := range claims {
		claimed := ownerMark + claim.Epoch<<epochShift
		current, err := readFlowMark(claim.Flow)
		switch {
		case err == nil && current == claimed:
			owned = append(owned, claim.Flow)
		case errors.Is(err, unix.ENOENT) && claim.CreatesEntry && createEntry(claim.Flow, claimed) == nil:
			newMarks[claim.Flow], newKeys = claimed, append(newKeys, buildOwnerKey(claimed, claim.Flow))
		case err != nil: // The switch does not have the flow.
		case int8(claimed>>epochShift-current>>epochShift) > 0, current != 0 && current == claim.staleMark:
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
		if writeFlowMark(flow, mark) == nil {
			owned = append(owned, flow)
		}
	}
	s.hold.releaseFlows(owned)
	return owned, nil
}
