package generic

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"decoysplice/internal/base/snapshot"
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
	return &adapter{framing: framing, newRequestScanner: compileFrame(framing.Request, protocol.Input), newReplyScanner: compileFrame(framing.Reply, protocol.Output)}
}

// readPiece reads until the frame ends or at least minSize bytes have arrived.
// A frame that the peer truncates is returned before the error. scanned
// holds the bytes meanwhile.
func readPiece(reader *bufio.Reader, current scanner, minSize int, scanned *[]byte) (piece protocol.Message, ended bool, err error) {
	for !ended && len(*scanned) < minSize {
		var available []byte
		if available, err = wire.PeekAvailable(reader); err != nil {
			break
		}
		var size int
		size, ended = current.scanFrame(available)
		*scanned = append(*scanned, wire.TakeBuffered(reader, size)...)
	}
	piece, *scanned = protocol.Message{Kind: KindData, Flags: protocol.Stream, Data: *scanned}, nil
	if len(piece.Data) > 0 {
		err = nil
	}
	return piece, ended, err
}

func (a *adapter) Accept(_ context.Context, socket net.Conn, _ protocol.Host) (protocol.Conn, protocol.Login, error) {
	return wire.NewConn(socket, protocol.Input, bufferSize, &requestParser{adapter: a, current: a.newRequestScanner()}), protocol.Login{}, nil
}

func init() {
	snapshot.Register(&requestParser{}, &lineScanner{}, &lengthScanner{}, &promptScanner{}, &telnetScanner{})
}

type requestParser struct {
	adapter *adapter
	current scanner
	// scanned is the part of the next piece that has arrived.
	scanned []byte
	// isContinued is set after the first piece of a frame.
	isContinued bool
	// followsReturn is set if the last piece ended a Telnet frame at a CR, whose LF or NUL may still arrive.
	followsReturn bool
}

func (p *requestParser) ParseMessage(reader *bufio.Reader) (protocol.Message, error) {
	if p.followsReturn {
		available, err := wire.PeekAvailable(reader)
		if err != nil {
			return protocol.Message{}, err
		}
		if p.followsReturn = false; isReturnSuffix(available[0]) {
			return protocol.Message{Kind: KindData, Flags: protocol.Stream | protocol.Continue, Data: wire.TakeBuffered(reader, 1)}, nil
		}
	}
	frame, minSize, flags := p.adapter.framing.Request, pieceSize, protocol.Flags(0)
	if frame.Telnet {
		minSize, flags = 1, protocol.Interactive
	} else if p.isContinued {
		flags = protocol.Continue
	}
	input, ended, err := readPiece(reader, p.current, minSize, &p.scanned)
	if errors.Is(err, io.EOF) && frame.Type == FrameLine && p.current.getCommand() != "" {
		input.Kind, ended, err = kindLastLine, true, nil
	}
	input.Flags, p.isContinued = input.Flags|flags, !ended
	if ended {
		p.followsReturn = frame.Telnet && frame.Type == FrameLine && bytes.HasSuffix(input.Data, []byte("\r"))
		input.Flags |= protocol.Submit
		input.Command, p.current = p.current.getCommand(), p.adapter.newRequestScanner()
	}
	return input, err
}

func (a *adapter) Connect(_ context.Context, socket net.Conn, server protocol.Server) (protocol.Conn, error) {
	current, addresses := a.newReplyScanner(), newLinkAddresses(socket, server.Binding)
	// A terminal echoes each key, and a pause after one digit would stand out.
	mayEndInAddress := func(data []byte) bool {
		return a.framing.Reply.Type != FrameLengthPrefix && addresses.mayEndInAddress(data, a.framing.Request.Telnet)
	}
	conn := wire.NewConn(socket, protocol.Output, bufferSize, wire.ParserFunc(func(reader *bufio.Reader) (protocol.Message, error) {
		output, ended, err := readPiece(reader, current, 1, new([]byte))
		for size := 0; !ended && size < len(output.Data) && len(output.Data) < pieceSize && mayEndInAddress(output.Data); {
			size = len(output.Data)
			_ = socket.SetReadDeadline(time.Now().Add(addressTimeout)) // It fails only after a close, which the next read reports.
			output, ended, err = readPiece(reader, current, size+1, new(output.Data))
			_ = socket.SetReadDeadline(time.Time{})
		}
		if ended {
			output.Flags |= protocol.End
			current = a.newReplyScanner()
		}
		if a.framing.Reply.Type != FrameLengthPrefix {
			output = a.Rewrite(protocol.Output, output, addresses.replaceAddresses)
		}
		return output, err
	}))
	if !a.framing.Greeting {
		conn = wire.AddEmptyGreeting(conn)
	}
	return newLastLineConn(conn), nil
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
