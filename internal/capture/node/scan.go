package node

import (
	"cmp"
	"context"
	"encoding/json"
	"strconv"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

func (n *Node) serveScan(ctx context.Context, conn *transport.Conn, request transport.Request) error {
	if request.ListsNodes {
		if err := n.sendNodes(conn); err != nil {
			return err
		}
	}
	if acceptanceTime := n.auditor.getAcceptanceTime(); request.ListsAcceptance && !acceptanceTime.IsZero() {
		if err := conn.WriteFrame(transport.KindAcceptance, []byte(acceptanceTime.Format(time.RFC3339Nano))); err != nil {
			return err
		}
	}
	adoptionErr := n.awaitAdoption(ctx)
	before := n.getStatus()
	scanErr := n.store.Scan(ctx, request.Query, segment.Visitor{
		VisitEntry: func(entry segment.Entry) error {
			return conn.WriteFrame(transport.KindEntry, entry.EncodeHeader(), entry.Batch)
		},
		VisitProgress: func(covered record.BatchSet) error {
			for _, page := range covered.SplitPages(transport.PageRangeLimit) {
				if err := conn.SendJSON(page); err != nil {
					return err
				}
			}
			return nil
		},
	})
	if lostCount := max(before.LostCount, n.auditor.countLost()); lostCount > 0 {
		if err := conn.WriteFrame(transport.KindLoss, strconv.AppendUint(nil, lostCount, 10)); err != nil {
			return err
		}
	}
	if err := cmp.Or(scanErr, adoptionErr); err != nil {
		return err
	}
	if !before.CaughtUp || n.store.GetStatus().CorruptCount != before.CorruptCount {
		return conn.SendFrame(transport.KindPartialEnd, []byte(n.describeCatchUp()))
	}
	return conn.SendFrame(transport.KindEnd, nil)
}

func (n *Node) sendNodes(conn *transport.Conn) error {
	var nodes []config.Node
	for _, listed := range *n.allNodes.Load() {
		nodes = append(nodes, config.Node{Name: listed.Name, Machine: listed.Machine, Address: listed.Address, Cell: listed.Cell})
	}
	encoded, err := json.Marshal(nodes)
	if err != nil {
		return err
	}
	return conn.WriteFrame(transport.KindNodes, encoded)
}
