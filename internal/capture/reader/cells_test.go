package reader_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func TestEachCellToleratesOneMachine(t *testing.T) {
	cells := []string{"east", "north", "west"}
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b", "c"}, Cells: cells})
	for _, cell := range cells {
		stream := cluster.NewCellWriter(cell, "proxy").OpenStream(record.NewSessionID())
		testenv.RequireNoError(t, stream.WaitDurable(t.Context(), stream.AppendEvent(event.Close{Reason: cell})))
	}
	expectCells := func(log *reader.Reader, missingCell string, expected ...string) {
		t.Helper()
		var read, tailed []string
		getCell := func(stored record.Record) string {
			details, _ := stored.DecodeEvent()
			return details.(event.Close).Reason
		}
		readErr := log.Read(t.Context(), record.Filter{}, func(entry reader.Entry) error { read = append(read, getCell(entry.Record)); return nil })
		tailErr := log.ReadTail(t.Context(), &reader.Cursor{}, record.Filter{}, func(records []record.Record) error {
			tailed = append(tailed, getCell(records[0]))
			return nil
		})
		slices.Sort(read)
		if slices.Sort(tailed); !slices.Equal(read, expected) || !slices.Equal(tailed, expected) || !slices.Equal(log.ListCells(), cells) {
			t.Fatalf("read %q and tailed %q of cells %q, expected %q", read, tailed, log.ListCells(), expected)
		}
		for _, err := range []error{readErr, tailErr} {
			if missingCell == "" {
				testenv.RequireNoError(t, err)
			} else if !errors.Is(err, reader.ErrIncomplete) || !strings.Contains(err.Error(), `cell "`+missingCell+`"`) || strings.Count(err.Error(), `cell "`) != 1 {
				t.Fatalf("the error is %v, expected one that names only cell %q", err, missingCell)
			}
		}
	}
	newOutdatedReader := func() *reader.Reader { return reader.NewLive(cluster.NewAnalystTLS(), cluster.ListCaptures()[:3]) }
	capturetest.StopNodes(cluster.Nodes[0], cluster.Nodes[4], cluster.Nodes[8])
	expectCells(cluster.NewReader(), "", cells...)
	expectCells(newOutdatedReader(), "", cells...)

	capturetest.StopNodes(cluster.Nodes[3:6]...)
	expectCells(cluster.NewReader(), "north", "east", "west")
	expectCells(newOutdatedReader(), "north", "east", "west")
	west := cluster.NewReader().SelectCell("west")
	expectCells(west, "", "west")
	expectCells(cluster.NewReader().SelectCell("north"), "north")

	for _, member := range cluster.Nodes[6:] {
		member.Cell = "east"
	}
	cluster.AnnounceNodes()
	_ = west.ReadTail(t.Context(), &reader.Cursor{}, record.Filter{}, func([]record.Record) error { return nil }) // Two machines are down.
	if west.GetCell() != "east" {
		t.Fatalf("after a merge, the reader's cell is %q, expected east", west.GetCell())
	}
}
