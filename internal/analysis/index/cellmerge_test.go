package index

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

func TestFeedRepeatsNothingAfterCellsAreMerged(t *testing.T) {
	t.Parallel()
	for _, mergedName := range []string{"east", "new", ""} {
		cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}, Cells: testCells})
		tlsConfig := cluster.Authority.Issue("indexer", pki.RoleIndexer).ClientConfig(pki.RoleCapture)
		position, directories := Position{Cells: map[string]Position{}}, map[string]string{"new": t.TempDir(), "": t.TempDir()}
		var actual []string
		readFeed := func(x *Index, position Position) (next Position) {
			page, err := x.ReadFeed(t.Context(), Filter{}, position)
			checkpoint, encodeErr := json.Marshal(page.Next)
			testenv.RequireNoError(t, errors.Join(err, encodeErr, json.Unmarshal(checkpoint, &next)))
			for _, item := range page.Items {
				actual = append(actual, fmt.Sprintf("%s %T %v", item.SessionID, item.Event, item.File))
			}
			return next
		}
		// A session has an upload, and ends with its proxy.
		writeSession := func(cell string) {
			output := cluster.NewCellWriter(cell, "proxy-"+cell)
			stream := output.OpenStream(record.NewSessionID().WithCellTag(record.CellTag(config.ComputeCellTag(cell))))
			stream.AppendEvent(event.Connect{Protocol: smtp.Name, Proxy: cell})
			stream.AppendMessage(protocol.Input, protocol.Message{Kind: smtp.KindBody, Flags: protocol.Submit | protocol.Opaque, Data: []byte("a\r\n.\r\n")})
			output.OpenStream(record.NewSessionID()).AppendEvent(event.ProxyLoss{Proxy: cell, Before: time.Now()})
			testenv.RequireNoError(t, output.Flush(t.Context()))
		}
		for _, cell := range testCells {
			directories[cell] = t.TempDir()
			x, err := Open(directories[cell], reader.NewLive(tlsConfig, cluster.ListCaptures()).SelectCell(cell))
			testenv.RequireNoError(t, err)
			writeSession(cell)
			position.Cells[cell] = readFeed(x, readFeed(x, Position{}))
			testenv.RequireNoError(t, x.Close())
		}
		writeSession("west")
		merged := openIndex(t, directories[mergedName], cluster.NewReader())
		readFeed(merged, readFeed(merged, position.divide([]string{mergedName})[mergedName]))
		followed := slices.Sorted(slices.Values(actual))
		actual = nil
		readFeed(merged, Position{})
		if slices.Sort(actual); !slices.Equal(followed, actual) {
			t.Errorf("after a merge into %q, the feed has %q, expected %q", mergedName, followed, actual)
		}
	}
}
