package generic

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"net"
	"strings"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/wire"
)

// Raw is the adapter of an unknown protocol. Both directions are KindRaw
// messages, so a session is captured and relayed but stays on its first decoy.
type Raw struct{}

func init() { snapshot.Register(Raw{}, firstReadRecorder{}) }

// RawName is the name of the protocol of Raw.
const RawName = "raw"

// maxSearchableSize is the part of a raw connection that rules and searches see.
const maxSearchableSize = 1024

// RecordFirstBytes makes the start of a raw connection a command: as text, or in hexadecimal if it is binary.
func RecordFirstBytes(host protocol.Host, data []byte) {
	if data = data[:min(len(data), maxSearchableSize)]; len(data) == 0 {
		return
	}
	text := strings.TrimRight(string(data), "\r\n")
	if text == "" || wire.IsMostlyBinary(data) {
		text = hex.EncodeToString(data)
	}
	host.Record(event.Command{Text: text})
}

// firstReadRecorder is the parser of a raw connection until its first bytes.
type firstReadRecorder struct{ host protocol.Host }

func (r firstReadRecorder) ParseMessage(reader *bufio.Reader) (protocol.Message, error) {
	data, err := wire.PeekAvailable(reader)
	RecordFirstBytes(r.host, data)
	return protocol.Message{}, cmp.Or(err, wire.ErrUnparsable)
}

// RawDescriptor describes the protocol of Raw.
var RawDescriptor = protocol.Descriptor{Name: RawName, NewAdapter: func() protocol.Adapter { return Raw{} }}

// Accept implements protocol.Adapter.
func (Raw) Accept(_ context.Context, socket net.Conn, host protocol.Host) (protocol.Conn, protocol.Login, error) {
	return wire.NewConn(socket, protocol.Input, bufferSize, firstReadRecorder{host}), protocol.Login{}, nil
}

// Connect implements protocol.Adapter.
func (Raw) Connect(_ context.Context, socket net.Conn, _ protocol.Server) (protocol.Conn, error) {
	return wire.AddEmptyGreeting(wire.NewConn(socket, protocol.Output, bufferSize, nil)), nil
}

// Rewrite implements protocol.Codec. Raw bytes have no values.
func (Raw) Rewrite(_ protocol.Direction, message protocol.Message, _ func(protocol.Value) []byte) protocol.Message {
	return message
}
