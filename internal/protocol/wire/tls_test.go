package wire_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/wire"
)

// startEchoServer serves one connection, and replaces it with its snapshot after each read.
func startEchoServer(t *testing.T) (address string, result <-chan error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	serve := func() error {
		socket, err := listener.Accept()
		if err != nil {
			return err
		}
		host := &protocoltest.Host{}
		conn, externals := wire.NewTLSServer(socket, host, tls.VersionTLS10), protocol.NameExternals(socket, host)
		for buffer := make([]byte, 5000); ; {
			length, err := conn.Read(buffer)
			if err != nil {
				return errors.Join(err, conn.Close())
			}
			encoded, err := snapshot.Encode(&conn, externals)
			if err = errors.Join(err, snapshot.Decode(encoded, &conn, externals)); err != nil {
				return errors.Join(err, socket.Close())
			}
			if _, err := conn.Write(buffer[:length]); err != nil {
				return err
			}
		}
	}
	results := make(chan error, 1)
	go func() { results <- serve() }()
	return listener.Addr().String(), results
}

func TestTLSContinuesFromSnapshots(t *testing.T) {
	for _, suite := range tls.CipherSuites() {
		if !strings.Contains(suite.Name, "ECDSA") && suite.ID != tls.TLS_AES_128_GCM_SHA256 {
			continue
		}
		for _, version := range suite.SupportedVersions {
			for _, tickets := range []tls.ClientSessionCache{nil, tls.NewLRUClientSessionCache(1)} {
				checkEcho(t, &tls.Config{InsecureSkipVerify: true, CipherSuites: []uint16{suite.ID}, ClientSessionCache: tickets, MinVersion: version, MaxVersion: version})
			}
		}
	}
}

func checkEcho(t *testing.T, settings *tls.Config) {
	address, result := startEchoServer(t)
	client, err := tls.Dial("tcp", address, settings)
	testenv.RequireNoError(t, err)
	defer client.Close()
	sent := bytes.Repeat([]byte("0123456\x00"), 5000)
	_, writeErr := client.Write(sent)
	closeErr := client.CloseWrite()
	received, readErr := io.ReadAll(client)
	serverErr := <-result
	if err := errors.Join(writeErr, closeErr, readErr); err != nil || !bytes.Equal(received, sent) || !errors.Is(serverErr, io.EOF) {
		t.Errorf("%s, %s: %d of %d bytes returned, with the errors %v and %v",
			tls.VersionName(settings.MaxVersion), tls.CipherSuiteName(settings.CipherSuites[0]), len(received), len(sent), err, serverErr)
	}
}

// The record layer lacks the suites that crypto/tls calls insecure.
func TestInsecureSuitesAreRefused(t *testing.T) {
	for _, suite := range tls.InsecureCipherSuites() {
		address, _ := startEchoServer(t)
		if client, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, CipherSuites: []uint16{suite.ID}, MaxVersion: tls.VersionTLS12}); err == nil {
			t.Errorf("%s was accepted", suite.Name)
			client.Close()
		}
	}
}

func TestForgedRecordGetsAnAlert(t *testing.T) {
	for forged, expected := range map[string]string{
		"\x17\x03\x03\x00\x01x": "bad record MAC", "\x17\x03\x03\x00\x30" + strings.Repeat("x", 0x30): "bad record MAC", "\x17\x03\x03\xff\xff": "record overflow",
	} {
		for version := uint16(tls.VersionTLS10); version <= tls.VersionTLS13; version++ {
			address, _ := startEchoServer(t)
			client, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, MinVersion: version, MaxVersion: version})
			testenv.RequireNoError(t, err)
			_, writeErr := io.WriteString(client.NetConn(), forged)
			_, err = client.Read(make([]byte, 1))
			if writeErr != nil || err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%q gives %v and %v, expected %q", forged, writeErr, err, expected)
			}
			client.Close()
		}
	}
}

func TestOpenSSLUpdatesKeys(t *testing.T) {
	for _, suite := range []string{"TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"} {
		address, _ := startEchoServer(t)
		// The first group causes a HelloRetryRequest.
		client := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "openssl"), "s_client", "-brief", "-connect", address, "-ciphersuites", suite, "-groups", "X448:X25519")
		input, inputErr := client.StdinPipe()
		output, outputErr := client.StdoutPipe()
		client.Stderr = client.Stdout
		testenv.RequireNoError(t, errors.Join(inputErr, outputErr, client.Start()))
		timer, lines := time.AfterFunc(time.Minute, func() { output.Close() }), bufio.NewScanner(output)
		for _, step := range [][2]string{{"first", "first"}, {"K", "KEYUPDATE"}, {"second", "second"}, {"k", "KEYUPDATE"}, {"third", "third"}} {
			_, err := io.WriteString(input, step[0]+"\n")
			testenv.RequireNoError(t, err)
			for lines.Text() != step[1] {
				if !lines.Scan() {
					t.Fatalf("%s: the client ended before it printed %q", suite, step[1])
				}
			}
		}
		timer.Stop()
		testenv.RequireNoError(t, errors.Join(input.Close(), client.Wait()))
	}
}
