package wire

import (
	"bytes"
	"crypto/aes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

func init() { snapshot.Register(&tlsServer{}, &recordLayer{}) }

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

// tlsServer leaves the handshake to crypto/tls, and then takes the keys over.
type tlsServer struct {
	net.Conn
	host           protocol.Host
	minimumVersion uint16

	// handshakeMutex is held during the handshake, and mutex guards stream.
	handshakeMutex, mutex sync.Mutex
	// stream is nil until the handshake has ended. Then it is a recordLayer, or
	// the tls.Conn if that has failed.
	stream       io.ReadWriteCloser
	handshakeErr error
}

// NewTLSServer returns the server side of TLS on an attacker's socket, with the
// certificate of the contacted address. It records the session's keys, so that
// the captured wire bytes can be decrypted.
func NewTLSServer(socket net.Conn, host protocol.Host, minimumVersion uint16) TLSConn {
	return &tlsServer{Conn: socket, host: host, minimumVersion: minimumVersion}
}

func (s *tlsServer) getStream() io.ReadWriteCloser {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stream
}

func (s *tlsServer) Handshake() error {
	s.handshakeMutex.Lock()
	defer s.handshakeMutex.Unlock()
	if s.getStream() != nil {
		return s.handshakeErr
	}
	observer := &handshakeObserver{Conn: s.Conn, reader: &recordReader{socket: s.Conn}}
	keys := &keyRecorder{host: s.host, secrets: map[string][]byte{}}
	conn := tls.Server(observer, &tls.Config{
		GetCertificate: s.host.Identity().GetCertificate,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			s.host.Record(event.Client{Properties: map[string]string{"ja4": computeJA4(hello)}})
			return nil, nil
		},
		MinVersion: s.minimumVersion,
		// OpenSSL 3.0 has no post-quantum group.
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP521, tls.CurveP384},
		KeyLogWriter:     keys,
	})
	s.handshakeErr = conn.Handshake()
	suite := tlsSuite{version: conn.ConnectionState().Version, name: tls.CipherSuiteName(conn.ConnectionState().CipherSuite)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stream = conn
	if s.handshakeErr == nil {
		s.stream = observer.buildRecordLayer(suite, keys)
	}
	return s.handshakeErr
}

func (s *tlsServer) Read(buffer []byte) (int, error) {
	if err := s.Handshake(); err != nil {
		return 0, err
	}
	length, err := s.stream.Read(buffer)
	if tracker, ok := s.host.(PlaintextHost); ok {
		tracker.TrackPlaintext(buffer[:length])
	}
	return length, err
}

func (s *tlsServer) Write(data []byte) (int, error) {
	if err := s.Handshake(); err != nil {
		return 0, err
	}
	return s.stream.Write(data)
}

func (s *tlsServer) Close() error {
	if stream := s.getStream(); stream != nil {
		return stream.Close()
	}
	return s.Conn.Close()
}

// PrepareSnapshot implements snapshot.Preparer.
func (s *tlsServer) PrepareSnapshot(encode func()) error {
	if _, isEstablished := s.getStream().(*recordLayer); !isEstablished {
		return errors.New("the state of a TLS handshake cannot be serialized")
	}
	encode()
	return nil
}

// handshakeObserver is the socket of crypto/tls. It keeps that from reading past
// the handshake, and notes what the record layer needs from its output.
type handshakeObserver struct {
	net.Conn
	reader *recordReader
	// remainingSize is the unread part of the current record.
	remainingSize            int
	serverRandom, lastRecord []byte
	// lastInput is the last cipher block that was read.
	lastInput []byte
}

func (o *handshakeObserver) Read(buffer []byte) (length int, err error) {
	if o.remainingSize == 0 {
		o.remainingSize, err = o.reader.peekRecordSize()
	} else {
		err = o.reader.fillBuffer(1)
	}
	length = copy(buffer[:min(len(buffer), o.remainingSize)], o.reader.unread)
	o.reader.unread, o.remainingSize = o.reader.unread[length:], o.remainingSize-length
	o.lastInput = append(o.lastInput, buffer[:length]...)
	o.lastInput = slices.Delete(o.lastInput, 0, max(len(o.lastInput)-aes.BlockSize, 0))
	return length, err
}

// Write is given whole records, of which the first is a ServerHello.
func (o *handshakeObserver) Write(records []byte) (int, error) {
	const randomOffset, randomEnd = 11, 43
	if o.serverRandom == nil && len(records) >= randomEnd {
		o.serverRandom = bytes.Clone(records[randomOffset:randomEnd])
	}
	last := records
	for getRecordSize(last) < len(last) {
		last = last[getRecordSize(last):]
	}
	o.lastRecord = append(o.lastRecord[:0], last...)
	return o.Conn.Write(records)
}

func (o *handshakeObserver) buildRecordLayer(suite tlsSuite, keys *keyRecorder) *recordLayer {
	layer := &recordLayer{reader: o.reader}
	if suite.version < tls.VersionTLS13 {
		layer.input, layer.output = suite.deriveKeys12(keys.secrets["CLIENT_RANDOM"], keys.clientRandom, o.serverRandom)
		layer.input.sequence, layer.output.sequence = 1, 1 // after each Finished
		if suite.isCBC() {
			layer.input.chainIV(o.lastInput)
			layer.output.chainIV(o.lastRecord)
		}
		return layer
	}
	layer.input, layer.output = suite.deriveKeys13(keys.secrets["CLIENT_TRAFFIC_SECRET_0"]), suite.deriveKeys13(keys.secrets["SERVER_TRAFFIC_SECRET_0"])
	// The call advances the sequence number only if the record is a session ticket.
	_, _, _ = layer.output.openRecord(o.lastRecord)
	return layer
}

// NewTLSClient returns the client side of TLS on a decoy's socket. A decoy is
// untrusted and self-signed, so its certificate is not verified.
func NewTLSClient(socket net.Conn) TLSConn {
	return tls.Client(socket, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}})
}

type keyRecorder struct {
	host         protocol.Host
	clientRandom []byte
	// secrets is keyed by the labels of the NSS key log format.
	secrets map[string][]byte
}

func (r *keyRecorder) Write(line []byte) (int, error) {
	r.host.Record(event.Secret{Format: "tls-keylog", Data: bytes.Clone(line)})
	var label string
	var secret []byte
	_, err := fmt.Sscanf(string(line), "%s %x %x", &label, &r.clientRandom, &secret)
	r.secrets[label] = secret
	return len(line), err
}
