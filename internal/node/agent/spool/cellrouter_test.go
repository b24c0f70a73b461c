package spool

import (
	"math"
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol/event"
)

func TestEventsGoToTheCellOfTheirSession(t *testing.T) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}, Cells: []string{"own", "other", "down", "removed"}})
	nodes, directory := cluster.ListCaptures(), t.TempDir()
	router := NewCellRouter(writer.Options{KeepsNodes: true, TLS: cluster.Authority.Issue("agent", pki.RoleAgent).ClientConfig(pki.RoleCapture)})
	defer router.Close()
	router.SetNodes(nodes[:2], nodes)
	expectPaths := func(cell string, expected ...string) {
		t.Helper()
		var paths []string
		testenv.WaitUntil(t, "the cell has its events", func() bool {
			paths = nil
			err := cluster.NewReader().SelectCell(cell).Read(t.Context(), record.Filter{}, func(entry reader.Entry) error {
				details, err := entry.DecodeEvent()
				paths = append(paths, details.(event.Program).Path)
				return err
			})
			return err == nil && len(paths) >= len(expected)
		})
		if slices.Sort(paths); !slices.Equal(paths, expected) {
			t.Fatalf("cell %q has the events of %q, expected %q", cell, paths, expected)
		}
	}
	capturetest.StopNodes(cluster.Nodes[4:]...)
	s := Open(directory, router)
	for _, cell := range []string{"down", "removed", "other", "own", "unknown"} {
		id := record.NewSessionID().WithCellTag(record.CellTag(config.ComputeCellTag(cell)))
		s.AppendEvent(event.Program{Origin: event.Origin{SessionID: id.String()}, Path: cell}, math.MaxInt64)
	}
	expectPaths("own", "own", "unknown")
	expectPaths("other", "other")
	testenv.RequireNoError(t, s.Close())

	s = Open(directory, router)
	defer s.Close()
	cluster.Nodes[4].Start()
	cluster.Nodes[5].Start()
	router.SetNodes(nodes[:2], nodes[:6])
	testenv.WaitUntil(t, "the spool is empty", func() bool { return s.GetSize() == 0 })
	expectPaths("own", "own", "removed", "unknown")
	expectPaths("other", "other")
	expectPaths("down", "down")
}

func TestSessionsOfAMergedCellFollowItsNodes(t *testing.T) {
	router := NewCellRouter(writer.Options{})
	defer router.Close()
	nodes := []config.Capture{{Node: config.Node{Name: "a", Cell: "first"}}, {Node: config.Node{Name: "b", Cell: "second"}}}
	router.SetNodes(nil, nodes)
	for _, cell := range []string{"first", "renamed"} {
		nodes[0].Cell, nodes[1].Cell = cell, cell
		router.SetNodes(nil, nodes)
		if actual := router.FindCell(record.NewSessionID().WithCellTag(record.CellTag(config.ComputeCellTag("second")))); actual != cell {
			t.Errorf("the session is in cell %q, expected %q", actual, cell)
		}
	}
}
