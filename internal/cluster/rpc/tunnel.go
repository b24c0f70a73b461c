package rpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"

	"decoysplice/internal/cluster/pki"
)

const tunnelResponse = "HTTP/1.1 101 Switching Protocols\r\n\r\n"

// Tunnel defines a request that upgrades its connection to another protocol.
type Tunnel struct {
	Path  string
	Roles []pki.Role
}

// Handle registers serve, which must close the connection.
func (t Tunnel) Handle(mux *http.ServeMux, serve func(net.Conn)) {
	mux.HandleFunc("POST "+t.Path, func(writer http.ResponseWriter, request *http.Request) {
		if _, err := Method[struct{}, struct{}](t).authorizeCaller(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		// Nothing is buffered, since the client waits for the response.
		conn, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		_, _ = io.WriteString(conn, tunnelResponse) // An error also fails the next read.
		serve(conn)
	})
}

// Open connects to the TLS server at address. ctx applies only to the call.
func (t Tunnel) Open(ctx context.Context, client *Client, address string) (net.Conn, error) {
	conn, err := client.transport.DialTLSContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	response := make([]byte, len(tunnelResponse))
	_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\n%s: %s\r\n\r\n", t.Path, address, versionHeader, version)
	if err == nil {
		_, err = io.ReadFull(conn, response)
	}
	if err == nil && string(response) != tunnelResponse {
		err = fmt.Errorf("%s has answered %s with %q", address, t.Path, response)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
