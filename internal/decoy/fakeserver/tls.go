package fakeserver

import (
	"bufio"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"net"
	"sync"
	"time"
)

// startsHandshake reports whether input starts with a TLS handshake record.
func startsHandshake(input *bufio.Reader) bool {
	const recordPrefix = "\x16\x03"
	if first, _ := input.Peek(1); string(first) != recordPrefix[:1] {
		return false
	}
	prefix, _ := input.Peek(len(recordPrefix)) // It is shorter after an error.
	return string(prefix) == recordPrefix
}

// streamConn is the part of a net.Conn that package tls needs without a deadline.
type streamConn struct {
	net.Conn
	input  io.Reader
	output io.Writer
}

func (c streamConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c streamConn) Write(data []byte) (int, error)  { return c.output.Write(data) }
func (streamConn) SetWriteDeadline(time.Time) error  { return nil }

// serveTLS reports the server name. Only a client that accepts a self-signed certificate goes on to its request.
func (c Connection) serveTLS(input io.Reader) {
	conn := tls.Server(streamConn{input: input, output: c.Output}, &tls.Config{
		MinVersion: tls.VersionTLS10, SessionTicketsDisabled: true, CipherSuites: listCipherSuites(),
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			c.Report(TLS, hello.ServerName)
			return nil, nil
		},
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			name := cmp.Or(hello.ServerName, c.Destination.Addr().String())
			anyName := *hello
			anyName.ServerName = "" // A certificate has only a common name, which SupportsCertificate ignores.
			certificate, err := createCertificate(name, generateECDSAKey)
			if err != nil || anyName.SupportsCertificate(certificate) == nil {
				return certificate, err
			}
			return createCertificate(name, getRSAKey)
		},
	})
	if conn.Handshake() != nil {
		return
	}
	inner, plaintext := c, bufio.NewReaderSize(conn, commandSizeLimit)
	if inner.Output = conn; c.Destination.Port() == implicitTLSPort {
		inner.serveSMTP(plaintext)
	} else {
		inner.serveRequest(plaintext, "https")
	}
	_ = conn.CloseWrite() // The connection closes next.
}

// listCipherSuites includes the obsolete ones, which are all that the downloaders of some bots have.
func listCipherSuites() (ids []uint16) {
	for _, suite := range append(tls.CipherSuites(), tls.InsecureCipherSuites()...) {
		ids = append(ids, suite.ID)
	}
	return ids
}

func generateECDSAKey() (crypto.Signer, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// getRSAKey returns one key for all connections, because its generation takes too long for each.
var getRSAKey = sync.OnceValues(func() (crypto.Signer, error) { return rsa.GenerateKey(rand.Reader, 2048) })

func createCertificate(name string, getKey func() (crypto.Signer, error)) (*tls.Certificate, error) {
	key, err := getKey()
	if err != nil {
		return nil, err
	}
	issueTime := time.Now().AddDate(0, -1, 0)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: issueTime, NotAfter: issueTime.AddDate(1, 0, 0)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}, err
}
