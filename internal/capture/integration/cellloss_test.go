package integration

import (
	"errors"
	"os"
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
)

// startTwoCells returns the nodes of the cell "east" too.
func startTwoCells(t *testing.T) (*capturetest.Cluster, []*capturetest.Node) {
	options := capturetest.Options{Machines: []string{"a", "b"}, Cells: []string{"east", "west"}, MaintenanceInterval: fastRepair, OnDisk: true}
	cluster := capturetest.StartCluster(t, options)
	return cluster, cluster.Nodes[:2]
}

// writeInEast returns once the other cell has saved receipts with the new batches.
func writeInEast(t *testing.T, cluster *capturetest.Cluster) {
	loadReceipts := func() (receipts []record.BatchSet) {
		for _, keeper := range cluster.Nodes[2:] {
			manifest, _ := store.LoadManifest(os.DirFS(keeper.Directory))
			receipts = append(receipts, manifest.Receipts[cluster.Nodes[0].Name], manifest.Receipts[cluster.Nodes[1].Name])
		}
		return receipts
	}
	earlier, w := loadReceipts(), cluster.NewCellWriter("east", "proxy")
	openSession(w).writeExchanges(t, 1)
	w.Close()
	testenv.WaitUntil(t, "the other cell has saved new receipts", func() bool {
		for index, receipt := range loadReceipts() {
			if earlier[index].ContainsAll(receipt) {
				return false
			}
		}
		return true
	})
}

func replaceDirectories(nodes []*capturetest.Node, getPath func(index int) string) {
	capturetest.StopNodes(nodes...)
	for index, member := range nodes {
		member.Directory = getPath(index)
	}
}

func startNodes(nodes []*capturetest.Node) {
	for _, member := range nodes {
		member.Start()
	}
}

func TestLossOfAllDisksOfACellIsReportedUntilAccepted(t *testing.T) {
	cluster, east := startTwoCells(t)
	writeInEast(t, cluster)
	restartNodes(cluster.Nodes[2:]...)
	replaceDirectories(east, func(int) string { return t.TempDir() })
	offline := reader.NewOffline(cluster.ListCaptures())
	testenv.RequireNoError(t, offline.ReadTail(t.Context(), &reader.Cursor{}, record.Filter{}, func([]record.Record) error { return nil }))
	if !errors.Is(offline.CheckLoss(), transport.ErrLost) {
		t.Error("a read of the directories reports no loss")
	}
	if startNodes(east); !isLossReported(t, cluster) {
		t.Fatal("the first read after the cell's return reports no loss")
	}
	for _, member := range east {
		member.WaitForCatchUp()
		member.RequestStatus(transport.OperationAcceptLoss)
	}
	restartNodes(east...)
	writeInEast(t, cluster)
	if isLossReported(t, cluster) {
		t.Error("an accepted loss is reported after a restart")
	}
}

func TestRollbackOfAllDisksOfACellIsReported(t *testing.T) {
	cluster, east := startTwoCells(t)
	writeInEast(t, cluster)
	capturetest.StopNodes(east...)
	restartNodes(cluster.Nodes[2:]...) // They save all receipts so far.
	backups := []string{t.TempDir(), t.TempDir()}
	for index, member := range east {
		testenv.RequireNoError(t, os.CopyFS(backups[index], os.DirFS(member.Directory)))
	}
	startNodes(east)
	writeInEast(t, cluster)
	replaceDirectories(east, func(index int) string { return backups[index] })
	if startNodes(east); !isLossReported(t, cluster) {
		t.Error("the first read after the cell's return reports no loss")
	}
}

func TestReceiptsReportNoLossOfOneDiskOrOfARemovedCell(t *testing.T) {
	cluster, east := startTwoCells(t)
	writeInEast(t, cluster)
	replaceDirectories(east[:1], func(int) string { return t.TempDir() })
	east[0].Start()
	if east[0].WaitForCatchUp(); isLossReported(t, cluster) {
		t.Error("the loss of one disk is reported")
	}
	all := slices.Clone(cluster.Nodes)
	replaceDirectories(east, func(int) string { return t.TempDir() })
	restartNodes(all[2:]...) // That ends the requests in transit.
	cluster.Nodes = all[2:]
	cluster.AnnounceNodes()
	cluster.Nodes = all
	cluster.AnnounceNodes()
	if startNodes(east); isLossReported(t, cluster) {
		t.Error("a new cell with the names of a removed one reports its loss")
	}
}
