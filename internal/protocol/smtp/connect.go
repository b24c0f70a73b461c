package smtp

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

// maxReplySize is the limit on all lines of a decoy's reply.
const maxReplySize = 64 << 10

// SessionUser is the user name with which Connect logs in if Server.User is
// empty. Its password is the session id, which no attacker sees.
const SessionUser = "session"

// serverConn is the client side of a connection to a real server.
type serverConn struct {
	socket net.Conn
	server protocol.Server
	reader *bufio.Reader // owned by Read

	mutex sync.Mutex
	// transport is socket, or TLS on it.
	transport net.Conn
	greeted   bool
	lastCode  int
	// skipsReply is true while the reply to a cancelled AUTH dialog is due.
	skipsReply bool
}

// Connect implements protocol.Adapter. The login is deferred to a KindLogin.
func (Adapter) Connect(_ context.Context, socket net.Conn, server protocol.Server) (protocol.Conn, error) {
	if server.User == "" {
		server.User, server.Password = SessionUser, server.Binding.SessionID
	}
	return &serverConn{socket: socket, transport: socket, server: server, reader: bufio.NewReader(socket)}, nil
}

func readReply(reader *bufio.Reader) (protocol.Message, error) {
	var data []byte
	for lineStart := 0; len(data) < maxReplySize; {
		piece, err := reader.ReadSlice('\n')
		data = append(data, piece...)
		switch line := data[lineStart:]; {
		case errors.Is(err, bufio.ErrBufferFull):
		case err != nil:
			return protocol.Message{}, err
		case len(line) > 3 && line[3] == '-':
			lineStart = len(data)
		default:
			return protocol.Message{Kind: KindReply, Flags: protocol.End, Data: data}, nil
		}
	}
	return protocol.Message{}, fmt.Errorf("SMTP reply exceeds %d bytes", maxReplySize)
}

// IsClosingCode reports whether a server closes the connection after code.
func IsClosingCode(code int) bool { return code == 221 || code == 421 || code == 521 }

func (c *serverConn) Read() (protocol.Message, error) {
	for {
		reply, err := readReply(c.reader)
		if err != nil {
			// A server that closes with pipelined commands unread causes a reset.
			if IsClosingCode(c.lastCode) {
				err = io.EOF
			}
			return reply, err
		}
		if c.applyReply(ParseReplyCode(reply.Data)) {
			reply.Data = c.replaceClientAddress(reply.Data)
			return reply, nil
		}
	}
}

// applyReply updates the state and reports whether the reply is relayed.
func (c *serverConn) applyReply(code int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if code == CodeReady && c.greeted && c.transport == c.socket {
		// No input follows STARTTLS before its reply, so no Write is under way.
		// The handshake runs in the next Read or Write.
		c.transport = wire.NewTLSClient(c.socket)
		c.reader = bufio.NewReader(c.transport)
	}
	relayed := !c.skipsReply
	c.greeted, c.lastCode, c.skipsReply = true, code, false
	return relayed
}

// replaceClientAddress puts the attacker's address where the server names its
// client, as in "unknown[192.0.2.1]". After "@" it is the attacker's own text.
func (c *serverConn) replaceClientAddress(reply []byte) []byte {
	if !bytes.ContainsRune(reply, '[') || c.socket.LocalAddr() == nil {
		return reply
	}
	local, err := netip.ParseAddrPort(c.socket.LocalAddr().String())
	if err != nil || !c.server.Binding.Source.IsValid() {
		return reply
	}
	before, after, found := bytes.Cut(reply, fmt.Appendf(nil, "[%s]", local.Addr()))
	if !found || bytes.HasSuffix(before, []byte("@")) {
		return reply
	}
	return fmt.Appendf(nil, "%s[%s]%s", before, c.server.Binding.Source.Addr(), after)
}

func (c *serverConn) Write(inputs ...protocol.Message) error {
	c.mutex.Lock()
	transport := c.transport
	if index := slices.IndexFunc(inputs, func(input protocol.Message) bool { return input.Kind == KindLogin }); index >= 0 {
		var lines []byte
		if c.skipsReply = c.lastCode == CodeChallenge; c.skipsReply {
			lines = []byte("*\r\n")
		}
		credentials := base64.StdEncoding.EncodeToString([]byte("\x00" + c.server.User + "\x00" + c.server.Password))
		inputs = slices.Clone(inputs)
		inputs[index].Data = fmt.Appendf(lines, "AUTH PLAIN %s\r\n", credentials)
	}
	c.mutex.Unlock()
	err := wire.WriteMessages(transport, inputs)
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		// Read reports the close, after the replies that preceded it.
		return nil
	}
	return err
}

func (c *serverConn) Close() error { return c.socket.Close() }
