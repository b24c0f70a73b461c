package controller

import (
	"context"
	"time"

	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// restoreTimeout covers a running node's retry of its poll, and the return of its settings.
const restoreTimeout = 5 * control.MaxRetryInterval / 2

// restoreWait is the time in which the nodes may return revocations that etcd lacks. It is zero if there are none.
type restoreWait struct {
	deadline time.Time
	// mayBeBackup is true if no running majority has vouched for etcd's data. Its registrations may then be old too.
	mayBeBackup bool
}

// planRestoreWait is called once etcd is ready with current.
func (c *controller) planRestoreWait(current *snapshot) restoreWait {
	if !c.mayHaveBackup && !c.startedEmpty && current.settings.Version != 1 {
		return restoreWait{}
	}
	return restoreWait{deadline: time.Now().Add(restoreTimeout), mayBeBackup: c.mayHaveBackup}
}

// authorizeUser precedes each call of an operator or analyst. Controllers that have started without data, or
// from backups, learn the revocations from the nodes, so the call waits until all of those have polled.
func (s *store) authorizeUser(ctx context.Context) error {
	waitContext, cancel := context.WithDeadline(ctx, s.restoreWait.deadline)
	defer cancel()
	// After the deadline, the other nodes are down.
	_, _ = s.waitForSnapshot(waitContext, func(current *snapshot) bool { return !s.restoreWait.mayBeBackup && current.hasAllMembers() })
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
