package wire

import (
	"bytes"
	"crypto/tls"
	"net"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// NewTLSServer returns the server side of TLS on an attacker's socket, with the
// certificate of the contacted address. It records the session's keys, so that
// the captured wire bytes can be decrypted.
func NewTLSServer(socket net.Conn, host protocol.Host, minimumVersion uint16) *tls.Conn {
	return tls.Server(socket, &tls.Config{
		GetCertificate: host.Identity().GetCertificate,
		MinVersion:     minimumVersion,
		// OpenSSL 3.0 has no post-quantum group.
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP521, tls.CurveP384},
		KeyLogWriter:     keyRecorder{host},
	})
}

// NewTLSClient returns the client side of TLS on a decoy's socket. A decoy is
// untrusted and self-signed, so its certificate is not verified.
func NewTLSClient(socket net.Conn) *tls.Conn {
	return tls.Client(socket, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}})
}

type keyRecorder struct{ host protocol.Host }

func (r keyRecorder) Write(line []byte) (int, error) {
	r.host.Record(event.Secret{Format: "tls-keylog", Data: bytes.Clone(line)})
	return len(line), nil
}
