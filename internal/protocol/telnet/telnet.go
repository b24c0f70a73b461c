// Package telnet is the Telnet adapter. It negotiates options and asks for a login as Debian's
// inetutils-telnetd and login do. A session is then one terminal with the messages of package
// shell, so the decoys, accounts, rules and visits of SSH serve it.
package telnet

import (
	"context"
	"errors"
	"fmt"
	"net"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

// Name is the protocol's name in configuration and in the log.
const Name = "telnet"

// Descriptor describes Telnet.
var Descriptor = protocol.Descriptor{Name: Name, NewAdapter: func() protocol.Adapter { return Adapter{} }, DecoyProtocol: shell.Protocol}

// Adapter implements protocol.Adapter.
type Adapter struct{ shell.Codec }

// Accept implements protocol.Adapter.
func (Adapter) Accept(ctx context.Context, socket net.Conn, host protocol.Host) (protocol.Conn, protocol.Login, error) {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	report := &clientReport{}
	conn := &serverConn{socket: socket, host: host, negotiator: negotiator{report: report}}
	dialog := loginDialog{serverConn: conn}
	err := dialog.negotiateOptions()
	if properties := report.listProperties(); len(properties) > 0 {
		host.Record(event.Client{Properties: properties})
	}
	if err == nil {
		err = dialog.sendBanner()
	}
	var user string
	if err == nil {
		user, err = dialog.authenticateUser()
	}
	if err != nil {
		dialog.recordUnusedInput()
		return nil, protocol.Login{}, fmt.Errorf("telnet login: %w", err)
	}
	host.Record(event.ChannelSetup{Terminal: &event.TerminalSize{Width: int(conn.size.Columns), Height: int(conn.size.Rows)}})
	conn.report, conn.keyboard.Editor.IgnoresBoth = nil, shell.IsAddedUser(host.Persona(), user)
	conn.startShell(report.getTerminalName())
	return conn, protocol.Login{User: user}, nil
}

// Connect implements protocol.Adapter. Nothing calls it, since Descriptor names another protocol for decoys.
func (Adapter) Connect(context.Context, net.Conn, protocol.Server) (protocol.Conn, error) {
	return nil, fmt.Errorf("decoys serve Telnet sessions through %s: %w", shell.Protocol, errors.ErrUnsupported)
}
