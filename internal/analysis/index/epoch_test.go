package index

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

// startRawLog returns an index, and a function that logs an event, an input or a command and updates the index.
func startRawLog(t *testing.T) (*Index, func(epoch uint16, sequence uint64, content any)) {
	cluster, id := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), record.NewSessionID()
	x := openIndex(t, t.TempDir(), cluster.NewReader())
	tlsConfig := cluster.Authority.Issue("proxy-1", pki.RoleProxy).ClientConfig(pki.RoleCapture)
	var conns []*transport.Conn
	for _, member := range cluster.Nodes { // A reader may skip a slow node, so each record needs both copies.
		conn, _, err := transport.OpenAppend(t.Context(), tlsConfig, member.Node, record.Interactive, record.BatchSet{})
		testenv.RequireNoError(t, err)
		t.Cleanup(conn.Close)
		conns = append(conns, conn)
	}
	var batchCount uint64
	return x, func(epoch uint16, sequence uint64, content any) {
		entry := record.Record{Session: id, Epoch: epoch, Sequence: sequence, Time: time.Now(), Type: record.Event}
		if command, ok := content.(string); ok {
			content = smtp.NewCommand([]byte(command))
		}
		if input, ok := content.(protocol.Message); ok {
			entry.Type, entry.Payload = record.Input, protocol.AppendMessage(nil, input)
		} else {
			entry.Payload, _ = record.EncodeEvent(content.(event.Event))
		}
		batch := record.Batch(record.Append(record.NewBatch(nil), entry))
		batch.Seal(record.BatchID{Number: batchCount})
		batchCount++
		for _, conn := range conns {
			err := conn.SendFrame(transport.KindBatch, batch)
			for ack := (transport.Ack{}); err == nil && ack.SyncedCount < batchCount; {
				ack, err = conn.ReadAck()
			}
			testenv.RequireNoError(t, err)
		}
		testenv.RequireNoError(t, errors.Join(x.Update(t.Context()), x.UpdateFiles(t.Context())))
	}
}

func TestVoidRecordsAreInNoViewWhateverTheirOrder(t *testing.T) {
	t.Parallel()
	for _, isVoidFirst := range []bool{true, false} {
		x, appendAndIndex := startRawLog(t)
		appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name})
		appendAndIndex(0, 2, "first")
		steps := []func(){func() {
			appendAndIndex(1, 3, event.Migration{To: "proxy-2"})
			appendAndIndex(1, 4, "second")
		}, func() {
			for index, content := range []any{"second", "void", "first", event.HandoffBegin{}, event.Commit{Decoy: "full-1", Tier: "full", Cause: event.CauseHandoff}, event.Close{}} {
				appendAndIndex(0, 3+uint64(index), content)
			}
		}}
		if isVoidFirst {
			slices.Reverse(steps)
		}
		steps[0]()
		steps[1]()
		found := searchIndex(t, x, "command=first&command=second&state=open&tier=cheap&outcome=none", Page{Limit: 2})
		if len(found) != 1 || found[0].CommandCount != 2 || found[0].Decoy != "" || len(searchIndex(t, x, "command=void", Page{Limit: 2})) > 0 {
			t.Errorf("void first %t: found %+v, expected one session with only the valid records", isVoidFirst, found)
		}
		if totals := getTotals(t, x, time.Now()); totals["commands"] != 2 || totals["sessions"] != 1 || totals["handoffs_committed"] != 0 {
			t.Errorf("void first %t: the totals are %v", isVoidFirst, totals)
		}
		requireFeed(t, x, "", &Position{}, "connect", "first", "migration", "second")
	}
}

func TestRecordsOfAFencedOwnerAreVoid(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	newBody := func(text string, flags protocol.Flags) protocol.Message {
		return protocol.Message{Kind: smtp.KindBody, Flags: flags | protocol.Opaque, Data: []byte(text)}
	}
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name})
	appendAndIndex(0, 2, newBody("first ", 0))
	appendAndIndex(0, 3, newBody("void ", 0))
	appendAndIndex(0, 5, event.Close{})
	appendAndIndex(1, 3, event.Migration{To: "proxy-2"})
	appendAndIndex(0, 4, newBody("late ", 0))
	appendAndIndex(1, 4, newBody("second", protocol.Submit))
	if found := searchIndex(t, x, fmt.Sprintf("state=open&file-hash=%x", sha256.Sum256([]byte("first second"))), Page{Limit: 2}); len(found) != 1 {
		t.Errorf("found %+v, expected one open session with the whole mail", found)
	}
}
