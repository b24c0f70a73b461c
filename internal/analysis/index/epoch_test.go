package index

import (
	"crypto/sha256"
	"errors"
	"fmt"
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

func TestRecordsOfAFencedOwnerAreVoid(t *testing.T) {
	cluster, id := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), record.NewSessionID()
	x := openIndex(t, t.TempDir(), cluster.NewReader())
	tlsConfig := cluster.Authority.Issue("proxy-1", pki.RoleProxy).ClientConfig(pki.RoleCapture)
	conn, ack, err := transport.OpenAppend(t.Context(), tlsConfig, cluster.Nodes[0].Node, record.Interactive, record.BatchSet{})
	testenv.RequireNoError(t, err)
	defer conn.Close()
	// appendAndIndex takes an event or an input.
	appendAndIndex := func(epoch uint16, sequence uint64, content any) {
		entry := record.Record{Session: id, Epoch: epoch, Sequence: sequence, Time: time.Now(), Type: record.Event}
		if input, ok := content.(protocol.Message); ok {
			entry.Type, entry.Payload = record.Input, protocol.AppendMessage(nil, input)
		} else {
			entry.Payload, _ = record.EncodeEvent(content.(event.Event))
		}
		batch, number := record.Batch(record.Append(record.NewBatch(nil), entry)), ack.SyncedCount
		batch.Seal(record.BatchID{Number: number})
		for err = conn.SendFrame(transport.KindBatch, batch); err == nil && ack.SyncedCount == number; {
			ack, err = conn.ReadAck()
		}
		testenv.RequireNoError(t, errors.Join(err, x.Update(t.Context()), x.UpdateFiles(t.Context())))
	}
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
