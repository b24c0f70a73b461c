package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
)

func TestRevocationEndsOldConnectionsAndAdmitsTheReplacement(t *testing.T) {
	directory := t.TempDir()
	_, err := IssueMissing(directory, map[string]Role{"analyst": RoleAnalyst, "capture-1": RoleCapture})
	testenv.RequireNoError(t, err)
	loadCredentials := func(name string) *Credentials {
		credentials, err := Load(directory, name)
		testenv.RequireNoError(t, err)
		return credentials
	}
	server, stolen := loadCredentials("capture-1"), loadCredentials("analyst")
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server.ServerConfig(RoleAnalyst))
	testenv.RequireNoError(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = io.Copy(conn, conn) }()
		}
	}()
	dial := func(client *Credentials) net.Conn {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client.ClientConfig(RoleCapture))
		testenv.RequireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	exchangeByte := func(conn net.Conn) error {
		_, writeErr := conn.Write([]byte{1})
		_, readErr := conn.Read(make([]byte, 1))
		return errors.Join(writeErr, readErr)
	}
	established := dial(stolen)
	testenv.RequireNoError(t, exchangeByte(established))

	revocations, err := Revoke(directory, "analyst", RoleAnalyst)
	testenv.RequireNoError(t, errors.Join(err, revocations.Validate(time.Now())))
	runtime.GC() // It must not collect the record of an open connection.
	server.AddRevocations(revocations)
	server.AddRevocations(Revocations{"analyst": time.Unix(1, 0)})
	if exchangeByte(established) == nil || exchangeByte(dial(stolen)) == nil {
		t.Error("the revoked certificate is still served")
	}
	testenv.RequireNoError(t, exchangeByte(dial(loadCredentials("analyst"))))
	if (Revocations{"operator": time.Now()}).Validate(time.Now()) == nil {
		t.Error("a cutoff that revokes future certificates is valid")
	}
}

func TestCertificateExpiresWithItsAuthority(t *testing.T) {
	certificate, err := createCertificate(&x509.Certificate{IsCA: true, BasicConstraintsValid: true}, time.Hour, nil)
	testenv.RequireNoError(t, err)
	credentials, err := (&Authority{certificate: certificate}).Issue("proxy-1", RoleProxy)
	if err != nil || !credentials.GetExpiry().Equal(credentials.GetAuthorityExpiry()) || credentials.CheckExpiry() == nil {
		t.Errorf("the certificate expires at %s and its authority at %s; error %v", credentials.GetExpiry(), credentials.GetAuthorityExpiry(), err)
	}
}
