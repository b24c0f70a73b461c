package proxy

import (
	"context"
	"slices"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/steer"
)

// inspectionTimeout bounds the wait for a proxy that a switch has lost.
const inspectionTimeout = time.Second

// inspectFlows asks such a proxy what it serves through other switches. It only avoids
// needless takeovers and false records: the safety of a takeover does not depend on it.
var inspectFlows = rpc.Method[inspectionRequest, inspection]{Path: "/v1/inspect-flows", Roles: []pki.Role{pki.RoleProxy}}

type inspectionRequest struct {
	Switch string       `json:"switch"`
	Flows  []steer.Flow `json:"flows"`
}

type inspection struct {
	// HasContact is set if any switch reaches the proxy.
	HasContact bool `json:"has_contact"`
	// ServedFlows are the requested flows that another switch carries.
	ServedFlows []steer.Flow `json:"served_flows"`
}

// inspectOwner returns the zero value if loss.Proxy does not answer.
func (s *server) inspectOwner(ctx context.Context, switchName string, loss steer.Loss) (result inspection) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	if owner, err := config.Find(s.settings.Load().deployment.Proxies, loss.Proxy); err == nil {
		result, _ = inspectFlows.Call(ctx, s.moves.proxies, owner.Address.String(), inspectionRequest{Switch: switchName, Flows: loss.Flows})
	}
	return result
}

func (s *server) inspectFlows(_ context.Context, _ string, request inspectionRequest) (inspection, error) {
	served := slices.DeleteFunc(request.Flows, func(flow steer.Flow) bool { return !s.isOnOtherSwitch(flow, request.Switch) })
	return inspection{HasContact: s.steering.endpoint.CheckContact() == nil, ServedFlows: served}, nil
}

// isOnOtherSwitch reports whether the latest packet of flow did not come through switchName.
func (s *server) isOnOtherSwitch(flow steer.Flow, switchName string) bool {
	node, err := steer.FindSwitch(s.settings.Load().deployment.Switches, flow)
	return err == nil && node.Name != switchName
}
