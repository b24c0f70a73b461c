// Package smtp is the mail server of the bundled full machine. It speaks the
// wire protocol and replies as Debian 12's Postfix does when it relays for
// example.test and has SASL enabled. All mail is discarded.
//
// It shares no parsing or reply logic with the emulator, so a match between
// the two is evidence.
package smtp

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"decoysplice/internal/protocol"
)

// Postfix's default limits.
const (
	lineLimit         = 2048
	saslResponseLimit = 12288
	messageSizeLimit  = 10240000
	recipientLimit    = 1000
	softErrorLimit    = 10
	hardErrorLimit    = 20
	junkCommandLimit  = 100
)

// Server serves the connections of one slot.
type Server struct {
	binding protocol.Binding
	// ErrorDelay precedes each reply after softErrorLimit errors.
	ErrorDelay time.Duration
}

// New returns a server with the host name in binding.
func New(binding protocol.Binding) *Server {
	return &Server{binding: binding, ErrorDelay: time.Second}
}

// session is the state of one connection.
type session struct {
	*Server
	conn   net.Conn
	reader *bufio.Reader
	// err ends the session. It is io.EOF after an orderly close by either side.
	err              error
	errorCount       int
	junkCommandCount int
	usesTLS          bool
	authenticated    bool
	transaction      transaction
}

// Serve runs one session on conn and closes it.
func (s *Server) Serve(conn net.Conn) error {
	const bufferSize = 32 << 10
	current := &session{Server: s, conn: conn, reader: bufio.NewReaderSize(conn, bufferSize)}
	defer func() { current.conn.Close() }()
	current.sendReply("220 " + s.binding.Hostname + " ESMTP Postfix (Debian/GNU)")
	for current.err == nil {
		if current.errorCount >= hardErrorLimit {
			current.sendReply("421 4.7.0 " + s.binding.Hostname + " Error: too many errors")
		} else if line := current.readLine(lineLimit); current.err == nil {
			current.runCommand(line)
		}
	}
	if errors.Is(current.err, io.EOF) {
		return nil
	}
	return current.err
}

// readLine returns the first limit bytes of the next line, up to a NUL byte.
func (s *session) readLine(limit int) string {
	var line []byte
	for s.err == nil {
		piece, err := s.reader.ReadSlice('\n')
		line = append(line, piece[:min(len(piece), limit-len(line))]...)
		if !errors.Is(err, bufio.ErrBufferFull) {
			s.err = err
			break
		}
	}
	text, _, _ := strings.Cut(strings.TrimRight(string(line), "\r\n"), "\x00")
	return text
}

func (s *session) sendReply(reply string) {
	if s.err != nil {
		return
	}
	if s.errorCount >= softErrorLimit {
		time.Sleep(s.ErrorDelay)
	}
	_, s.err = io.WriteString(s.conn, reply+"\r\n")
	if code := reply[:3]; s.err == nil && (code == "221" || code == "421" || code == "521") {
		s.err = io.EOF
	}
}

type command struct {
	// run returns the final reply, without its line ending.
	run func(s *session, arguments []string) string
	// isJunk marks a command that does not advance a delivery.
	isJunk bool
}

var commands = map[string]command{
	"helo":     {(*session).runHelo, true},
	"ehlo":     {(*session).runEhlo, true},
	"rset":     {(*session).runRset, true},
	"vrfy":     {(*session).runVrfy, true},
	"etrn":     {(*session).runEtrn, true},
	"noop":     {func(*session, []string) string { return "250 2.0.0 Ok" }, true},
	"quit":     {run: func(*session, []string) string { return "221 2.0.0 Bye" }},
	"starttls": {run: (*session).runStartTLS},
	"auth":     {run: (*session).runAuth},
	"mail":     {run: (*session).runMail},
	"rcpt":     {run: (*session).runRcpt},
	"data":     {run: (*session).runData},
	"bdat":     {run: (*session).runBdat},
	"xclient":  {run: func(s *session, arguments []string) string { return s.refuseProxyCommand("XCLIENT", arguments) }},
	"xforward": {run: func(s *session, arguments []string) string { return s.refuseProxyCommand("XFORWARD", arguments) }},
}

// foreignVerb matches the start of an HTTP request, binary data or a header.
var foreignVerb = regexp.MustCompile(`^(?:(?i:connect|get|post)$|[^A-Za-z]|[!-9;-~]+:)`)

func (s *session) runCommand(line string) {
	var selected command
	reply := "500 5.5.2 Error: command not recognized"
	switch words := splitWords(line); {
	case !utf8.ValidString(line):
		reply = "500 5.5.2 Error: bad UTF-8 syntax"
	case len(words) == 0:
		reply = "500 5.5.2 Error: bad syntax"
	case foreignVerb.MatchString(words[0]):
		reply = "221 2.7.0 Error: I can break rules, too. Goodbye."
	default:
		if selected = commands[strings.ToLower(words[0])]; selected.run != nil {
			reply = selected.run(s, words[1:])
		}
	}
	s.sendReply(reply)
	if reply == replyStartTLS && s.err == nil {
		s.err = s.startTLS()
	}
	if reply[0] >= '4' && (reply != replyTooManyRecipients || s.transaction.excessRecipientCount > recipientLimit) {
		s.errorCount++
	}
	if selected.isJunk {
		if s.junkCommandCount > junkCommandLimit {
			s.errorCount++
		}
		s.junkCommandCount++
	}
}

func (s *session) runHelo(arguments []string) string {
	if len(arguments) == 0 {
		return "501 Syntax: HELO hostname"
	}
	s.transaction = transaction{}
	return "250 " + s.binding.Hostname
}

func (s *session) runEhlo(arguments []string) string {
	if len(arguments) == 0 {
		return "501 Syntax: EHLO hostname"
	}
	s.transaction = transaction{}
	lines := []string{s.binding.Hostname, "PIPELINING", fmt.Sprint("SIZE ", messageSizeLimit), "VRFY", "ETRN"}
	if !s.usesTLS {
		lines = append(lines, "STARTTLS")
	}
	lines = append(lines, "AUTH PLAIN LOGIN", "ENHANCEDSTATUSCODES", "8BITMIME", "DSN", "SMTPUTF8")
	return "250-" + strings.Join(lines, "\r\n250-") + "\r\n250 CHUNKING"
}

func (s *session) runRset(arguments []string) string {
	if len(arguments) > 0 {
		return "501 5.5.4 Syntax: RSET"
	}
	s.transaction = transaction{}
	return "250 2.0.0 Ok"
}

func (s *session) runEtrn(arguments []string) string {
	if s.transaction.hasSender {
		return "503 Error: MAIL transaction in progress"
	}
	if len(arguments) != 1 {
		return "500 Syntax: ETRN domain"
	}
	domain := arguments[0]
	if domain[0] == '@' || domain[0] == '#' {
		domain = domain[1:]
	}
	switch {
	case !isValidHostname(domain):
		return "501 Error: invalid parameter syntax"
	case isRelayDomain(strings.ToLower(domain)):
		return "250 Queuing started"
	}
	return "459 <" + domain + ">: service unavailable"
}

func (s *session) refuseProxyCommand(verb string, arguments []string) string {
	switch {
	case s.transaction.hasSender:
		return "503 5.5.1 Error: MAIL transaction in progress"
	case len(arguments) == 0:
		return "501 5.5.4 Syntax: " + verb + " attribute=value..."
	}
	return "550 5.7.0 Error: insufficient authorization"
}
