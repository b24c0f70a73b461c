package integration

import (
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/archive"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// removeArchivedNodes lets the cell "east" write and archive, removes its first nodes, and returns the cells that then have batches.
func removeArchivedNodes(t *testing.T, removedCount int, nextCell string) (cellNames []string) {
	options := capturetest.Options{Machines: []string{"a", "b", "c", "d"}, Cells: []string{"east", "north", "south", "west"}, MaintenanceInterval: fastRepair}
	bucket, cluster := capturetest.StartBucket(t, nil), capturetest.StartCluster(t, options)
	east := slices.Clone(cluster.Nodes[:len(options.Machines)])
	testenv.WaitUntil(t, "each node of the cell has a batch", func() bool {
		openSession(cluster.NewCellWriter("east", "proxy")).writeExchanges(t, 1)
		return !slices.ContainsFunc(east, func(member *capturetest.Node) bool {
			return member.RequestStatus(transport.OperationStatus).BatchCount == 0
		})
	})
	uploadSegments(t, bucket, time.Hour, east...)
	setStorage(config.Storage{Archive: &bucket.Settings}, cluster.Nodes[len(east):]...)
	opened, err := archive.Open(bucket.Settings)
	testenv.RequireNoError(t, err)
	for _, member := range east {
		testenv.WaitUntil(t, "the directory names its cell", func() bool {
			_, err := store.ReadObject(t.Context(), opened, member.Name+"/cell.json")
			return err == nil
		})
		member.Cell = nextCell
	}
	capturetest.StopNodes(east[:removedCount]...)
	cluster.Nodes = cluster.Nodes[removedCount:]
	cluster.AnnounceNodes()
	testenv.WaitUntil(t, "all nodes have adopted their directories", func() bool {
		return cluster.NewReader().Read(t.Context(), record.Filter{}, func(reader.Entry) error { return nil }) == nil
	})
	for _, member := range cluster.Nodes {
		if member.RequestStatus(transport.OperationStatus).BatchCount > 0 && !slices.Contains(cellNames, member.Cell) {
			cellNames = append(cellNames, member.Cell)
		}
	}
	return cellNames
}

func TestArchiveOfARemovedNodeStaysInItsCell(t *testing.T) {
	for _, nextCell := range []string{"east", "west"} {
		t.Run(nextCell, func(t *testing.T) {
			if cellNames := removeArchivedNodes(t, 2, nextCell); !slices.Equal(cellNames, []string{nextCell}) {
				t.Errorf("the cells %q have batches, expected only %s", cellNames, nextCell)
			}
		})
	}
}

func TestArchiveOfARemovedCellGoesToOneOther(t *testing.T) {
	if cellNames := removeArchivedNodes(t, 4, "east"); len(cellNames) != 1 {
		t.Errorf("the cells %q have batches, expected one", cellNames)
	}
}
