package reader

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// maxAttemptCount bounds the reads that one call makes while the nodes change.
const maxAttemptCount = 3

var errNodesChanged = fmt.Errorf("%w: the capture nodes or their readable batches are changing", ErrIncomplete)

// scanResult describes the scans of several nodes. Its slices have an element for each node.
type scanResult struct {
	startTime  time.Time
	nodeErrors []error
	// nodeLists holds the capture nodes that each has listed.
	nodeLists [][]config.Node
	losses    *lossCheck
}

// readCurrentNodes calls read again if it has found nodes or batches that it did not read.
func (r *Reader) readCurrentNodes(read func(nodes []config.Capture) error) (err error) {
	for range maxAttemptCount {
		if err = read(*r.nodes.Load()); !errors.Is(err, errNodesChanged) {
			break
		}
	}
	return err
}

// listMembers returns the nodes that any of nodes has listed, or nodes if none sent a list.
// It keeps the address at which a node has answered.
func (s *scanResult) listMembers(nodes []config.Capture) (members []config.Capture) {
	for _, listed := range slices.Concat(s.nodeLists...) {
		hasName := func(known config.Capture) bool { return known.Name == listed.Name }
		switch index := slices.IndexFunc(nodes, hasName); {
		case slices.ContainsFunc(members, hasName):
		case index >= 0 && (s.nodeLists[index] != nil || nodes[index].Address == listed.Address && nodes[index].Machine == listed.Machine):
			members = append(members, nodes[index])
		default:
			members = append(members, config.Capture{Node: listed})
		}
	}
	if members == nil {
		return nodes
	}
	return members
}

// checkCompleteness accepts a scan that read every node, or in which all
// nodes but those of one machine answered for their data.
func (r *Reader) checkCompleteness(ctx context.Context, nodes []config.Capture, query segment.Query, result *scanResult) error {
	members := result.listMembers(nodes)
	r.nodes.Store(&members)
	if slices.ContainsFunc(members, func(member config.Capture) bool { return !slices.Contains(nodes, member) }) {
		return errNodesChanged
	}
	var causes []error
	machines, isAllRead, mayHoldUnseen := make(map[string]bool), true, false
	unseenCount, damagedCount := result.losses.countUnseen(query)
	for index, err := range result.nodeErrors {
		if errors.Is(err, errArchived) && unseenCount == 0 && result.losses.hasSeenDamaged(query) {
			continue // Other directories have each batch that the segment's index lists.
		}
		if err != nil && slices.Contains(members, nodes[index]) {
			causes = append(causes, fmt.Errorf("capture node %q: %w", nodes[index].Name, err))
			machines[nodes[index].Machine] = true
			isAllRead = isAllRead && errors.Is(err, transport.ErrCatchingUp)
			mayHoldUnseen = mayHoldUnseen || !errors.Is(err, fs.ErrNotExist)
		}
	}
	lostCount, isComplete := result.losses.reportedCount, len(machines) < replica.CopyCount
	switch {
	case unseenCount > 0 && mayHoldUnseen:
		isComplete = false
	case damagedCount > 0:
		r.damagedCount.Store(unseenCount)
	case unseenCount > 0:
		lostCount = unseenCount
	case !isComplete && isAllRead:
		// Two nodes may have lost the same batches since the last audits.
		auditedCount, err := r.auditNodes(ctx, members, result.startTime)
		lostCount, isComplete, causes = max(lostCount, auditedCount), err == nil, append(causes, err)
	}
	if r.lostCount.Store(lostCount); isComplete {
		return nil
	}
	return fmt.Errorf("%w:\n%w", ErrIncomplete, errors.Join(causes...))
}

// auditNodes fails with errNodesChanged if a scan that began at startTime may have skipped
// a batch that the audit finds.
func (r *Reader) auditNodes(ctx context.Context, nodes []config.Capture, startTime time.Time) (lostCount uint64, err error) {
	counts, failures := make([]uint64, len(nodes)), make([]error, len(nodes))
	var audits sync.WaitGroup
	for index, node := range nodes {
		audits.Go(func() {
			status, err := r.auditNode(ctx, node.Node)
			if status.RecoveryAge > 0 && status.RecoveryAge <= time.Since(startTime) {
				err = errNodesChanged
			}
			if counts[index] = status.LostCount; err != nil {
				failures[index] = fmt.Errorf("audit by capture node %q: %w", node.Name, err)
			}
		})
	}
	audits.Wait()
	return slices.Max(counts), errors.Join(failures...)
}
