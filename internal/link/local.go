package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/cluster/pki"
)

// A proxy reaches an agent on its own machine through a Unix socket. TLS only
// authenticates the two, whatever their user ids, and ends with the request:
//
//	proxy                                   agent
//	TLS handshake                     <->
//	JSON localRequest (in TLS)        ->
//	                                  <-    a zero byte, with the descriptors of a shortcut
//	link frames, unless a shortcut    <->

type localRequest struct {
	// ShortcutHost is the name of a decoy host, or empty for a lane to the agent.
	ShortcutHost string `json:"shortcut_host,omitempty"`
}

// localConn is a Unix socket after its request.
type localConn struct {
	net.Conn
	// handshake must stay reachable: a revocation closes only the sockets of live TLS connections.
	handshake *tls.Conn
}

// NetConn lets package netio find the socket.
func (c *localConn) NetConn() net.Conn { return c.Conn }

// DialLocal returns an authenticated socket to the agent that listens on path.
func DialLocal(ctx context.Context, path string, settings *tls.Config) (net.Conn, error) {
	socket, _, err := sendLocalRequest(ctx, path, settings, localRequest{})
	return socket, err
}

// RequestShortcut returns the sockets for Client.ServeShortcut, from the agent that
// listens on path. It shuts them down when ctx ends or either certificate is revoked.
func RequestShortcut(ctx context.Context, path string, settings *tls.Config, hostName string) ([]net.Conn, error) {
	socket, conns, err := sendLocalRequest(ctx, path, settings, localRequest{ShortcutHost: hostName})
	if err == nil {
		context.AfterFunc(ctx, func() { socket.Close() })
	}
	return conns, err
}

func sendLocalRequest(ctx context.Context, path string, settings *tls.Config, request localRequest) (_ net.Conn, passed []net.Conn, _ error) {
	socket, err := netio.DialUnix(path)
	if err != nil {
		return nil, nil, fmt.Errorf("connect to %s: %w", path, err)
	}
	handshake := pki.NewClientConn(socket, settings)
	err = runHandshake(ctx, socket, func(context.Context) (err error) {
		if err := json.NewEncoder(handshake).Encode(request); err != nil {
			return err
		}
		passed, err = receiveSockets(socket)
		return err
	})
	if err != nil {
		closeConns(passed)
		return nil, nil, err
	}
	return &localConn{Conn: netio.Wrap(socket), handshake: handshake}, passed, nil
}

func closeConns(conns []net.Conn) {
	for _, conn := range conns {
		conn.Close()
	}
}

func receiveSockets(socket *net.UnixConn) (conns []net.Conn, _ error) {
	reply, rights := make([]byte, 1), make([]byte, unix.CmsgSpace(4*laneCount))
	_, rightsSize, _, _, err := socket.ReadMsgUnix(reply, rights)
	if err == nil && reply[0] != 0 {
		err = errors.New("the agent answered with a TLS alert")
	}
	if err != nil || rightsSize == 0 {
		return nil, err
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(rights[:rightsSize])
	if err != nil {
		return nil, err
	}
	descriptors, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data})
	for _, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "shortcut")
		conn, convertError := net.FileConn(file)
		file.Close()
		err = cmp.Or(err, convertError)
		if convertError == nil {
			conns = append(conns, conn)
		}
	}
	return conns, err
}

// sendSockets needs conns to stay open until it returns.
func sendSockets(socket *net.UnixConn, conns []net.Conn) error {
	var rights []byte
	for _, conn := range conns {
		raw, err := conn.(*net.TCPConn).SyscallConn()
		if err == nil {
			err = raw.Control(func(descriptor uintptr) { rights = append(rights, unix.UnixRights(int(descriptor))...) })
		}
		if err != nil {
			return err
		}
	}
	_, _, err := socket.WriteMsgUnix([]byte{0}, rights, nil)
	return err
}

// LocalOptions describes an agent's Unix socket.
type LocalOptions struct {
	Listener *net.UnixListener
	TLS      *tls.Config
	// DialShortcut calls Client.DialShortcut for the named decoy host.
	DialShortcut func(ctx context.Context, hostName string) ([]net.Conn, error)
}

// ServeWithLocal is Serve for the clients of both listener and local.
func ServeWithLocal(ctx context.Context, listener net.Listener, local LocalOptions, accept AcceptFunc) {
	local.TLS = local.TLS.Clone()
	local.TLS.SessionTicketsDisabled = true // A ticket would precede the reply.
	s := newServer(ctx, accept)
	defer s.workers.Wait()
	var listeners sync.WaitGroup
	defer listeners.Wait()
	listeners.Go(func() { netio.ServeConnections(ctx, listener, s.serveAuthenticated) })
	netio.ServeConnections(ctx, local.Listener, func(conn net.Conn) {
		if err := local.serveRequest(ctx, conn.(*net.UnixConn), s.serveAuthenticated); err != nil && !errors.Is(err, context.Canceled) {
			slog.Warn("request on the local socket failed", "error", err)
		}
	})
}

func (o LocalOptions) serveRequest(ctx context.Context, socket *net.UnixConn, serveLane func(net.Conn)) error {
	var request localRequest
	var shortcut []net.Conn
	conn := &localConn{Conn: netio.Wrap(socket), handshake: tls.Server(socket, o.TLS)}
	err := runHandshake(ctx, socket, func(ctx context.Context) error {
		err := json.NewDecoder(conn.handshake).Decode(&request)
		if err == nil && request.ShortcutHost != "" {
			shortcut, err = o.DialShortcut(ctx, request.ShortcutHost)
		}
		if err != nil {
			return err
		}
		return sendSockets(socket, shortcut)
	})
	defer closeConns(shortcut)
	switch {
	case err != nil:
	case request.ShortcutHost == "":
		serveLane(conn)
	default:
		superviseShortcut(ctx, conn, shortcut)
	}
	return err
}

// superviseShortcut shuts shortcut down, which also ends the proxy's copies of its
// sockets, if request is closed before ctx ends.
func superviseShortcut(ctx context.Context, request net.Conn, shortcut []net.Conn) {
	defer request.Close()
	keepOpen := context.AfterFunc(ctx, func() { request.Close() })
	_, _ = request.Read(make([]byte, 1)) // A proxy sends nothing more.
	if !keepOpen() {
		return
	}
	for _, conn := range shortcut {
		// Both calls fail if the host has reset the connection.
		_, _ = conn.(*net.TCPConn).CloseRead(), conn.(*net.TCPConn).CloseWrite()
	}
}
