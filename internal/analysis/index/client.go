package index

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/rpc"
)

// A query may take long, so a caller probes its indexer, and gives up after livenessTimeout of silence.
const livenessInterval, livenessTimeout = time.Second, 5 * time.Second

// cellClient calls the indexers of one cell. Each of them has all of its sessions.
type cellClient struct {
	name     string
	indexers []config.Node
	client   *rpc.Client
	// current is the position of the indexer that has answered last.
	current atomic.Int64
	status  atomic.Pointer[indexerStatus]
}

// NewCatalog returns the catalog of the cells of indexers. tlsConfig is an operator's or analyst's
// client configuration for pki.RoleIndexer.
func NewCatalog(tlsConfig *tls.Config, indexers []config.Indexer) *Catalog {
	c, client := &Catalog{}, rpc.NewClient(tlsConfig)
	for _, indexer := range indexers {
		position := slices.IndexFunc(c.cells, func(cell *cellClient) bool { return cell.name == indexer.Cell })
		if position < 0 {
			position, c.cells = len(c.cells), append(c.cells, &cellClient{name: indexer.Cell, client: client})
			c.cells[position].status.Store(&indexerStatus{Freshness: Freshness{Warning: describeLag("Sessions", time.Time{})}})
		}
		c.cells[position].indexers = append(c.cells[position].indexers, indexer.Node)
	}
	return c
}

func (c *cellClient) getStatus() indexerStatus { return *c.status.Load() }

// callIndexers waits up to warningLag while those that answer are catching up.
func (c *cellClient) callIndexers(ctx context.Context, query string, body []byte) ([]byte, error) {
	for startTime := time.Now(); ; sleep.For(ctx, PollInterval/2) {
		response, err := c.callEachIndexer(ctx, query, body)
		if !errors.Is(err, errBehind) || time.Since(startTime) > warningLag {
			return response, err
		}
	}
}

// callEachIndexer returns the first complete answer. Without one, an indexer whose answer is incomplete becomes the current one.
func (c *cellClient) callEachIndexer(ctx context.Context, query string, body []byte) ([]byte, error) {
	var failures []error
	var status *indexerStatus
	first := int(c.current.Load())
	for attempt := range c.indexers {
		position := (first + attempt) % len(c.indexers)
		request := queryRequest{Cell: c.name, Query: query, NeedsUpdate: attempt > 0 && query != updateQuery.name, Body: body}
		response, err := c.callIndexer(ctx, c.indexers[position], request)
		isAnswer := err == nil || errors.Is(err, ErrNoGeography)
		if isAnswer || status == nil && errors.Is(err, reader.ErrIncomplete) {
			status = &response.Status
			c.current.Store(int64(position))
			c.status.Store(status)
		}
		if isAnswer || ctx.Err() != nil {
			return response.Body, cmp.Or(ctx.Err(), err)
		}
		failures = append(failures, fmt.Errorf("indexer %q: %w", c.indexers[position].Name, err))
	}
	if status == nil {
		c.status.Store(&indexerStatus{Freshness: Freshness{Failure: "its sessions are missing:\n" + errors.Join(failures...).Error()}})
	}
	return nil, fmt.Errorf("%w: sessions of cell %q are missing:\n%w", reader.ErrIncomplete, c.name, errors.Join(failures...))
}

func (c *cellClient) callIndexer(ctx context.Context, indexer config.Node, request queryRequest) (response queryResponse, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sleep.For(ctx, livenessInterval) {
			probeContext, stop := context.WithTimeout(ctx, livenessTimeout)
			if _, err := callProbe.Call(probeContext, c.client, indexer.Address.String(), struct{}{}); err != nil {
				cancel(fmt.Errorf("no answer to a probe: %s", err.Error()))
			}
			stop()
		}
	}()
	encoded, err := encodeValue(request)
	if err == nil {
		encoded, err = callQuery.Call(ctx, c.client, indexer.Address.String(), encoded)
	}
	if err == nil {
		err = decodeValue(encoded, &response)
	}
	return response, cmp.Or(err, response.Error.toError())
}
