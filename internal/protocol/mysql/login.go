package mysql

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/wire"
)

// clientLogin is the client side of a handshake with a real server.
type clientLogin struct {
	*handshakeStream
	server   protocol.Server
	greeting Greeting
	// capabilities are those that both sides have.
	capabilities Capabilities
	// result is the final OK or error packet.
	result []byte
}

// logIn negotiates TLS and compression if options has them and the server offers them.
func logIn(socket net.Conn, server protocol.Server, database string, options SessionOptions) (*clientLogin, error) {
	l := &clientLogin{handshakeStream: newHandshakeStream(socket), server: server}
	packet, err := l.receivePacket()
	if err != nil {
		return nil, err
	}
	if l.greeting, err = ParseGreeting(packet); err != nil {
		return nil, err
	}
	const required = capabilityProtocol41 | capabilitySecureConnection | capabilityPluginAuth | capabilityDatabase
	const unused = capabilityAttributes | capabilityLongAuthData
	l.capabilities = options.Capabilities&(l.greeting.Capabilities|capabilityMySQL)&^unused | required
	flags := int(l.capabilities)
	prefix := slices.Concat(EncodeInt(flags, 4), EncodeInt(maxPayloadSize+1, 4), EncodeInt(options.Collation, 1), make([]byte, reservedSize), EncodeInt(flags>>32, 4))
	if l.capabilities.Has(capabilitySSL) {
		if err := l.sendPacket(prefix); err != nil {
			return nil, err
		}
		if err := l.startTLS(wire.NewTLSClient); err != nil {
			return nil, err
		}
	}
	response := l.computeResponse(l.greeting.Plugin)
	if err := l.sendPacket(prefix, terminateString(server.User), EncodeStrings(string(response)), terminateString(database), terminateString(l.greeting.Plugin)); err != nil {
		return nil, err
	}
	packet, err = l.receivePacket()
	if err != nil {
		return nil, err
	}
	return l, l.continueLogin(packet)
}

// continueLogin answers packet and those that follow it, up to the result.
func (l *clientLogin) continueLogin(packet []byte) (err error) {
	// The longest login has a switch, a full authentication, a key and a result.
	const maxPacketCount = 4
	for range maxPacketCount {
		switch payload := OpenPacket(packet); payload.ReadUint(1) {
		case MarkerEOF:
			err = l.switchPlugin(payload)
		case markerMoreData:
			err = l.continueCachingLogin(payload)
		default:
			l.result = packet
			return nil
		}
		if err == nil {
			packet, err = l.receivePacket()
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("the server sent more than %d authentication packets", maxPacketCount)
}

func (l *clientLogin) switchPlugin(payload *sqlwire.Cursor) error {
	plugin := payload.ReadString()
	if plugin != nativePlugin && plugin != cachingPlugin {
		return fmt.Errorf("authentication plugin %.64q is not supported", plugin)
	}
	copy(l.greeting.Scramble[:], payload.ReadRest())
	return l.sendPacket(l.computeResponse(plugin))
}

func (l *clientLogin) continueCachingLogin(payload *sqlwire.Cursor) error {
	password := terminateString(l.server.Password)
	switch step := peekMarker(payload); {
	case step == stepFastAuthSuccess:
		return nil
	case step == stepFullAuthentication && l.isSecure:
		return l.sendPacket(password)
	case step == stepFullAuthentication:
		return l.sendPacket([]byte{stepRequestPublicKey})
	}
	block, _ := pem.Decode(payload.ReadRest())
	if block == nil {
		return errors.New("the server's public key is not PEM")
	}
	key, err := x509.ParsePKIXPublicKey(block.Bytes)
	if err != nil {
		return fmt.Errorf("parse the server's public key: %w", err)
	}
	const maxKeySize = 1024
	rsaKey, ok := key.(*rsa.PublicKey)
	if !ok || rsaKey.Size() > maxKeySize {
		return fmt.Errorf("the server's public key is not an RSA key of at most %d bytes", maxKeySize)
	}
	ciphertext, err := rsa.EncryptOAEP(sha1.New(), rand.Reader, rsaKey, applyMask(password, l.greeting.Scramble[:]), nil)
	if err != nil {
		return err
	}
	return l.sendPacket(ciphertext)
}

// checkResult returns the error that packet holds, if it is an error packet.
func checkResult(packet []byte) error {
	if peekMarker(OpenPacket(packet)) == MarkerError {
		return ParseError(packet)
	}
	return nil
}
