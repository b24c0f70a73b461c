package proxy

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/cluster/rules"
)

// The calls that a proxy serves to people.
var (
	// EscalateSession starts the handoff of a live session. Its outcome appears
	// in the capture log.
	EscalateSession = rpc.Method[Escalation, struct{}]{Path: "/v1/escalate", Roles: []pki.Role{pki.RoleOperator}}
)

// Escalation is the request of EscalateSession.
type Escalation struct {
	ID             record.SessionID `json:"id"`
	PrefersWholeVM bool             `json:"whole_vm,omitempty"`
}

func (s *server) newOperatorMux() *http.ServeMux {
	mux := http.NewServeMux()
	EscalateSession.Handle(mux, s.escalateSession)
	cancelQuery.Handle(mux, handleCancel)
	return mux
}

func (s *server) escalateSession(_ context.Context, caller string, request Escalation) (struct{}, error) {
	found, ok := s.relays.Load(request.ID.String())
	if !ok {
		return struct{}{}, fmt.Errorf("session %s has ended or has not logged in", request.ID)
	}
	r := found.(*relay)
	defer r.recoverPanic()
	trigger := &rules.Trigger{Rule: rules.CauseManualPrefix + caller, HoldTimeout: rules.DefaultHoldTimeout, PrefersWholeVM: request.PrefersWholeVM}
	r.step(func(now time.Duration) { r.machine.Escalate(now, trigger) })
	return struct{}{}, nil
}
