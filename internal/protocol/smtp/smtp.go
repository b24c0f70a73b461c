// Package smtp is the SMTP adapter.
//
// Each command line is an exchange with one KindReply. The body that follows a
// 354 reply is an exchange of its own, and a BDAT line shares one with its
// chunk. In both, the last KindBody input has Submit.
//
// STARTTLS reaches the decoy as a command, but TLS is terminated on each leg.
package smtp

import (
	"bufio"
	"bytes"
	"strconv"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

// Name is the protocol's name in configuration and personas.
const Name = "smtp"

// Message kinds. Data holds the wire bytes, line endings included.
const (
	// KindCommand is a command or a response to an AUTH challenge.
	KindCommand = protocol.FirstKind + iota
	// KindLogin is a KindCommand that completes credentials which the persona
	// accepts. A real server gets the proxy's own credentials instead.
	KindLogin
	// KindBody is a piece of a BDAT chunk, or of a DATA body with its dot
	// stuffing and terminator.
	KindBody
	// KindReply is all lines of one reply.
	KindReply
)

// EndOfData is the Command of the input that ends a DATA body.
const EndOfData = "."

// Reply codes that change how the next bytes are framed.
const (
	CodeReady     = 220
	CodeChallenge = 334
	CodeStartData = 354
)

// commandLineLimit is Postfix's line_length_limit, after which it ignores the
// rest of a command.
const commandLineLimit = 2048

// Adapter implements protocol.Adapter.
type Adapter struct{}

// Rewrite implements protocol.Codec. Each line outside a body is a text value.
func (Adapter) Rewrite(_ protocol.Direction, message protocol.Message, replace func(protocol.Value) []byte) protocol.Message {
	if message.Kind == KindCommand || message.Kind == KindReply {
		message.Data = wire.ReplaceLines(message.Data, replace)
	}
	return message
}

// SplitReply implements verify.Splitter.
func (Adapter) SplitReply(request, reply []byte) (string, []protocol.Message) {
	var messages []protocol.Message
	for reader := bufio.NewReader(bytes.NewReader(reply)); len(reply) > 0; {
		message, err := readReply(reader)
		if err != nil {
			message = protocol.Message{Kind: protocol.KindRaw, Data: reply}
		}
		messages, reply = append(messages, message), reply[len(message.Data):]
	}
	return string(bytes.TrimRight(request, "\r\n")), messages
}

// NewCommand returns the input for line, which includes its line ending.
func NewCommand(line []byte) protocol.Message {
	return protocol.Message{Kind: KindCommand, Flags: protocol.Submit, Data: line, Command: string(bytes.TrimRight(line, "\r\n"))}
}

// GetCommandText returns the part of line that Postfix interprets.
func GetCommandText(line []byte) string {
	line, _, _ = bytes.Cut(line[:min(len(line), commandLineLimit)], []byte{0})
	return string(bytes.TrimRight(line, "\r\n"))
}

// SplitCommand returns the verb of line in upper case, and its other words.
func SplitCommand(line []byte) (verb string, arguments []string) {
	words := strings.FieldsFunc(GetCommandText(line), func(r rune) bool { return r == ' ' || r >= '\t' && r <= '\r' })
	if len(words) == 0 {
		return "", nil
	}
	// strings.ToUpper would turn some other letters into ASCII ones.
	return strings.Map(func(r rune) rune {
		if r >= 'a' && r <= 'z' {
			return r - 'a' + 'A'
		}
		return r
	}, words[0]), words[1:]
}

// ParseChunkArguments parses the arguments of BDAT.
func ParseChunkArguments(arguments []string) (size int64, isLast, ok bool) {
	isLast = len(arguments) == 2 && strings.EqualFold(arguments[1], "LAST")
	if len(arguments) != 1 && !isLast {
		return 0, false, false
	}
	count, err := strconv.ParseUint(arguments[0], 10, 63)
	return int64(count), isLast, err == nil
}

// ParseReplyCode returns the code that starts reply, or 0 if there is none.
func ParseReplyCode(reply []byte) int {
	code, err := strconv.ParseUint(string(reply[:min(len(reply), 3)]), 10, 16)
	if err != nil {
		return 0
	}
	return int(code)
}

// CanResumeAfter reports whether a new Accept can continue the session after
// an exchange. It cannot if lastReply has changed the framing.
func (Adapter) CanResumeAfter(lastReply protocol.Message) bool {
	code := ParseReplyCode(lastReply.Data)
	return code != CodeReady && code != CodeChallenge && code != CodeStartData
}
