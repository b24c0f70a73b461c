package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/wire"
)

// Codes that start a start-up packet.
const (
	protocolVersion   = 3 << 16
	cancelRequestCode = 1234<<16 | 5678
	sslRequestCode    = 1234<<16 | 5679
	gssRequestCode    = 1234<<16 | 5680
)

// The server's limits on a handshake.
const (
	maxStartupSize        = 10000
	authenticationTimeout = time.Minute
)

var errCancelRequest = errors.New("the connection carried a cancel request")

// formatCancelKey identifies a session by its public address and its BackendKeyData.
func formatCancelKey(socket net.Conn, keyData []byte) string {
	return fmt.Sprintf("%s %s %x", Name, socket.LocalAddr(), keyData)
}

// handshake is an attacker's connection up to the login.
type handshake struct {
	host protocol.Host
	// transport is the socket, or TLS on it.
	transport net.Conn
	reader    *sqlwire.FrameReader
	isSecure  bool
	// sentUser is the user name before truncation.
	sentUser string
	// password is as in protocol.Login.
	password string
	// receiveTime is when the latest packet arrived.
	receiveTime time.Time
}

func newHandshake(socket net.Conn, host protocol.Host) *handshake {
	return &handshake{host: host, transport: socket, reader: sqlwire.NewFrameReader(socket)}
}

// Accept implements protocol.Adapter.
func (Adapter) Accept(_ context.Context, socket net.Conn, host protocol.Host) (protocol.Conn, protocol.Login, error) {
	if err := socket.SetDeadline(sqlwire.GetLoginDeadline(host.Persona().Services[Name], authenticationTimeout)); err != nil {
		return nil, protocol.Login{}, err
	}
	h := newHandshake(socket, host)
	login, err := h.readStartup()
	if err != nil {
		return nil, login, h.reportError(err)
	}
	finalFrames, err := h.authenticate(login.User)
	if err != nil {
		return nil, login, h.reportError(err)
	}
	login.Password = h.password
	return newAttackerConn(h, append(finalFrames, encodeAuthentication(authenticationOK, "")...)), login, socket.SetDeadline(time.Time{})
}

// Refuse implements protocol.Refuser. A cancel request is served, as it is by a
// server that has no free connection.
func (Adapter) Refuse(socket net.Conn, host protocol.Host) error {
	h := newHandshake(socket, host)
	_, err := h.readStartup()
	if err != nil {
		return h.reportError(err)
	}
	return h.send(newFatal(codeTooManyConnections, "proc.c:357:InitProcess", "sorry, too many clients already").Encode())
}

// BuildTimeoutNotice implements protocol.TimeoutNotifier.
func (Adapter) BuildTimeoutNotice(protocol.Binding) protocol.Message {
	report := newFatal(codeIdleSessionTimeout, "postgres.c:3374:ProcessInterrupts", "terminating connection due to idle-session timeout")
	return protocol.Message{Kind: KindFrame, Data: report.Encode()}
}

func (h *handshake) send(data []byte) error {
	_, err := h.transport.Write(data)
	return err
}

// reportError sends cause to the attacker if it is a Report, and returns it.
func (h *handshake) reportError(cause error) error {
	if report, ok := errors.AsType[Report](cause); ok {
		return errors.Join(cause, h.send(report.Encode()))
	}
	return cause
}

// refuseLength records that the length field of request is out of range.
func refuseLength(host protocol.Host, request string, length int) error {
	err := fmt.Errorf("length %d of the %s is out of range", length, request)
	host.Record(event.Refusal{Request: request, Detail: err.Error()})
	return err
}

// readStartup negotiates encryption and returns the start-up parameters.
func (h *handshake) readStartup() (protocol.Login, error) {
	var negotiated []uint64
	for {
		packet, err := h.readStartupPacket()
		if err != nil {
			return protocol.Login{}, err
		}
		if negotiated == nil {
			h.host.Pace(persona.PhaseBanner, h.receiveTime)
		}
		switch code := packet.ReadUint(4); {
		case code == cancelRequestCode:
			found := sqlwire.RouteCancel(h.host, sqlwire.Cancel{Key: formatCancelKey(h.transport, packet.ReadRest()), Kind: sqlwire.KindCancel})
			return protocol.Login{}, fmt.Errorf("%w (session found: %t)", errCancelRequest, found)
		case (code == sslRequestCode || code == gssRequestCode) && !h.isSecure && !slices.Contains(negotiated, code):
			negotiated = append(negotiated, code)
			if err := h.negotiateEncryption(code); err != nil {
				return protocol.Login{}, err
			}
		case code>>16 != protocolVersion>>16:
			return protocol.Login{}, h.refuseVersion(code>>16, code&0xffff)
		default:
			return h.parseParameters(packet, code != protocolVersion)
		}
	}
}

func (h *handshake) readStartupPacket() (*sqlwire.Cursor, error) {
	header, err := h.reader.PeekHeader(lengthSize)
	if err != nil {
		return nil, err
	}
	length := int(byteOrder.DecodeUint(header))
	if length < 2*lengthSize || length > lengthSize+maxStartupSize {
		return nil, refuseLength(h.host, "start-up packet", length)
	}
	packet := make([]byte, length)
	_, err = io.ReadFull(h.reader, packet)
	h.receiveTime = time.Now()
	return &sqlwire.Cursor{Data: packet[lengthSize:], Order: byteOrder}, err
}

func (h *handshake) negotiateEncryption(code uint64) error {
	accepted := code == sslRequestCode && h.host.Persona().Services[Name][sqlwire.TLSKey] != "off"
	answer := "N"
	if accepted {
		answer = "S"
	}
	if err := h.send([]byte(answer)); err != nil {
		return err
	}
	hasEarlyData := h.reader.Buffered() > 0
	if accepted {
		secured := wire.NewTLSServer(h.transport, h.host, tls.VersionTLS12)
		if err := secured.Handshake(); err != nil {
			return err
		}
		h.transport, h.reader, h.isSecure = secured, sqlwire.NewFrameReader(secured), true
	}
	if !hasEarlyData {
		return nil
	}
	request, location := "SSL", "postmaster.c:2136:ProcessStartupPacket"
	if code == gssRequestCode {
		request, location = "GSSAPI encryption", "postmaster.c:2198:ProcessStartupPacket"
	}
	return newFatal(codeProtocolViolation, location, "received unencrypted data after %s request", request).
		addDetail("This could be either a client-software bug or evidence of an attempted man-in-the-middle attack.")
}

func (h *handshake) refuseVersion(major, minor uint64) error {
	report := newFatal(codeFeatureNotSupported, "postmaster.c:2222:ProcessStartupPacket",
		"unsupported frontend protocol %d.%d: server supports 3.0 to 3.0", major, minor)
	if major == 1 || major == 2 {
		// Errors of these versions have no length and no fields.
		return errors.Join(errors.New(report.Message), h.send(EncodeStrings("EFATAL:  "+report.Message+"\n")))
	}
	return report
}

func (h *handshake) parseParameters(packet *sqlwire.Cursor, isNewerVersion bool) (protocol.Login, error) {
	parameters := map[string]string{}
	var extensions []string
	for len(packet.PeekRest()) > 1 && packet.PeekRest()[0] != 0 {
		switch name, value := packet.ReadString(), packet.ReadString(); {
		case strings.HasPrefix(name, "_pq_."):
			extensions = append(extensions, name)
		case name == "replication" && !packet.Failed && !isReplicationMode(value):
			report := newFatal(codeInvalidParameter, "postmaster.c:2286:ProcessStartupPacket", `invalid value for parameter "replication": "%s"`, value)
			report.Hint = `Valid values are: "false", 0, "true", 1, "database".`
			return protocol.Login{}, report
		default:
			parameters[name] = value
		}
	}
	if len(packet.PeekRest()) != 1 {
		return protocol.Login{}, newFatal(codeProtocolViolation, "postmaster.c:2334:ProcessStartupPacket", "invalid startup packet layout: expected terminator as last byte")
	}
	h.host.Record(event.Client{Properties: maps.Clone(parameters), HasClientNames: true})
	if isNewerVersion || extensions != nil {
		if err := h.send(EncodeFrame(TypeNegotiateVersion, EncodeInt(protocolVersion, 4), EncodeInt(len(extensions), 4), EncodeStrings(extensions...))); err != nil {
			return protocol.Login{}, err
		}
	}
	user, database := parameters["user"], cmp.Or(parameters["database"], parameters["user"])
	if user == "" {
		return protocol.Login{}, newFatal(codeInvalidAuthorization, "postmaster.c:2351:ProcessStartupPacket", "no PostgreSQL user name specified in startup packet")
	}
	h.sentUser = user
	for _, name := range []string{"user", "database", sqlwire.TLSKey} {
		delete(parameters, name)
	}
	if h.isSecure {
		parameters[sqlwire.TLSKey] = "on"
	}
	return protocol.Login{User: truncateName(user), Database: truncateName(database), Parameters: parameters}, nil
}

func truncateName(name string) string { return strings.Clone(name[:min(len(name), MaxNameSize)]) }

// isReplicationMode accepts "database" and any unambiguous prefix of a Boolean.
func isReplicationMode(value string) bool {
	prefix := strings.ToLower(value)
	return value == "database" || prefix != "" && prefix != "o" &&
		slices.ContainsFunc([]string{"true", "false", "yes", "no", "on", "off", "1", "0"}, func(word string) bool { return strings.HasPrefix(word, prefix) })
}
