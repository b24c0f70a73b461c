package smtp

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/wire"
)

const (
	// maxLineSize is Postfix's smtpd_sasl_response_limit, the longest line that
	// it uses in full. The rest of a longer line is captured but not relayed.
	maxLineSize = 12288
	// idleTimeout is Postfix's smtpd_timeout.
	idleTimeout    = 300 * time.Second
	bodyBufferSize = 64 << 10
)

// attackerConn is the attacker's side of a session.
//
// What follows DATA, STARTTLS or AUTH depends on the reply, so Read waits for
// that reply to be written. Other commands are pipelined.
type attackerConn struct {
	host      protocol.Host
	socket    net.Conn
	closed    chan struct{} `snapshot:"-"`
	closeOnce sync.Once

	// Read owns these fields.
	reader         *bufio.Reader
	partialLine    []byte
	body           *body
	authentication *authentication
	exchangeCount  int
	awaitsReply    bool

	// writeMutex serializes writes and guards transport.
	writeMutex sync.Mutex
	// transport is socket, or TLS on it.
	transport net.Conn

	replyMutex   sync.Mutex
	replyCount   int
	greeting     []byte
	lastReply    []byte
	replyWritten chan struct{} `snapshot:"-"`
}

// Accept implements protocol.Adapter. It only paces the greeting, which the
// decoy sends.
func (Adapter) Accept(_ context.Context, socket net.Conn, host protocol.Host) (protocol.Conn, protocol.Login, error) {
	host.Pace(persona.PhaseBanner, time.Now())
	return &attackerConn{
		host:          host,
		socket:        socket,
		transport:     socket,
		reader:        bufio.NewReader(socket),
		exchangeCount: 1,
		closed:        make(chan struct{}),
		replyWritten:  make(chan struct{}, 1),
	}, protocol.Login{}, nil
}

// Refuse implements protocol.Refuser with the reply of Postfix at its
// smtpd_client_connection_count_limit.
func (Adapter) Refuse(socket net.Conn, host protocol.Host) error {
	source, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	_, err := fmt.Fprintf(socket, "421 4.7.0 %s Error: too many connections from %s\r\n", host.Identity().Hostname, source)
	return err
}

// BuildTimeoutNotice implements protocol.TimeoutNotifier.
func (Adapter) BuildTimeoutNotice(binding protocol.Binding) protocol.Message {
	return protocol.Message{Kind: KindReply, Data: fmt.Appendf(nil, "421 4.4.2 %s Error: timeout exceeded\r\n", binding.Hostname)}
}

func (c *attackerConn) Read() (protocol.Message, error) {
	if c.awaitsReply {
		if err := c.applyReply(); err != nil {
			return protocol.Message{}, err
		}
	}
	if err := c.socket.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
		return protocol.Message{}, err
	}
	read := c.readCommand
	if c.body != nil {
		read = c.readBody
	}
	input, err := read()
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return input, errors.Join(err, c.writeTimeoutReply())
	case errors.Is(err, io.ErrUnexpectedEOF): // TLS ended without close_notify.
		return input, io.EOF
	case err == nil && !input.Has(protocol.Continue):
		c.exchangeCount++
	}
	return input, err
}

// applyReply waits until all exchanges are answered, and enters the mode that
// the last reply selects.
func (c *attackerConn) applyReply() (err error) {
	var reply []byte
	protocol.ParkDuring(c.host, func() { reply, err = c.waitForReplies() })
	if c.awaitsReply = false; err != nil {
		return err
	}
	code := ParseReplyCode(reply)
	if code == CodeChallenge && c.authentication != nil {
		c.authentication.challenge = string(bytes.TrimSpace(reply[3:]))
		return nil
	}
	c.authentication = nil
	switch code {
	case CodeStartData:
		c.body = &body{scanner: new(terminatorScanner), command: EndOfData}
	case CodeReady:
		return c.startTLS()
	}
	return nil
}

func (c *attackerConn) waitForReplies() ([]byte, error) {
	for {
		c.replyMutex.Lock()
		count, reply := c.replyCount, c.lastReply
		c.replyMutex.Unlock()
		if count >= c.exchangeCount {
			return reply, nil
		}
		select {
		case <-c.replyWritten:
		case <-c.closed:
			return nil, net.ErrClosed
		}
	}
}

// startTLS discards plaintext that was pipelined after STARTTLS, as RFC 3207
// requires.
func (c *attackerConn) startTLS() error {
	secured := wire.NewTLSServer(c.socket, c.host, tls.VersionTLS10)
	c.writeMutex.Lock()
	c.transport = secured
	c.writeMutex.Unlock()
	c.reader = bufio.NewReader(secured)
	if err := c.socket.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
		return err
	}
	return secured.Handshake()
}

func (c *attackerConn) readCommand() (protocol.Message, error) {
	line, err := c.readLine()
	if err != nil {
		return protocol.Message{}, err
	}
	input := NewCommand(line)
	var responses []string
	switch verb, arguments := SplitCommand(line); {
	case c.authentication != nil:
		c.awaitsReply, responses = true, []string{input.Command}
	case verb == "AUTH" && len(arguments) > 0:
		c.awaitsReply, responses = true, arguments[1:]
		c.authentication = &authentication{mechanism: arguments[0]}
	case verb == "DATA", verb == "STARTTLS":
		c.awaitsReply = true
	case verb == "BDAT":
		if size, _, ok := ParseChunkArguments(arguments); ok && size > 0 {
			c.body = &body{scanner: (*chunkScanner)(&size), command: input.Command, exchangeOpen: true}
			input.Flags, input.Command = 0, ""
		}
	}
	if len(responses) == 1 && c.authentication.recordResponse(responses[0], c.host) {
		input.Kind = KindLogin
	}
	return input, nil
}

// readLine drops an unterminated last line, as Postfix does.
func (c *attackerConn) readLine() ([]byte, error) {
	for {
		piece, err := c.reader.ReadSlice('\n')
		c.partialLine = append(c.partialLine, piece[:min(len(piece), maxLineSize-len(c.partialLine))]...)
		if errors.Is(err, bufio.ErrBufferFull) {
			continue
		}
		line := c.partialLine
		c.partialLine = nil
		if err == nil && line[len(line)-1] != '\n' {
			c.host.Record(event.Refusal{Request: "line", Detail: fmt.Sprintf("truncated to %d bytes", maxLineSize)})
			line = append(line, "\r\n"...)
		}
		return line, err
	}
}

func (c *attackerConn) readBody() (protocol.Message, error) {
	// Only sessions that send mail pay for a large buffer. The call returns its
	// argument if that is large enough.
	c.reader = bufio.NewReaderSize(c.reader, bodyBufferSize)
	available, err := wire.PeekAvailable(c.reader)
	if err != nil {
		return protocol.Message{}, err
	}
	size, ended := c.body.scanner.scanBody(available)
	input := protocol.Message{Kind: KindBody, Flags: protocol.Stream | protocol.Opaque, Data: wire.TakeBuffered(c.reader, size)}
	if c.body.exchangeOpen {
		input.Flags |= protocol.Continue
	}
	c.body.exchangeOpen = true
	if ended {
		input.Flags |= protocol.Submit
		input.Command, c.body = c.body.command, nil
	}
	return input, nil
}

func (c *attackerConn) writeTimeoutReply() error {
	c.host.Record(event.Refusal{Request: "idle", Detail: fmt.Sprintf("no input for %s", idleTimeout)})
	hostname := []byte(c.host.Identity().Hostname)
	c.replyMutex.Lock()
	if words := bytes.Fields(c.greeting); len(words) > 1 {
		hostname = words[1]
	}
	c.replyMutex.Unlock()
	// The deadline also releases a Write that waits for the attacker to read.
	if err := c.socket.SetWriteDeadline(time.Now().Add(idleTimeout)); err != nil {
		return err
	}
	return c.Write(protocol.Message{Kind: KindReply, Data: fmt.Appendf(nil, "421 4.4.2 %s Error: timeout exceeded\r\n", hostname)})
}

func (c *attackerConn) Write(outputs ...protocol.Message) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := wire.WriteMessages(c.transport, outputs); err != nil {
		return err
	}
	c.replyMutex.Lock()
	defer c.replyMutex.Unlock()
	for _, output := range outputs {
		if output.Kind == KindReply {
			c.lastReply = output.Data
		}
		if c.replyCount == 0 {
			c.greeting = c.lastReply
		}
		if output.Has(protocol.End) {
			c.replyCount++
		}
	}
	select {
	case c.replyWritten <- struct{}{}:
	default:
	}
	return nil
}

func (c *attackerConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	// A TLS close_notify is sent unless a Write is blocked.
	if c.writeMutex.TryLock() {
		defer c.writeMutex.Unlock()
		return c.transport.Close()
	}
	return c.socket.Close()
}
