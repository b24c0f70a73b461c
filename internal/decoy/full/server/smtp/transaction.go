package smtp

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	replyTooManyRecipients = "452 4.5.3 Error: too many recipients"
	replyBadRecipient      = "501 5.1.3 Bad recipient address syntax"
)

// transaction is the state of one message.
type transaction struct {
	hasSender            bool
	recipientCount       int
	excessRecipientCount int
	usesChunks           bool
	chunkFailed          bool
	// declaredSize outlives a refused MAIL command, as in Postfix.
	declaredSize int64
	chunks       lineCounter
}

// lineCounter measures text as if each of its line feeds were CRLF.
type lineCounter struct {
	size     int64
	lastByte byte
}

func (c *lineCounter) Write(data []byte) (int, error) {
	for _, character := range data {
		if character == '\n' && c.lastByte != '\r' {
			c.size++
		}
		c.lastByte = character
	}
	c.size += int64(len(data))
	return len(data), nil
}

// parameterSyntax describes one ESMTP parameter.
type parameterSyntax struct {
	prefix string
	value  *regexp.Regexp
	// refusal answers an invalid value. If it is empty, such a value makes the
	// parameter unknown.
	refusal string
}

const xtextPattern = `(?:[^+]|\+[0-9A-F]{2})`

var (
	mailParameters = []parameterSyntax{
		{"BODY=", regexp.MustCompile(`^(?:7BIT|8BITMIME)$`), ""},
		{"SMTPUTF8", regexp.MustCompile(`^$`), ""},
		{"AUTH=", regexp.MustCompile(``), ""},
		{"SIZE=", regexp.MustCompile(`^\d+$`), "501 5.5.4 Bad message size syntax"},
		{"RET=", regexp.MustCompile(`^(?:FULL|HDRS)$`), "501 5.5.4 Bad RET parameter syntax"},
		{"ENVID=", regexp.MustCompile(`^` + xtextPattern + `+$`), "501 5.5.4 Bad ENVID parameter syntax"},
	}
	rcptParameters = []parameterSyntax{
		{"NOTIFY=", regexp.MustCompile(`^(?:NEVER|(?:(?:SUCCESS|FAILURE|DELAY)(?:,|$))+)$`), "501 5.5.4 Error: Bad NOTIFY parameter syntax"},
		{"ORCPT=", regexp.MustCompile(`^[^;]+;` + xtextPattern + `*$`), "501 5.5.4 Error: Bad ORCPT parameter syntax"},
	}
)

// checkParameter returns the refusal of word, or "" if it is accepted.
func checkParameter(word string, known []parameterSyntax) string {
	unsupported := "555 5.5.4 Unsupported option: " + word
	for _, syntax := range known {
		if value, found := strings.CutPrefix(strings.ToUpper(word), syntax.prefix); found {
			if syntax.value.MatchString(value) {
				return ""
			}
			return cmp.Or(syntax.refusal, unsupported)
		}
	}
	return unsupported
}

func (s *session) runMail(arguments []string) string {
	if s.transaction.hasSender {
		return "503 5.5.1 Error: nested MAIL command"
	}
	if s.transaction.usesChunks {
		return "503 5.5.1 Error: MAIL after BDAT"
	}
	if len(arguments) < 2 || !strings.EqualFold(arguments[0], "FROM:") {
		return "501 5.5.4 Syntax: MAIL FROM:<address>"
	}
	if _, ok := parseMailbox(arguments[1]); !ok {
		return "501 5.1.7 Bad sender address syntax"
	}
	for _, word := range arguments[2:] {
		if refusal := checkParameter(word, mailParameters); refusal != "" {
			return refusal
		}
		if digits, found := strings.CutPrefix(strings.ToUpper(word), "SIZE="); found {
			var err error
			if s.transaction.declaredSize, err = strconv.ParseInt(digits, 10, 64); err != nil {
				return "552 5.3.4 Message size exceeds file system imposed limit"
			}
		}
	}
	if s.transaction.declaredSize > messageSizeLimit {
		return "552 5.3.4 Message size exceeds fixed limit"
	}
	s.transaction.hasSender = true
	return "250 2.1.0 Ok"
}

func (s *session) runRcpt(arguments []string) string {
	switch {
	case !s.transaction.hasSender:
		return "503 5.5.1 Error: need MAIL command"
	case s.transaction.usesChunks:
		return "503 5.5.1 Error: RCPT after BDAT"
	case len(arguments) < 2 || !strings.EqualFold(arguments[0], "TO:"):
		return "501 5.5.4 Syntax: RCPT TO:<address>"
	}
	recipient, ok := parseMailbox(arguments[1])
	if !ok || recipient.text == "" {
		return replyBadRecipient
	}
	for _, word := range arguments[2:] {
		if refusal := checkParameter(word, rcptParameters); refusal != "" {
			return refusal
		}
	}
	if s.transaction.recipientCount == recipientLimit {
		s.transaction.excessRecipientCount++
		return replyTooManyRecipients
	}
	if refusal := s.checkRecipient(recipient); refusal != "" {
		return refusal
	}
	s.transaction.recipientCount++
	return "250 2.1.5 Ok"
}

func (s *session) runVrfy(arguments []string) string {
	if count := len(arguments); count > 0 && strings.EqualFold(arguments[count-1], "SMTPUTF8") {
		arguments = arguments[:count-1]
	}
	if len(arguments) == 0 {
		return "501 5.5.4 Syntax: VRFY address [SMTPUTF8]"
	}
	text := strings.Join(arguments, " ")
	recipient, ok := parseMailbox(text)
	if !ok && text[0] == '<' {
		// VRFY takes an unclosed bracket for a part of the user name.
		recipient, ok = parseMailbox(`\` + text)
	}
	if !ok || recipient.text == "" {
		return replyBadRecipient
	}
	return cmp.Or(s.checkRecipient(recipient), "252 2.0.0 "+text)
}

// checkEnvelope returns the refusal of a body, or "" if it has a recipient.
func (t transaction) checkEnvelope() string {
	switch {
	case !t.hasSender:
		return "503 5.5.1 Error: need RCPT command"
	case t.recipientCount == 0:
		return "554 5.5.1 Error: no valid recipients"
	}
	return ""
}

func (s *session) runData(arguments []string) string {
	if s.transaction.usesChunks {
		return "503 5.5.1 Error: DATA after BDAT"
	}
	if refusal := s.transaction.checkEnvelope(); refusal != "" {
		return refusal
	}
	if len(arguments) > 0 {
		return "501 5.5.4 Syntax: DATA"
	}
	s.sendReply("354 End data with <CR><LF>.<CR><LF>")
	if s.discardBody() > messageSizeLimit {
		s.transaction = transaction{}
		return "552 5.3.4 Error: message file too big"
	}
	return "250 2.0.0 Ok: queued as " + s.queueMessage()
}

// discardBody reads through the terminator and returns the number of bytes.
func (s *session) discardBody() (size int64) {
	// mayTerminate is true while the current line is a dot and carriage returns.
	for atLineStart, mayTerminate := true, false; s.err == nil; {
		piece, err := s.reader.ReadSlice('\n')
		size += int64(len(piece))
		if atLineStart {
			piece, mayTerminate = bytes.CutPrefix(piece, []byte("."))
		}
		mayTerminate = mayTerminate && len(bytes.TrimRight(piece, "\r\n")) == 0
		if atLineStart = err == nil; atLineStart && mayTerminate {
			break
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			s.err = err
		}
	}
	return size
}

func (s *session) runBdat(arguments []string) string {
	const syntaxReply = "521 5.5.4 Syntax: BDAT count [LAST]"
	isLast := len(arguments) == 2
	if len(arguments) == 0 || len(arguments) > 2 || isLast && !strings.EqualFold(arguments[1], "LAST") {
		return syntaxReply
	}
	size, err := strconv.ParseUint(arguments[0], 10, 63)
	if err != nil {
		return syntaxReply
	}
	earlierSize := s.transaction.chunks.size
	_, s.err = io.CopyN(&s.transaction.chunks, s.reader, int64(size))
	refusal := s.transaction.checkEnvelope()
	switch {
	case size == 0 && !isLast:
		refusal = "551 5.7.1 Null BDAT request"
	case s.transaction.chunkFailed:
		refusal = fmt.Sprintf("551 5.0.0 Discarded %d bytes after earlier error", size)
	case refusal == "" && int64(size) > messageSizeLimit-earlierSize:
		refusal = "552 5.3.4 Chunk exceeds message size limit"
	}
	s.transaction.usesChunks, s.transaction.chunkFailed = true, refusal != ""
	if refusal != "" {
		if isLast {
			s.transaction = transaction{}
		}
		return refusal
	}
	if !isLast {
		return fmt.Sprintf("250 2.0.0 Ok: %d bytes", size)
	}
	totalSize := s.transaction.chunks.size
	if totalSize > 0 && s.transaction.chunks.lastByte != '\n' {
		totalSize += int64(len("\r\n"))
	}
	return fmt.Sprintf("250 2.0.0 Ok: %d bytes queued as %s", totalSize, s.queueMessage())
}

// queueMessage ends the transaction and returns a queue id in Postfix's short
// format: microseconds, then an inode number.
func (s *session) queueMessage() string {
	const firstInode, inodeRange, queueFileRange = 0x100000, 0x800000, 64
	s.transaction, s.errorCount, s.junkCommandCount = transaction{}, 0, 0
	inode := firstInode + uint64(s.binding.BootTime.Unix())%inodeRange + rand.Uint64N(queueFileRange)
	return fmt.Sprintf("%05X%X", time.Now().Nanosecond()/1000, inode)
}
