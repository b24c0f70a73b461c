package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/netio"
	"decoysplice/internal/cluster/pki"
)

// streamWriteTimeout ends a stream whose server neither reads nor acknowledges.
const streamWriteTimeout = 2 * time.Second

// Stream defines a one-way sequence of messages, for which a call each would cost
// too much. A request upgrades its connection, and each message is then: length u32 | bytes.
type Stream struct {
	Path  string
	Roles []pki.Role
}

// Handle registers handler, which must not retain message. Its error closes the stream.
func (s Stream) Handle(mux *http.ServeMux, handler func(caller string, message []byte) error) {
	mux.HandleFunc("POST "+s.Path, func(writer http.ResponseWriter, request *http.Request) {
		caller, err := Method[struct{}, struct{}](s).authorizeCaller(request)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		conn, buffered, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		for message := []byte{}; err == nil; {
			if message, err = readMessage(buffered, message); err != nil {
				return
			}
			err = handler(caller, message)
		}
		slog.Warn("closing a stream", "path", s.Path, "caller", caller, "error", err)
	})
}

func readMessage(input io.Reader, buffer []byte) ([]byte, error) {
	var size uint32
	if err := binary.Read(input, binary.LittleEndian, &size); err != nil || int(size) > failpoint.Override("max-stream-message-size", maxBodySize) {
		return nil, errors.Join(fmt.Errorf("read a message of %d bytes", size), err)
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	_, err := io.ReadFull(input, buffer)
	return buffer, err
}

// StreamWriter is the client's end of a Stream.
type StreamWriter struct {
	conn   net.Conn
	buffer []byte
}

// Open connects to the TLS server at address.
func (s Stream) Open(ctx context.Context, client *Client, address string) (*StreamWriter, error) {
	conn, err := client.transport.DialTLSContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\n%s: %s\r\n\r\n", s.Path, address, versionHeader, version)
	err = errors.Join(err, netio.SetAckTimeout(conn.(*tls.Conn).NetConn().(*net.TCPConn), streamWriteTimeout))
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &StreamWriter{conn: conn}, nil
}

// Send does not wait for the server. A later call reports its failure.
func (w *StreamWriter) Send(message []byte) error {
	w.buffer = append(binary.LittleEndian.AppendUint32(w.buffer[:0], uint32(len(message))), message...)
	deadlineErr := w.conn.SetWriteDeadline(time.Now().Add(streamWriteTimeout))
	_, err := w.conn.Write(w.buffer)
	return errors.Join(deadlineErr, err)
}

// Close ends the stream.
func (w *StreamWriter) Close() error { return w.conn.Close() }
