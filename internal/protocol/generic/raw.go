package generic

import (
	"context"
	"net"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

// Raw is the adapter of an unknown protocol. Both directions are KindRaw
// messages, so a session is captured and relayed but stays on its first decoy.
type Raw struct{}

func init() { snapshot.Register(Raw{}) }

// RawDescriptor describes the protocol of Raw.
var RawDescriptor = protocol.Descriptor{Name: "raw", NewAdapter: func() protocol.Adapter { return Raw{} }}

// Accept implements protocol.Adapter.
func (Raw) Accept(_ context.Context, socket net.Conn, _ protocol.Host) (protocol.Conn, protocol.Login, error) {
	return wire.NewConn(socket, protocol.Input, bufferSize, nil), protocol.Login{}, nil
}

// Connect implements protocol.Adapter.
func (Raw) Connect(_ context.Context, socket net.Conn, _ protocol.Server) (protocol.Conn, error) {
	return wire.AddEmptyGreeting(wire.NewConn(socket, protocol.Output, bufferSize, nil)), nil
}

// Rewrite implements protocol.Codec. Raw bytes have no values.
func (Raw) Rewrite(_ protocol.Direction, message protocol.Message, _ func(protocol.Value) []byte) protocol.Message {
	return message
}
