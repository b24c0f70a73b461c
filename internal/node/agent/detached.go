package agent

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/link"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

// linuxKeepAlive replaces Go's short intervals, which the attacker would see.
var linuxKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Hour, Interval: 75 * time.Second, Count: 9}

// AcceptDetached implements link.DetachableConn. After a packet splice, the
// agent's kernel is the attacker's TCP peer, so a decoy still controls no header.
func (c *leasedConn) AcceptDetached(conn net.Conn, setup link.DetachSetup, sendEvent func([]byte)) (protocol.Conn, error) {
	if socket, ok := conn.(*net.TCPConn); ok {
		if err := socket.SetKeepAliveConfig(linuxKeepAlive); err != nil {
			return nil, err
		}
	}
	host := &detachedHost{setup: setup, session: c, sendEvent: sendEvent}
	attacker, _, err := c.adapter.Accept(c.lease.ctx, conn, host)
	if err != nil {
		return nil, err
	}
	_, isSMTP := c.adapter.(smtp.Adapter)
	return commandRecorder{Conn: attacker, host: host, recordsMessages: isSMTP}, attacker.Write(protocol.EndMarker(0)) // The proxy has sent the greeting.
}

// commandRecorder makes the commands of a spliced session searchable. The proxy
// logs only its bytes.
type commandRecorder struct {
	protocol.Conn
	host protocol.Host
	// recordsMessages is true for a protocol that has uploads or can start TLS.
	recordsMessages bool
}

func (c commandRecorder) Read() (protocol.Message, error) {
	input, err := c.Conn.Read()
	if err == nil {
		c.recordMessage(input, false)
	}
	if err == nil && input.Command != "" {
		c.host.Record(event.Command{Text: input.Command})
	}
	return input, err
}

func (c commandRecorder) Write(outputs ...protocol.Message) error {
	for _, output := range outputs {
		c.recordMessage(output, true)
	}
	return c.Conn.Write(outputs...)
}

func (c commandRecorder) recordMessage(message protocol.Message, isOutput bool) {
	if c.recordsMessages && len(message.Data) > 0 {
		c.host.Record(event.Message{IsOutput: isOutput, Payload: protocol.AppendMessage(nil, message)})
	}
}

// detachedHost implements protocol.Host with what the proxy has sent.
type detachedHost struct {
	setup     link.DetachSetup
	session   protocol.Conn
	sendEvent func([]byte)
}

func (h *detachedHost) Persona() *persona.Persona {
	return &persona.Persona{Accounts: h.setup.Accounts}
}

func (h *detachedHost) Identity() *persona.Identity {
	return &persona.Identity{Hostname: h.setup.Hostname, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		key, err := x509.ParsePKCS8PrivateKey(h.setup.PrivateKey)
		return &tls.Certificate{Certificate: h.setup.Certificates, PrivateKey: key}, err
	}}
}

func (h *detachedHost) Record(details event.Event) {
	if encoded, err := record.EncodeEvent(details); err == nil {
		h.sendEvent(encoded)
	}
}

// Pace does not wait, since the session is on a full machine.
func (*detachedHost) Pace(persona.Phase, time.Time) {}

// Inject ignores an error, which the session's Read reports.
func (h *detachedHost) Inject(input protocol.Message) { _ = h.session.Write(input) }
