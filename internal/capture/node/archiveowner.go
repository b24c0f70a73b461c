package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/capture/store"
	"decoysplice/internal/cluster/config"
)

// The archive directory of a removed node must stay in its cell, which has the other
// records of its sessions. An indexer of another cell would report those a second time.

const (
	cellObjectName = "cell.json"
	// cellObjectInterval spaces the writes of an unchanged cellObject, which a bucket's lifecycle rule would delete.
	cellObjectInterval = time.Hour
)

// cellObject describes the cell that serves an archive directory.
type cellObject struct {
	Name string `json:"name"`
	// NodeNames identifies the cell after it has been renamed or merged.
	NodeNames []string `json:"nodes"`
}

// findOwner returns the name of the node that wrote an archive directory, or, if that node has left, of its successor.
func findOwner(ctx context.Context, archive store.Archive, directory string, nodes []config.Node) (string, error) {
	if slices.ContainsFunc(nodes, func(node config.Node) bool { return node.Name == directory }) {
		return directory, nil
	}
	// A read is truncated if the successor replaces the object meanwhile. One that stays damaged counts as missing.
	const attemptCount = 3
	for range attemptCount {
		encoded, err := store.ReadObject(ctx, archive, path.Join(directory, cellObjectName))
		if errors.Is(err, fs.ErrNotExist) { // An earlier release has written none.
			break
		}
		if err != nil {
			return "", err
		}
		if cell := (cellObject{}); json.Unmarshal(encoded, &cell) == nil {
			nodes = cell.selectNodes(nodes)
			break
		}
	}
	return selectByHash(directory, nodes, func(node config.Node) string { return node.Name }).Name, nil
}

// selectNodes returns those of the cell. If it has none left, all of its directories go to one other cell.
func (c cellObject) selectNodes(nodes []config.Node) []config.Node {
	member := selectByHash(c.Name, nodes, func(node config.Node) string { return node.Cell })
	for _, node := range nodes {
		if slices.Contains(c.NodeNames, node.Name) {
			member = node
		}
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node config.Node) bool { return node.Cell != member.Cell })
}

// selectByHash is rendezvous hashing.
func selectByHash(key string, nodes []config.Node, getName func(config.Node) string) config.Node {
	return slices.MaxFunc(nodes, func(a, b config.Node) int {
		return cmp.Compare(xxhash.Sum64String(key+"/"+getName(a)), xxhash.Sum64String(key+"/"+getName(b)))
	})
}

// writeCellObjects records the node's cell in the directories that it serves.
func (n *Node) writeCellObjects(ctx context.Context, archive store.Archive, directories []string) error {
	cell := cellObject{Name: n.limits.Load().Cell}
	for _, node := range *n.ring.Load() {
		cell.NodeNames = append(cell.NodeNames, node.Name)
	}
	encoded, err := json.Marshal(cell)
	for _, directory := range directories {
		err = errors.Join(err, archive.WriteObject(ctx, path.Join(directory, cellObjectName), encoded))
	}
	return err
}

// writeCellObjectsPeriodically also runs after each adoption, which follows each change of the nodes.
func (n *Node) writeCellObjectsPeriodically(ctx context.Context) {
	for interval := cellObjectInterval; awaitWakeup(ctx, n.cellObjectRequests, interval); {
		interval = cellObjectInterval
		settings, adopted := n.storage.Load(), n.adopted.Load()
		if adopted == nil || settings.policy.Archive == nil {
			continue
		}
		if n.writeCellObjects(ctx, settings.policy.Archive, adopted.directories) != nil {
			interval = n.options.StorageInterval // The upload of segments reports a failing archive.
		}
	}
}
