package export

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"decoysplice/internal/analysis/view"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/shell"
)

const synthesisNotice = "SYNTHESIZED by decoysplice from its capture log. These packets were never on a network: " +
	"TCP/IP headers are generated, and payloads are the decrypted messages of each session, without handshakes."

// PacketWriter writes sessions as TCP connections in a pcapng file.
type PacketWriter struct {
	file *pcapgo.NgWriter
}

// NewPacketWriter starts a file that is marked as synthesized.
func NewPacketWriter(output io.Writer) (*PacketWriter, error) {
	file, err := pcapgo.NewNgWriterInterface(output,
		pcapgo.NgInterface{Name: "synthesized", Comment: synthesisNotice, LinkType: layers.LinkTypeRaw},
		pcapgo.NgWriterOptions{SectionInfo: pcapgo.NgSectionInfo{Application: "decoysplice", Comment: synthesisNotice}})
	return &PacketWriter{file: file}, err
}

// Flush writes the buffered packets.
func (w *PacketWriter) Flush() error { return w.file.Flush() }

// WriteSession appends one connection. Each event is a comment on the next packet.
func (w *PacketWriter) WriteSession(ctx context.Context, session view.Session) error {
	var flow *tcpFlow
	err := session.ReadEntries(ctx, func(entry view.Entry) error {
		var details event.Event
		if entry.Type == record.Event {
			details, _ = entry.DecodeEvent() // A newer event is left out.
		}
		if connect, ok := details.(event.Connect); ok {
			flow = &tcpFlow{file: w.file, source: connect.Source, target: connect.Target, time: entry.Time}
			// Analyzers tell connections with the same ports apart by their initial sequence numbers.
			hash := xxhash.Sum64(session.ID[:])
			flow.nextSequences = [2]uint32{uint32(hash), uint32(hash >> 32)}
			return cmp.Or(flow.addComment("synthesized from session "+session.ID.String()), flow.writeHandshake())
		}
		if flow == nil {
			return fmt.Errorf("%w: the connect event of session %s is missing", reader.ErrIncomplete, session.ID)
		}
		flow.time = entry.Time
		if err := cmp.Or(flow.addComment(entry.DescribeGap()), flow.writeData(protocol.Input, entry.Unparsed)); err != nil {
			return err
		}
		switch _, isClose := details.(event.Close); {
		case isClose:
			return cmp.Or(flow.addComment(view.DescribeEvent(details)), flow.writeShutdown())
		case details != nil:
			return flow.addComment(view.DescribeEvent(details))
		case entry.Type == record.Input && !entry.IsRewritten:
			return flow.writeData(protocol.Input, extractPayload(entry.Record, session))
		case entry.Type == record.Output:
			return flow.writeData(protocol.Output, extractPayload(entry.Record, session))
		}
		return nil
	})
	if flow == nil {
		return err
	}
	return cmp.Or(err, flow.flushComments())
}

func extractPayload(entry record.Record, session view.Session) []byte {
	message, _ := entry.DecodeMessage() // A malformed message is empty.
	switch {
	case session.Protocol == postgres.Name:
		return postgres.Adapter{}.GetWireData(message)
	case session.Protocol == mysql.Name:
		return mysql.Adapter{}.GetWireData(message)
	case !session.HasShell(), message.Kind == shell.KindData, message.Kind == shell.KindStderr, message.Kind == shell.KindSFTP:
		return message.Data
	case message.Kind == shell.KindExec:
		return []byte(message.Command + "\n")
	}
	return nil
}
