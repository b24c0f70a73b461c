// Package reader reads the capture log, from running nodes or from their
// directories. Any record may be on any node, so it reads all of them and
// removes duplicates.
package reader

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// ErrIncomplete reports that durable records may be missing from a result,
// because two machines of a cell could not answer for their data. It is returned after
// all records that could be read have been delivered.
var ErrIncomplete = errors.New("the result may be incomplete")

// Reader reads the log of one deployment. It is safe for concurrent use.
type Reader struct {
	// nodes is replaced when the running nodes list others.
	nodes        atomic.Pointer[[]config.Capture]
	cells        atomic.Pointer[[]string]
	readsOneCell bool
	// scanNode is as transport.Scan.
	scanNode func(context.Context, config.Node, segment.Query, segment.Visitor, func([]config.Node)) error
	// auditNode returns the node's status after a new audit.
	auditNode      func(context.Context, config.Node) (transport.Status, error)
	sortBufferSize int
	// silenceTimeout is as in stragglers, or 0 to wait for every node.
	silenceTimeout time.Duration
	isOffline      bool
	// lostCount is that of the latest read of all nodes. damagedCount is the number of batches
	// without an intact copy in the latest offline read that met any.
	lostCount, damagedCount atomic.Uint64
	acceptanceMutex         sync.Mutex
	// acceptanceTime is the latest store.Manifest.AcceptanceTime that a read has found.
	acceptanceTime time.Time
}

// Copy describes one stored copy of a record.
type Copy struct {
	Node, Machine string
	// SyncTime and Estimated are as in segment.Entry.
	SyncTime  time.Time
	Estimated bool
}

// NewLive returns a reader of running nodes, which follows the additions and removals that
// they report. tlsConfig is an operator's or analyst's client configuration for pki.RoleCapture.
func NewLive(tlsConfig *tls.Config, nodes []config.Capture) *Reader {
	r := &Reader{sortBufferSize: defaultSortBufferSize, silenceTimeout: liveSilenceTimeout}
	r.scanNode = func(ctx context.Context, node config.Node, query segment.Query, visitor segment.Visitor, visitNodes func([]config.Node)) error {
		return transport.Scan(ctx, tlsConfig, node, query, visitor, visitNodes)
	}
	r.auditNode = func(ctx context.Context, node config.Node) (transport.Status, error) {
		return transport.RequestStatus(ctx, tlsConfig, node, transport.Request{Operation: transport.OperationStatus, AwaitsAudit: true})
	}
	r.updateNodes(append([]config.Capture{}, nodes...), nil)
	return r
}

// NewOffline returns a reader of the Directory of each node. It never writes
// to them, and the nodes may be running.
func NewOffline(nodes []config.Capture) *Reader {
	r := &Reader{sortBufferSize: defaultSortBufferSize, isOffline: true}
	r.scanNode = func(ctx context.Context, node config.Node, query segment.Query, visitor segment.Visitor, _ func([]config.Node)) error {
		return scanSegments(ctx, node.Directory, query, visitor)
	}
	r.updateNodes(append([]config.Capture{}, nodes...), nil)
	return r
}

// IsOffline reports whether r reads directories.
func (r *Reader) IsOffline() bool { return r.isOffline }

// repeatQuery returns query for the index of each node.
func repeatQuery(nodes []config.Capture, query segment.Query) map[int]segment.Query {
	queries := make(map[int]segment.Query)
	for index := range nodes {
		queries[index] = query
	}
	return queries
}

// scanNodes runs queries concurrently, each on the node with its index. The callbacks
// run one at a time, and visitProgress may be nil. silenceTimeout is as in stragglers, and
// must be 0 unless all nodes have the same query.
func (r *Reader) scanNodes(ctx context.Context, nodes []config.Capture, queries map[int]segment.Query, silenceTimeout time.Duration, visitEntry func(nodeIndex int, entry segment.Entry) error, visitProgress func(nodeIndex int, covered record.BatchSet)) (*scanResult, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mutex sync.Mutex
	runExclusively := func(callback func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() == nil {
			if err := callback(); err != nil {
				cancel(err)
			}
		}
		return ctx.Err()
	}
	result := &scanResult{startTime: time.Now(), nodeErrors: make([]error, len(nodes)), nodeLists: make([][]config.Node, len(nodes)), losses: map[string]*lossCheck{}}
	stragglersByCell, receipts := map[string]*stragglers{}, r.loadReceipts(nodes)
	for name, members := range groupByCell(nodes) {
		result.losses[name], stragglersByCell[name] = r.startLossCheck(members, receipts), newStragglers(members, silenceTimeout)
	}
	var scans sync.WaitGroup
	for index, query := range queries {
		stragglers, losses := stragglersByCell[nodes[index].Cell], result.losses[nodes[index].Cell]
		nodeContext, reportResponse := stragglers.watchScan(ctx)
		visitor := segment.Visitor{VisitEntry: func(entry segment.Entry) error {
			reportResponse()
			return runExclusively(func() error { return visitEntry(index, entry) })
		}}
		if visitProgress != nil {
			visitor.VisitProgress = func(covered record.BatchSet) error {
				reportResponse()
				return runExclusively(func() error { visitProgress(index, covered); return nil })
			}
		}
		scans.Go(func() {
			visitNodes := func(listed []config.Node) { result.nodeLists[index] = listed }
			if result.nodeErrors[index] = r.scanNode(nodeContext, nodes[index].Node, query, losses.wrapVisitor(visitor), visitNodes); result.nodeErrors[index] == nil {
				stragglers.completeScan(nodes[index].Machine)
			}
		})
	}
	scans.Wait()
	return result, context.Cause(ctx)
}

// scanAllNodes is scanNodes with one query for all nodes. It also checks that the result is complete.
func (r *Reader) scanAllNodes(ctx context.Context, nodes []config.Capture, query segment.Query, silenceTimeout time.Duration, visitEntry func(nodeIndex int, entry segment.Entry) error, visitProgress func(nodeIndex int, covered record.BatchSet)) error {
	result, err := r.scanNodes(ctx, nodes, repeatQuery(nodes, query), silenceTimeout, visitEntry, visitProgress)
	if err != nil {
		return err
	}
	return r.checkCompleteness(ctx, nodes, query, result)
}
