package controller

import (
	"context"
	"fmt"
	"time"

	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// A controller that starts without a running majority may have no data, or that of a backup, and so lack
// a revocation. It marks etcd's data as unverified. A node registers only after it has returned the settings
// that etcd lacks, and a revocation is confirmed once a majority of the nodes has it. So users are refused
// until such a majority has registered after the mark.

const (
	// restoreTimeout covers a running node's retry of its poll, and the return of its settings.
	restoreTimeout = 5 * control.MaxRetryInterval / 2
	// verificationTimeout also covers the leader's removal of the mark.
	verificationTimeout = restoreTimeout + 5*retryInterval
)

// countReports counts the nodes other than controllers, and those that have registered since the mark.
func (s *snapshot) countReports() (reportCount, nodeCount int) {
	for _, node := range s.deployment.ListNodes() {
		if node.Role == pki.RoleController {
			continue
		}
		if nodeCount++; s.members[node.Name].revision > s.unverifiedRevision {
			reportCount++
		}
	}
	return reportCount, nodeCount
}

// verifyData removes the mark. It waits restoreTimeout for all nodes, since any may have newer settings.
func (s *store) verifyData(ctx context.Context, current *snapshot) error {
	if current.unverifiedRevision == 0 {
		return nil
	}
	reportCount, nodeCount := current.countReports()
	if reportCount < nodeCount && (2*reportCount <= nodeCount || time.Since(s.readyTime) < restoreTimeout) {
		return nil
	}
	return s.replaceValue(ctx, unverifiedKey, current.unverifiedRevision, false)
}

// authorizeUser precedes each call of an operator or analyst.
func (c *controller) authorizeUser(ctx context.Context, s *store) error {
	deadline := time.Now().Add(verificationTimeout)
	if c.trustsRevocations {
		deadline = s.readyTime.Add(restoreTimeout)
	}
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_, err := s.waitForSnapshot(waitContext, func(current *snapshot) bool { return current.unverifiedRevision == 0 })
	if err != nil && !c.trustsRevocations {
		reportCount, nodeCount := s.getSnapshot().countReports()
		return fmt.Errorf("%w: the controllers may lack a revocation until %d of the %d other nodes have registered since their start, and %d have: "+
			"start more nodes (see `decoysplice health`), or restart one controller with --trust-disk", rpc.ErrUnavailable, nodeCount/2+1, nodeCount, reportCount)
	}
	return s.credentials.CheckRevocation(rpc.GetCallerCertificate(ctx))
}
