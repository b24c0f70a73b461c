package wire

import (
	"bytes"
	"crypto/tls"
	"net"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// TLSConn is either side of TLS.
type TLSConn interface {
	net.Conn
	Handshake() error
}

// PlaintextHost is a protocol.Host that accounts for the attacker's decrypted bytes.
type PlaintextHost interface {
	// TrackPlaintext receives each read, and does not retain data.
	TrackPlaintext(data []byte)
}

type trackedTLSConn struct {
	*tls.Conn
	host PlaintextHost
}

func (c trackedTLSConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.host.TrackPlaintext(buffer[:length])
	return length, err
}

// NewTLSServer returns the server side of TLS on an attacker's socket, with the
// certificate of the contacted address. It records the session's keys, so that
// the captured wire bytes can be decrypted.
func NewTLSServer(socket net.Conn, host protocol.Host, minimumVersion uint16) TLSConn {
	conn := tls.Server(socket, &tls.Config{
		GetCertificate: host.Identity().GetCertificate,
		MinVersion:     minimumVersion,
		// OpenSSL 3.0 has no post-quantum group.
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP521, tls.CurveP384},
		KeyLogWriter:     keyRecorder{host},
	})
	if tracker, ok := host.(PlaintextHost); ok {
		return trackedTLSConn{Conn: conn, host: tracker}
	}
	return conn
}

// NewTLSClient returns the client side of TLS on a decoy's socket. A decoy is
// untrusted and self-signed, so its certificate is not verified.
func NewTLSClient(socket net.Conn) TLSConn {
	return tls.Client(socket, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}})
}

type keyRecorder struct{ host protocol.Host }

func (r keyRecorder) Write(line []byte) (int, error) {
	r.host.Record(event.Secret{Format: "tls-keylog", Data: bytes.Clone(line)})
	return len(line), nil
}
