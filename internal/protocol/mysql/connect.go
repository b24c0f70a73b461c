package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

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
	// unread is the rest of the greeting exchange.
	unread []protocol.Message
}

// Connect implements protocol.Adapter. An error about the attacker's database
// is the greeting; any other failure of the login is an error of Connect.
func (Adapter) Connect(ctx context.Context, socket net.Conn, server protocol.Server) (protocol.Conn, error) {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	options := ParseSessionOptions(server.Binding.Login)
	login, err := logIn(socket, server, server.Binding.Login.Database, options)
	kind := KindLoginOK
	if err == nil {
		err = checkResult(login.result)
		if refusal, ok := errors.AsType[ServerError](err); ok && refusal.State == databaseErrorState {
			kind, err = KindError, nil
		}
	}
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("log in to MySQL as %q: %w", server.User, cmp.Or(ctx.Err(), err))
	}
	return &serverConn{
		clientLogin: login,
		socket:      socket,
		tracker:     newTracker(login.reader, login.capabilities),
		idSwap:      newIDSwap(options.ConnectionID, login.greeting.ConnectionID),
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
	if c.tracker.canHoldConnectionID() {
		output = c.idSwap.swapIDs(protocol.Output, output)
	}
	return output, err
}

func (c *serverConn) Write(inputs ...protocol.Message) error {
	translated := make([]protocol.Message, len(inputs))
	for index, input := range inputs {
		// A KILL follows the inputs that were submitted before it.
		switch input.Kind {
		case sqlwire.KindCancel:
			defer c.sendKill("QUERY")
		case KindKill:
			defer c.sendKill("CONNECTION")
		}
		if mentionsConnectionID(input.Command) {
			input = c.idSwap.swapIDs(protocol.Input, input)
		}
		if err := c.tracker.trackInput(input); err != nil {
			return err
		}
		translated[index] = input
	}
	return wire.WriteMessages(c.transport, translated)
}

func (c *serverConn) sendKill(scope string) {
	c.canceller.Start(c.server, func(socket net.Conn) error {
		login, err := logIn(socket, c.server, "", SessionOptions{Capabilities: c.capabilities})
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

func (c *serverConn) Close() error { return c.socket.Close() }
