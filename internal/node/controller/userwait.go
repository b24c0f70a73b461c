package controller

import (
	"context"

	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// restoreTimeout covers a running node's retry of its poll, and the return of its settings.
const restoreTimeout = 5 * control.MaxRetryInterval / 2

// authorizeUser precedes each call of an operator or analyst. A controller that has started
// without data learns the revocations from the nodes, so the call waits until all of them
// have registered, or until restoreDeadline.
func (s *store) authorizeUser(ctx context.Context) error {
	waitContext, cancel := context.WithDeadline(ctx, s.restoreDeadline)
	defer cancel()
	_, _ = s.waitForSnapshot(waitContext, (*snapshot).hasAllMembers) // The other nodes are down.
	return s.credentials.CheckRevocation(rpc.GetCallerCertificate(ctx))
}

func (s *snapshot) hasAllMembers() bool {
	for _, node := range s.deployment.ListNodes() {
		if _, isRegistered := s.members[node.Name]; !isRegistered && node.Role != pki.RoleController {
			return false
		}
	}
	return true
}
