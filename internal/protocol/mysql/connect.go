package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/wire"
)

// databaseErrorState is the SQLSTATE of a login that names an unusable database.
const databaseErrorState = "42000"

// serverConn is a connection to a real server.
type serverConn struct {
	*clientLogin
	socket    net.Conn
	tracker   *tracker
	idSwap    idSwap
	canceller sqlwire.Canceller
	isKilled  bool
	// unread is the rest of the greeting exchange.
	unread      []protocol.Message
	userChanged chan struct{}
	closed      context.Context
	markClosed  context.CancelFunc
	// commands numbers the compressed packets of the command that Write is sending.
	commands compressor
	// isUploading is true from a file request to the next command.
	isUploading atomic.Bool
	// replySequenceID is that of the latest output, or 0 between replies.
	replySequenceID byte
}

// Connect implements protocol.Adapter. An error about the attacker's database
// or account is the greeting; any other failure of the login is an error of Connect.
func (Adapter) Connect(ctx context.Context, socket net.Conn, server protocol.Server) (protocol.Conn, error) {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	options := ParseSessionOptions(server.Binding.Login)
	login, err := logIn(socket, server, server.Binding.Login.Database, options)
	kind := KindLoginOK
	if err == nil {
		err = checkResult(login.result)
		if refusal, ok := errors.AsType[ServerError](err); ok && (refusal.State == databaseErrorState || server.HasAttackerAccount) {
			kind, err = KindError, nil
		}
	}
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("log in to MySQL as %q: %w", server.User, cmp.Or(ctx.Err(), err))
	}
	if login.capabilities.Has(capabilityCompress) {
		login.transport = &compressedSocket{Conn: login.transport, replies: compressor{source: login.reader}}
		login.reader = sqlwire.NewFrameReader(login.transport)
	}
	closed, markClosed := context.WithCancel(context.Background())
	return &serverConn{
		userChanged: make(chan struct{}, 1),
		closed:      closed,
		markClosed:  markClosed,
		clientLogin: login,
		socket:      socket,
		tracker:     newTracker(login.reader, login.capabilities),
		idSwap:      newIDSwap(closed, server.Binding, socket.RemoteAddr(), login.greeting.ConnectionID),
		unread: []protocol.Message{
			{Kind: KindGreeting, Data: EncodePacket(0, login.greeting.EncodePayload())},
			{Kind: kind, Flags: protocol.End, Data: EncodePacket(LoginSequenceID, OpenPacket(login.result).Data)},
		},
	}, nil
}

func (c *serverConn) Read() (protocol.Message, error) {
	if len(c.unread) > 0 {
		output := c.unread[0]
		c.unread = c.unread[1:]
		return output, nil
	}
	output, err := c.tracker.readOutput()
	if err == nil && c.tracker.current.code == CommandChangeUser {
		return c.finishUserChange(output)
	}
	if err == nil && c.capabilities.Has(capabilityCompress) {
		c.renumberOutput(output)
	}
	if c.tracker.canHoldConnectionID() {
		output = c.idSwap.swapIDs(protocol.Output, output)
	}
	return output, err
}

func (c *serverConn) Write(inputs ...protocol.Message) error {
	return c.canceller.WriteInOrder(inputs, c.writeCommands, c.sendKill)
}

func (c *serverConn) writeCommands(inputs []protocol.Message) error {
	if c.isKilled {
		return nil
	}
	translated := make([]protocol.Message, 0, len(inputs))
	for _, input := range inputs {
		if mentionsConnectionID(input.Command) {
			input = c.idSwap.swapIDs(protocol.Input, input)
		}
		if err := c.tracker.trackInput(input); err != nil {
			return err
		}
		if !isUserChange(input) {
			translated = append(translated, input)
			continue
		}
		if err := c.sendInputs(translated); err != nil {
			return err
		}
		if err := c.changeUser(input); err != nil {
			return err
		}
		translated = nil
	}
	return c.sendInputs(translated)
}

func (c *serverConn) sendInputs(inputs []protocol.Message) error {
	compressed, isCompressed := c.transport.(*compressedSocket)
	if !isCompressed {
		return wire.WriteMessages(c.transport, inputs)
	}
	var packets []byte
	for _, input := range inputs {
		if input.Kind == KindCommand || input.Has(protocol.Submit) {
			c.commands.sequenceID.Store(0)
			c.isUploading.Store(false)
		}
		sequence := &c.commands
		if c.isUploading.Load() {
			sequence = &compressed.replies
		}
		packets = append(packets, sequence.compressPackets(input.Data)...)
	}
	_, err := compressed.Conn.Write(packets)
	return err
}

// renumberOutput restores the sequence ids, which a compressing server resets at each flush.
func (c *serverConn) renumberOutput(output protocol.Message) {
	if output.Kind >= KindCommand || output.Kind == sqlwire.KindFirstFragment {
		c.replySequenceID++
		output.Data[sequenceOffset] = c.replySequenceID
	}
	if output.Kind == KindFileRequest {
		c.isUploading.Store(true)
	}
	if output.Has(protocol.End) {
		c.replySequenceID = 0
	}
}

// sendKill ends the connection for KindKill even if the server refuses the second login.
func (c *serverConn) sendKill(kind protocol.Kind) {
	scope := "QUERY"
	if kind == KindKill {
		scope, c.isKilled = "CONNECTION", true
		defer func() { _ = wire.WriteMessages(c.socket, []protocol.Message{{Kind: protocol.KindCloseWrite}}) }() // Read reports the close.
	}
	c.canceller.SendCancel(c.server, func(socket net.Conn) error {
		login, err := logIn(socket, c.server, "", SessionOptions{Capabilities: c.capabilities &^ capabilityCompress})
		if err != nil {
			return err
		}
		if err := checkResult(login.result); err != nil {
			return err
		}
		kill := NewQuery(fmt.Sprint("KILL ", scope, " ", c.greeting.ConnectionID))
		if _, err := login.transport.Write(append(kill.Data, EncodePacket(0, []byte{CommandQuit})...)); err != nil {
			return err
		}
		reply, err := readPacket(login.reader, KindControl)
		return cmp.Or(err, checkResult(reply.Data))
	})
}

func (c *serverConn) Close() error {
	c.markClosed()
	return c.socket.Close()
}
