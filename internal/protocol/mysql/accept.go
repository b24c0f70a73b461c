package mysql

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
	"unicode/utf8"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/wire"
)

const (
	// connectTimeout is the server's connect_timeout.
	connectTimeout = 10 * time.Second
	// reservedSize is the padding in a handshake response.
	reservedSize = 19
	// maxNameSize is the length to which a user or database name is truncated.
	maxNameSize       = 128
	maxAttributeCount = 64
)

// credentials is the login in a handshake response or COM_CHANGE_USER.
type credentials struct {
	user, database, plugin string
	response               []byte
	// sentUser is user before truncation and the replacement of invalid bytes.
	sentUser string
}

// acceptor is the server side of an attacker's handshake.
type acceptor struct {
	*handshakeStream
	host     protocol.Host
	greeting Greeting
	options  SessionOptions
	// password and passwordDigest are as in protocol.Login.
	password       string
	passwordDigest []byte
	// storedHash is protocol.StoredAccount.PasswordHash at the login.
	storedHash string
}

// Accept implements protocol.Adapter.
func (Adapter) Accept(_ context.Context, socket net.Conn, host protocol.Host) (protocol.Conn, protocol.Login, error) {
	host.Pace(persona.PhaseBanner, time.Now())
	if err := socket.SetReadDeadline(sqlwire.GetLoginDeadline(host.Persona().Services[Name], connectTimeout)); err != nil {
		return nil, protocol.Login{}, err
	}
	a := &acceptor{handshakeStream: newHandshakeStream(socket), host: host, greeting: newPublicGreeting(host)}
	offered, err := a.exchangeGreeting()
	if err == nil {
		err = a.authenticate(offered)
	}
	if err != nil {
		return nil, protocol.Login{}, errors.Join(err, a.reportError(err))
	}
	login := protocol.Login{User: offered.user, Database: offered.database, Parameters: a.options.ListParameters(), Password: a.password, PasswordDigest: a.passwordDigest}
	if err := socket.SetReadDeadline(time.Time{}); err != nil {
		return nil, login, err
	}
	return newAttackerConn(a, offered.user), login, nil
}

// Refuse implements protocol.Refuser.
func (Adapter) Refuse(socket net.Conn, _ protocol.Host) error {
	_, err := socket.Write(EncodePacket(0, errTooManyConnections.EncodePayload()))
	return err
}

// reportError sends the packet with which the server answers cause, if any.
func (a *acceptor) reportError(cause error) error {
	reply, isReported := errors.AsType[ServerError](cause)
	if errors.Is(cause, errHandshakeTooLarge) {
		a.host.Record(event.Refusal{Request: "handshake", Detail: errHandshakeTooLarge.Error()})
	}
	if !isReported {
		return nil
	}
	return a.sendPacket(reply.EncodePayload())
}

// exchangeGreeting negotiates TLS and the options, and returns the credentials.
func (a *acceptor) exchangeGreeting() (credentials, error) {
	if err := a.sendPacket(a.greeting.EncodePayload()); err != nil {
		return credentials{}, err
	}
	payload, flags, err := a.receiveOptions()
	if err == nil && a.options.Capabilities.Has(capabilitySSL) {
		if err = a.startTLS(func(socket net.Conn) wire.TLSConn { return wire.NewTLSServer(socket, a.host, tls.VersionTLS12) }); err == nil {
			payload, flags, err = a.receiveOptions()
		}
	}
	if err != nil {
		return credentials{}, err
	}
	offered := readCredentials(payload, flags)
	if flags.Has(capabilityPluginAuth) && payload.HasMore() {
		offered.plugin = payload.ReadFinalString()
	}
	if payload.Failed {
		return offered, errBadHandshake
	}
	a.recordClient(payload, offered.database)
	if !flags.Has(capabilitySecureConnection | capabilityPluginAuth) {
		return offered, ServerError{errOldClient.Code, "08004", errOldClient.Message}
	}
	offered.user = strings.ToValidUTF8(offered.user, "?")
	return offered, checkDatabaseName(offered.database)
}

func checkDatabaseName(name string) error {
	if utf8.ValidString(name) {
		return nil
	}
	var escaped []byte
	for _, character := range []byte(name) {
		if character < ' ' || character > '~' {
			escaped = fmt.Appendf(escaped, `\x%02X`, character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return ServerError{1300, "HY000", fmt.Sprintf("Invalid utf8mb4 character string: '%.64s'", escaped)}
}

// checkCollation refuses the character sets in which ASCII takes several bytes.
func checkCollation(id int) error {
	var name string
	switch {
	case id == 35 || id == 90 || id >= 128 && id <= 150 || id == 159:
		name = "ucs2"
	case id == 54 || id == 55 || id >= 101 && id <= 123:
		name = "utf16"
	case id == 56 || id == 62:
		name = "utf16le"
	case id == 60 || id == 61 || id >= 160 && id <= 182:
		name = "utf32"
	default:
		return nil
	}
	return ServerError{1231, "42000", "Variable 'character_set_client' can't be set to the value of '" + name + "'"}
}

// refuseOldClient answers a handshake response that predates protocol 4.1.
func (a *acceptor) refuseOldClient(payload *sqlwire.Cursor) error {
	payload.ReadBytes(1) // The rest of the packet size limit.
	user := payload.ReadString()
	offered := credentials{user: truncateName(user), sentUser: user, response: []byte(payload.ReadFinalString())}
	if payload.Failed {
		return errBadHandshake
	}
	a.host.Record(event.Login{Method: "mysql_old_password", User: offered.sentUser, Credential: fmt.Sprintf("scramble=%x,response=%x", a.greeting.Scramble, offered.response)})
	if len(offered.response) > 0 {
		return errOldClient
	}
	refusal := a.newAccessError(offered)
	refusal.State = ""
	return refusal
}

// receiveOptions reads a handshake response up to the user name. It also
// returns the client's capabilities, which determine the layout of the rest.
func (a *acceptor) receiveOptions() (*sqlwire.Cursor, Capabilities, error) {
	packet, err := a.receivePacket()
	if err != nil {
		return nil, 0, err
	}
	payload := OpenPacket(packet)
	const minResponseSize = 6
	if len(payload.Data) < minResponseSize {
		return nil, 0, errBadHandshake
	}
	flags := Capabilities(payload.ReadUint(4))
	if !flags.Has(capabilityProtocol41) {
		return nil, 0, a.refuseOldClient(payload)
	}
	payload.ReadBytes(4) // The client's packet size limit.
	collation := int(payload.ReadUint(1))
	payload.ReadBytes(reservedSize)
	if extended := Capabilities(payload.ReadUint(4) << 32); !flags.Has(capabilityMySQL) {
		flags |= extended
	}
	if payload.Failed {
		return nil, 0, errBadHandshake
	}
	a.options = SessionOptions{ConnectionID: a.greeting.ConnectionID, Capabilities: flags & (a.greeting.Capabilities | capabilityMySQL), Collation: collation}
	return payload, flags, checkCollation(collation)
}

func truncateName(name string) string { return strings.Clone(name[:min(len(name), maxNameSize)]) }

func readCredentials(payload *sqlwire.Cursor, flags Capabilities) credentials {
	user := payload.ReadString()
	offered := credentials{user: truncateName(user), sentUser: user, plugin: nativePlugin}
	switch {
	case flags.Has(capabilityLongAuthData):
		offered.response = ReadCell(payload)
	case flags.Has(capabilitySecureConnection):
		offered.response = payload.ReadBytes(int(payload.ReadUint(1)))
	default:
		offered.response = []byte(payload.ReadString())
	}
	if flags.Has(capabilityDatabase) && payload.HasMore() {
		offered.database = truncateName(payload.ReadFinalString())
	}
	return offered
}

// recordClient records the options and the connection attributes in payload.
func (a *acceptor) recordClient(payload *sqlwire.Cursor, database string) {
	properties := a.options.ListParameters()
	properties["database"] = database
	attributes := &sqlwire.Cursor{Data: ReadCell(payload), Order: byteOrder}
	for attributes.HasMore() && len(properties) < maxAttributeCount {
		name := ReadCell(attributes)
		properties["attribute."+string(name)] = string(ReadCell(attributes))
	}
	a.host.Record(event.Client{Properties: properties})
}
