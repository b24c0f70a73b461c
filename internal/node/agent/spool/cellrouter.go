package spool

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
)

// cellIdleTimeout ends the connections to another cell, so that a capture node's follow its traffic
// and not the number of agents.
const cellIdleTimeout = 15 * time.Second

// CellRouter is the Router of an agent.
type CellRouter struct {
	*writer.Writer
	options writer.Options

	mutex sync.Mutex
	// Neither namesByTag nor nodesByCell has the agent's own cell.
	namesByTag  map[record.CellTag]string
	nodesByCell map[string][]config.Capture
	writers     map[string]*cellWriter
	// nodeNamesByTag has the latest nodes of each cell that the router has known.
	nodeNamesByTag map[record.CellTag][]string
}

type cellWriter struct {
	*writer.Writer
	userCount int
	idleTimer *time.Timer
}

// NewCellRouter returns a router that has no nodes before SetNodes.
func NewCellRouter(options writer.Options) *CellRouter {
	return &CellRouter{Writer: writer.New(options), options: options, writers: map[string]*cellWriter{}, nodeNamesByTag: map[record.CellTag][]string{}}
}

// SetNodes takes the capture nodes of the agent's own cell, and those of all cells.
func (r *CellRouter) SetNodes(own, all []config.Capture) {
	r.Writer.SetNodes(own)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.namesByTag, r.nodesByCell = map[record.CellTag]string{}, map[string][]config.Capture{}
	currentNames := map[record.CellTag][]string{}
	for _, node := range all {
		tag := record.CellTag(config.ComputeCellTag(node.Cell))
		if currentNames[tag] = append(currentNames[tag], node.Name); len(own) == 0 || node.Cell != own[0].Cell {
			r.nodesByCell[node.Cell] = append(r.nodesByCell[node.Cell], node)
		}
	}
	maps.Copy(r.nodeNamesByTag, currentNames)
	// The sessions of a cell that was renamed or merged follow its nodes.
	for tag, names := range r.nodeNamesByTag {
		index := slices.IndexFunc(all, func(node config.Capture) bool { return slices.Contains(names, node.Name) })
		if index >= 0 && r.nodesByCell[all[index].Cell] != nil {
			r.namesByTag[tag] = all[index].Cell
		}
	}
	for cell, current := range r.writers {
		if nodes := r.nodesByCell[cell]; nodes != nil {
			current.SetNodes(nodes)
		} else {
			r.closeWriterLocked(cell)
		}
	}
}

func (r *CellRouter) closeWriterLocked(cell string) {
	r.writers[cell].idleTimer.Stop()
	go r.writers[cell].Close()
	delete(r.writers, cell)
}

// FindCell implements Router.
func (r *CellRouter) FindCell(id record.SessionID) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.namesByTag[id.GetCellTag()]
}

// WriteCellBatches implements Router. The batches of a cell whose nodes no longer exist go to the agent's own.
func (r *CellRouter) WriteCellBatches(ctx context.Context, cell string, lane record.Lane, batches []record.Batch) error {
	for {
		current := r.acquireWriter(cell)
		if current == nil {
			return r.WriteBatches(ctx, lane, batches)
		}
		err := current.WriteBatches(ctx, lane, batches)
		r.mutex.Lock()
		current.userCount--
		current.idleTimer.Reset(cellIdleTimeout)
		r.mutex.Unlock()
		if !errors.Is(err, writer.ErrClosed) {
			return err
		}
	}
}

func (r *CellRouter) acquireWriter(cell string) *cellWriter {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	options := r.options
	cell = r.namesByTag[record.CellTag(config.ComputeCellTag(cell))]
	if options.Nodes = r.nodesByCell[cell]; cell == "" || options.Nodes == nil {
		return nil
	}
	if r.writers[cell] == nil {
		created := &cellWriter{Writer: writer.New(options)}
		created.idleTimer = time.AfterFunc(cellIdleTimeout, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.writers[cell] == created && created.userCount == 0 {
				r.closeWriterLocked(cell)
			}
		})
		r.writers[cell] = created
	}
	r.writers[cell].userCount++
	return r.writers[cell]
}

// Close stops all writers.
func (r *CellRouter) Close() {
	r.SetNodes(nil, nil)
	r.Writer.Close()
}
