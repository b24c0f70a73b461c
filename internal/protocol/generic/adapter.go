package generic

import (
	"bufio"
	"context"
	"net"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

// KindData carries a frame, or a piece of one. It has the Stream flag.
const KindData = protocol.FirstKind

const (
	bufferSize = 16 << 10
	// pieceSize is the length at which an incomplete request is passed on.
	pieceSize = 64 << 10
)

type adapter struct {
	framing           Framing
	newRequestScanner func() scanner
	newReplyScanner   func() scanner
}

// New returns the adapter for framing, which must have passed Validate.
func New(framing Framing) protocol.Adapter {
	return &adapter{framing: framing, newRequestScanner: compileFrame(framing.Request), newReplyScanner: compileFrame(framing.Reply)}
}

// readPiece reads until the frame ends or at least minSize bytes have arrived.
// A frame that the peer truncates is returned before the error.
func readPiece(reader *bufio.Reader, current scanner, minSize int) (piece protocol.Message, ended bool, err error) {
	piece = protocol.Message{Kind: KindData, Flags: protocol.Stream}
	for !ended && len(piece.Data) < minSize {
		var available []byte
		if available, err = wire.PeekAvailable(reader); err != nil {
			break
		}
		var size int
		size, ended = current.scanFrame(available)
		piece.Data = append(piece.Data, wire.TakeBuffered(reader, size)...)
	}
	if len(piece.Data) > 0 {
		err = nil
	}
	return piece, ended, err
}

func (a *adapter) Accept(_ context.Context, socket net.Conn, _ protocol.Host) (protocol.Conn, protocol.Login, error) {
	minSize, firstFlags, laterFlags := pieceSize, protocol.Flags(0), protocol.Continue
	if a.framing.Request.Telnet {
		minSize, firstFlags, laterFlags = 1, protocol.Interactive, protocol.Interactive
	}
	current, flags := a.newRequestScanner(), firstFlags
	return wire.NewConn(socket, protocol.Input, bufferSize, func(reader *bufio.Reader) (protocol.Message, error) {
		input, ended, err := readPiece(reader, current, minSize)
		input.Flags, flags = input.Flags|flags, laterFlags
		if ended {
			input.Flags |= protocol.Submit
			input.Command = current.getCommand()
			current, flags = a.newRequestScanner(), firstFlags
		}
		return input, err
	}), protocol.Login{}, nil
}

func (a *adapter) Connect(_ context.Context, socket net.Conn, _ protocol.Server) (protocol.Conn, error) {
	current := a.newReplyScanner()
	conn := wire.NewConn(socket, protocol.Output, bufferSize, func(reader *bufio.Reader) (protocol.Message, error) {
		output, ended, err := readPiece(reader, current, 1)
		if ended {
			output.Flags |= protocol.End
			current = a.newReplyScanner()
		}
		return output, err
	})
	if !a.framing.Greeting {
		conn = wire.AddEmptyGreeting(conn)
	}
	return conn, nil
}

// Rewrite presents a message as one text value, in hexadecimal if its frames
// have a length prefix. The adapter cannot repair counts, so where frames hold
// them it ignores a replacement of another length.
func (a *adapter) Rewrite(direction protocol.Direction, message protocol.Message, replace func(protocol.Value) []byte) protocol.Message {
	if message.Kind != KindData {
		return message
	}
	frame := a.framing.Reply
	if direction == protocol.Input {
		frame = a.framing.Request
	}
	var data []byte
	if frame.Type == FrameLengthPrefix {
		data = wire.ReplaceHex(message.Data, replace)
	} else {
		data = replace(protocol.Value{Name: protocol.ValueText, Data: message.Data})
	}
	if len(data) == len(message.Data) || frame.Type != FrameLengthPrefix && frame.ByteCount == "" {
		message.Data = data
	}
	return message
}

// CanResumeAfter reports whether a new Accept can continue the session after
// an exchange. Each request has a scanner of its own.
func (*adapter) CanResumeAfter(protocol.Message) bool { return true }
