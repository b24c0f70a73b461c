// Package rpc carries control calls as JSON over HTTP POST.
package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/cluster/pki"
)

const (
	maxBodySize = 64 << 20
	readTimeout = 30 * time.Second
	idleTimeout = time.Minute
	dialTimeout = 2 * time.Second
)

// ErrUnavailable marks a failure after which the call may be repeated, on this
// or another server.
var ErrUnavailable = errors.New("unavailable")

// Method defines one call, for its client and its server.
type Method[Request, Response any] struct {
	Path string
	// Roles lists who may call over TLS. On a Unix socket, the file's
	// permissions decide instead.
	Roles []pki.Role
}

// Handle registers handler, whose caller parameter is the name in the client's
// certificate.
func (m Method[Request, Response]) Handle(mux *http.ServeMux, handler func(ctx context.Context, caller string, request Request) (Response, error)) {
	mux.HandleFunc("POST "+m.Path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		caller, err := m.authorizeCaller(httpRequest)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		var request Request
		if err := decodeRequest(http.MaxBytesReader(writer, httpRequest.Body, maxBodySize), &request); err != nil {
			http.Error(writer, "decode the request: "+err.Error(), http.StatusBadRequest)
			return
		}
		response, err := handler(context.WithValue(httpRequest.Context(), connectionStateKey{}, httpRequest.TLS), caller, request)
		switch {
		case errors.Is(err, ErrUnavailable):
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		default:
			// A failed write means that the client has left.
			_ = encodeResponse(writer, response)
		}
	})
}

// RawRequest is a request that is sent as it is, since JSON would cost too much for bulk data.
type RawRequest []byte

// RawResponse is a response that is sent as it is, and whose size has no limit.
type RawResponse []byte

func encodeResponse(writer io.Writer, response any) error {
	if raw, isRaw := response.(RawResponse); isRaw {
		_, err := writer.Write(raw)
		return err
	}
	return json.NewEncoder(writer).Encode(response)
}

func encodeRequest(request any) ([]byte, error) {
	if raw, isRaw := request.(RawRequest); isRaw {
		return raw, nil
	}
	return json.Marshal(request)
}

func decodeRequest(body io.Reader, request any) (err error) {
	if raw, isRaw := request.(*RawRequest); isRaw {
		*raw, err = io.ReadAll(body)
		return err
	}
	return json.NewDecoder(body).Decode(request)
}

type connectionStateKey struct{}

// GetCallerCertificate takes the context of a Method's handler. It returns nil on a Unix socket.
func GetCallerCertificate(ctx context.Context) *x509.Certificate {
	if state, _ := ctx.Value(connectionStateKey{}).(*tls.ConnectionState); state != nil {
		return state.PeerCertificates[0]
	}
	return nil
}

func (m Method[Request, Response]) authorizeCaller(request *http.Request) (string, error) {
	if _, ok := request.Context().Value(http.LocalAddrContextKey).(*net.UnixAddr); ok {
		return "", nil
	}
	if request.TLS == nil {
		return "", fmt.Errorf("%s requires TLS", m.Path)
	}
	name, role := pki.GetPeer(*request.TLS)
	if !slices.Contains(m.Roles, role) {
		return "", fmt.Errorf("%q has role %q, but %s requires one of %q", name, role, m.Path, m.Roles)
	}
	return name, checkVersion(request.Header)
}

// Call calls the server at address.
func (m Method[Request, Response]) Call(ctx context.Context, client *Client, address string, request Request) (response Response, err error) {
	body, err := encodeRequest(request)
	if err != nil {
		return response, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, client.scheme+"://"+address+m.Path, bytes.NewReader(body))
	if err != nil {
		return response, err
	}
	httpRequest.Header.Set(versionHeader, version)
	httpResponse, err := client.transport.RoundTrip(httpRequest)
	if err != nil {
		return response, unavailableError{err}
	}
	defer httpResponse.Body.Close()
	raw, isRaw := any(&response).(*RawResponse)
	var source io.Reader = httpResponse.Body
	if !isRaw {
		source = io.LimitReader(source, maxBodySize)
	}
	if body, err = io.ReadAll(source); err != nil {
		return response, unavailableError{err}
	}
	if err := checkVersion(httpResponse.Header); err != nil && client.scheme == "https" {
		return response, err
	}
	switch httpResponse.StatusCode {
	case http.StatusOK:
		if isRaw {
			*raw = body
		} else {
			err = json.Unmarshal(body, &response)
		}
	case http.StatusServiceUnavailable:
		err = unavailableError{errors.New(strings.TrimSpace(string(body)))}
	default:
		err = errors.New(strings.TrimSpace(string(body)))
	}
	return response, err
}

// unavailableError is an ErrUnavailable whose text is only its cause.
type unavailableError struct{ error }

func (e unavailableError) Unwrap() []error { return []error{e.error, ErrUnavailable} }

// Client keeps connections open between calls.
type Client struct {
	scheme    string
	transport *http.Transport
}

// NewClient returns a client for TLS servers.
func NewClient(config *tls.Config) *Client {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		conn := pki.NewClientConn(netio.Wrap(socket), config)
		if err := conn.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		return conn, nil
	}
	return &Client{scheme: "https", transport: &http.Transport{DialTLSContext: dial, IdleConnTimeout: idleTimeout / 2}}
}

// ConnectionLimit is the number of concurrent calls of a pooled client to one server.
const ConnectionLimit = 8

// NewPooledClient is NewClient for bursts of short calls, which share a few connections.
func NewPooledClient(config *tls.Config) *Client {
	client := NewClient(config)
	client.transport.MaxConnsPerHost, client.transport.MaxIdleConnsPerHost = ConnectionLimit, ConnectionLimit
	return client
}

// NewLocalClient returns a client that gets a Unix socket from dial for each
// call, whatever its address.
func NewLocalClient(dial func() (net.Conn, error)) *Client {
	return &Client{scheme: "http", transport: &http.Transport{
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return dial() },
		DisableKeepAlives: true,
	}}
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Serve answers calls on listener until ctx ends, and closes it.
func Serve(ctx context.Context, listener net.Listener, mux *http.ServeMux) error {
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(versionHeader, version)
			mux.ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: readTimeout,
		IdleTimeout:       idleTimeout,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
