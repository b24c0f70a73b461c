// Package reader reads the capture log, from running nodes or from their
// directories. Any record may be on any node, so it reads all of them and
// removes duplicates.
package reader

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// ErrIncomplete reports that durable records may be missing from a result,
// because two machines could not answer for their data. It is returned after
// all records that could be read have been delivered.
var ErrIncomplete = errors.New("the result may be incomplete")

// Reader reads the log of one deployment. It is safe for concurrent use.
type Reader struct {
	nodes          []config.Capture
	scanNode       func(context.Context, config.Node, segment.Query, segment.Visitor) error
	sortBufferSize int
	// silenceTimeout is as in stragglers, or 0 to wait for every node.
	silenceTimeout time.Duration
	isOffline      bool
	lostCount      atomic.Uint64
}

// Copy describes one stored copy of a record.
type Copy struct {
	Node, Machine string
	// SyncTime and Estimated are as in segment.Entry.
	SyncTime  time.Time
	Estimated bool
}

// NewLive returns a reader of running nodes. tlsConfig is an operator's or
// analyst's client configuration for pki.RoleCapture.
func NewLive(tlsConfig *tls.Config, nodes []config.Capture) *Reader {
	scanNode := func(ctx context.Context, node config.Node, query segment.Query, visitor segment.Visitor) error {
		return transport.Scan(ctx, tlsConfig, node, query, visitor)
	}
	return &Reader{nodes: nodes, scanNode: scanNode, sortBufferSize: defaultSortBufferSize, silenceTimeout: liveSilenceTimeout}
}

// NewOffline returns a reader of the Directory of each node. It never writes
// to them, and the nodes may be running.
func NewOffline(nodes []config.Capture) *Reader {
	scanNode := func(ctx context.Context, node config.Node, query segment.Query, visitor segment.Visitor) error {
		return scanSegments(ctx, node.Directory, query, visitor)
	}
	return &Reader{nodes: nodes, scanNode: scanNode, sortBufferSize: defaultSortBufferSize, isOffline: true}
}

// ScanDirectory calls visit for each selected record in one node's directory,
// in stored order and with duplicates. syncTime is never later than the node's
// acknowledgement. The payload is valid only during the call. Only Read
// resolves InputReference records.
func ScanDirectory(ctx context.Context, path string, filter record.Filter, visit func(stored record.Record, syncTime time.Time) error) error {
	return scanSegments(ctx, path, segment.Query{Filter: filter}, segment.Visitor{VisitEntry: func(entry segment.Entry) error {
		for stored := range entry.Batch.Records() {
			if err := visit(stored, entry.SyncTime); err != nil {
				return err
			}
		}
		return nil
	}})
}

func scanSegments(ctx context.Context, path string, query segment.Query, visitor segment.Visitor) error {
	directory := os.DirFS(path)
	ids, indexOnlyIDs, err := segment.List(directory)
	if err != nil {
		return fmt.Errorf("directory %s: %w", path, err)
	}
	for _, id := range slices.Concat(ids, indexOnlyIDs) {
		index, _ := segment.LoadIndex(directory, id) // Without it the whole file is read.
		_, err := segment.Scan(ctx, segment.NewDirectorySource(directory), id, index, query, visitor)
		if errors.Is(err, fs.ErrNotExist) && index != nil && index.ArchiveDirectory != "" {
			err = fmt.Errorf("segment %s is in the archive, which only a running node reads", id.FileName())
		}
		if err != nil {
			return fmt.Errorf("directory %s: %w", path, err)
		}
	}
	return nil
}

// repeatQuery returns query for the index of each node.
func (r *Reader) repeatQuery(query segment.Query) map[int]segment.Query {
	queries := make(map[int]segment.Query)
	for index := range r.nodes {
		queries[index] = query
	}
	return queries
}

// scanNodes runs queries concurrently, each on the node with its index. The callbacks
// run one at a time, and visitProgress may be nil. silenceTimeout is as in stragglers, and
// must be 0 unless all nodes have the same query.
func (r *Reader) scanNodes(ctx context.Context, queries map[int]segment.Query, silenceTimeout time.Duration, visitEntry func(nodeIndex int, entry segment.Entry) error, visitProgress func(nodeIndex int, covered record.BatchSet)) error {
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
	nodeErrors := make([]error, len(r.nodes))
	stragglers := newStragglers(r.nodes, silenceTimeout)
	losses := r.startLossCheck()
	var scans sync.WaitGroup
	for index, query := range queries {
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
			if nodeErrors[index] = r.scanNode(nodeContext, r.nodes[index].Node, query, losses.wrapVisitor(visitor)); nodeErrors[index] == nil {
				stragglers.completeScan(r.nodes[index].Machine)
			}
		})
	}
	scans.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if len(queries) == len(r.nodes) {
		r.lostCount.Store(losses.countLost(nodeErrors))
	}
	return r.checkCompleteness(nodeErrors)
}

// checkCompleteness accepts a scan that read every node, or in which all
// nodes but those of one machine answered for their data.
func (r *Reader) checkCompleteness(nodeErrors []error) error {
	var causes []error
	machines, allRead := make(map[string]bool), true
	for index, err := range nodeErrors {
		if err != nil {
			causes = append(causes, fmt.Errorf("capture node %q: %w", r.nodes[index].Name, err))
			machines[r.nodes[index].Machine] = true
			allRead = allRead && errors.Is(err, transport.ErrCatchingUp)
		}
	}
	if allRead || len(machines) < replica.CopyCount {
		return nil
	}
	return fmt.Errorf("%w:\n%w", ErrIncomplete, errors.Join(causes...))
}
