package reader

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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
	// losses is keyed by the names of cells.
	losses map[string]*lossCheck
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

// listMembers returns the nodes that any of nodes has listed.
// It keeps the address at which a node has answered.
func (s *scanResult) listMembers(nodes []config.Capture) (members []config.Capture) {
	for _, listed := range slices.Concat(s.nodeLists...) {
		hasName := func(known config.Capture) bool { return known.Name == listed.Name }
		switch index := slices.IndexFunc(nodes, hasName); {
		case slices.ContainsFunc(members, hasName):
		case index >= 0 && (s.nodeLists[index] != nil || nodes[index].Address == listed.Address && nodes[index].Machine == listed.Machine):
			members = append(members, nodes[index])
			members[len(members)-1].Cell = listed.Cell
		default:
			members = append(members, config.Capture{Node: listed})
		}
	}
	return members
}

// checkCompleteness accepts a scan that is complete in each cell.
func (r *Reader) checkCompleteness(ctx context.Context, nodes []config.Capture, query segment.Query, result *scanResult) error {
	members := r.updateNodes(result.listMembers(nodes), nodes)
	if slices.ContainsFunc(members, func(member config.Capture) bool { return !slices.Contains(nodes, member) }) {
		return errNodesChanged
	}
	var failures []error
	var lostCount, damagedCount uint64
	cells := groupByCell(members)
	for _, name := range slices.Sorted(maps.Keys(cells)) {
		outcome := r.checkCell(ctx, nodes, cells[name], query, result)
		lostCount, damagedCount = lostCount+outcome.lostCount, damagedCount+outcome.damagedCount
		if outcome.err != nil && len(r.ListCells()) > 1 {
			outcome.err = fmt.Errorf("sessions of cell %q are missing:\n%w", name, outcome.err)
		}
		failures = append(failures, outcome.err)
	}
	if r.lostCount.Store(lostCount); damagedCount > 0 {
		r.damagedCount.Store(damagedCount)
	}
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("%w:\n%w", ErrIncomplete, err)
	}
	return nil
}

// cellOutcome has the counts of Reader for one cell.
type cellOutcome struct {
	lostCount, damagedCount uint64
	// err is nil if the scan is complete.
	err error
}

// checkCell accepts a scan that read every node of a cell, or in which all
// its members but those of one machine answered for their data.
func (r *Reader) checkCell(ctx context.Context, nodes, members []config.Capture, query segment.Query, result *scanResult) (outcome cellOutcome) {
	var causes []error
	machines, isAllRead, mayHoldUnseen, losses := make(map[string]bool), true, false, result.losses[members[0].Cell]
	unseenCount, damagedCount := losses.countUnseen(query)
	for index, err := range result.nodeErrors {
		if errors.Is(err, errArchived) && unseenCount == 0 && losses.hasSeenDamaged(query) {
			continue // Other directories have each batch that the segment's index lists.
		}
		if err != nil && slices.Contains(members, nodes[index]) {
			causes = append(causes, fmt.Errorf("capture node %q: %w", nodes[index].Name, err))
			machines[nodes[index].Machine] = true
			isAllRead = isAllRead && errors.Is(err, transport.ErrCatchingUp)
			mayHoldUnseen = mayHoldUnseen || !errors.Is(err, fs.ErrNotExist)
		}
	}
	isComplete := len(machines) < replica.CopyCount
	switch outcome.lostCount = losses.reportedCount; {
	case unseenCount > 0 && mayHoldUnseen:
		isComplete = false
	case damagedCount > 0:
		outcome.damagedCount = unseenCount
	case unseenCount > 0:
		outcome.lostCount = unseenCount
	case !isComplete && isAllRead:
		// Two nodes may have lost the same batches since the last audits.
		auditedCount, err := r.auditNodes(ctx, members, result.startTime)
		outcome.lostCount, isComplete, causes = max(outcome.lostCount, auditedCount), err == nil, append(causes, err)
	}
	if !isComplete {
		outcome.err = errors.Join(causes...)
	}
	return outcome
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
