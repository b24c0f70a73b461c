// Package ssh is the SSH adapter. Towards the attacker it is a purpose-built
// server that behaves as Debian's OpenSSH 9.2 does, errors included; towards a
// real server it is an ordinary client. Package shell defines its messages.
package ssh

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/client"
)

const (
	protocolName      = shell.Protocol
	decoyLoginTimeout = 30 * time.Second
)

type adapter struct {
	shell.Codec
	startups startupCounter
}

// New returns the SSH adapter. It also implements protocol.Refuser, and its
// attacker-facing connections implement protocol.FlowController.
func New() protocol.Adapter { return &adapter{} }

func (a *adapter) Accept(ctx context.Context, conn net.Conn, host protocol.Host) (protocol.Conn, protocol.Login, error) {
	settings, err := parseSettings(host.Persona())
	if err != nil {
		return nil, protocol.Login{}, err
	}
	address := conn.LocalAddr().String()
	if !a.startups.tryIncrement(address, settings.startupLimit) {
		host.Record(event.Refusal{Request: "connection", Detail: "max_startups"})
		_ = a.Refuse(conn, host) // The refusal stands whether or not it is delivered.
		return nil, protocol.Login{}, fmt.Errorf("unauthenticated connections to %s exceed max_startups", address)
	}
	defer a.startups.decrementCount(address)

	server := newServerConn(conn, host, connectionState{MaxSessions: settings.maxSessions})
	var login protocol.Login
	err = runWithTimeout(ctx, conn, settings.loginGraceTime, func() (err error) {
		login.User, err = server.runHandshake(settings)
		return err
	})
	if err != nil {
		return nil, protocol.Login{}, err
	}
	server.IsRoot, server.IsAddedUser = login.User == "root", shell.IsAddedUser(host.Persona(), login.User)
	return server, login, nil
}

func (a *adapter) Refuse(conn net.Conn, _ protocol.Host) error {
	_, err := io.WriteString(conn, "Exceeded MaxStartups\r\n")
	return err
}

func (a *adapter) Connect(ctx context.Context, conn net.Conn, server protocol.Server) (decoy protocol.Conn, err error) {
	err = runWithTimeout(ctx, conn, decoyLoginTimeout, func() (err error) {
		decoy, err = client.Connect(conn, server)
		return err
	})
	if err == nil {
		return decoy, nil
	}
	if conn.Close(); decoy != nil {
		decoy.Close()
	}
	return nil, err
}

// runWithTimeout interrupts the I/O of handshake on conn when ctx ends or,
// unless it is zero, timeout has passed.
func runWithTimeout(ctx context.Context, conn net.Conn, timeout time.Duration, handshake func() error) error {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	err := handshake()
	if !stop() {
		return fmt.Errorf("SSH login with timeout %s: %w", timeout, context.Cause(ctx))
	}
	return err
}

// runHandshake runs the connection up to a successful login.
func (t *transport) runHandshake(settings settings) (user string, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.exchangeVersions(settings.version); err != nil {
		return "", t.failConnection(fmt.Errorf("SSH version exchange: %w", err))
	}
	if err := t.runInitialExchange(); err != nil {
		return "", t.failConnection(fmt.Errorf("SSH key exchange: %w", err))
	}
	authenticator := authenticator{transport: t, settings: settings}
	if err := authenticator.authenticateUser(); err != nil {
		return "", t.failConnection(fmt.Errorf("SSH authentication: %w", err))
	}
	return authenticator.user, nil
}
