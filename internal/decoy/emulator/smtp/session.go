package smtp

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/smtp"
)

// Postfix's default limits on errors and on commands that deliver nothing.
const (
	softErrorLimit   = 10
	hardErrorLimit   = 20
	junkCommandLimit = 101
)

var (
	junkVerbs      = []string{"HELO", "EHLO", "RSET", "NOOP", "VRFY", "ETRN"}
	forbiddenVerbs = []string{"CONNECT", "GET", "POST"}
	headerName     = regexp.MustCompile(`^[!-9;-~]+:`)
	placeholder    = regexp.MustCompile(`\{[a-z_]+\}|\{queue_id:(?:[7-9]|1[0-6])\}`)
)

// answer is the classification of one input.
type answer struct {
	class string
	// argument and address fill the template's placeholders.
	argument, address string
	// unsupported is true if no probe represents the input.
	unsupported bool
	// isApproximate escalates a reply that is plausible, but may not be that of the full machine.
	isApproximate bool
}

type session struct {
	*emulator
	binding          protocol.Binding
	errorCount       int
	junkCommandCount int
	greeted          bool
	usesTLS          bool
	authenticated    bool
	// nextResponse is set while an AUTH challenge is unanswered.
	nextResponse func(decoded string) answer
	message      message
}

func (s *session) Respond(input protocol.Message) ([]protocol.Message, bool) {
	previous := *s
	result := s.classifyInput(input)
	if result.unsupported {
		*s = previous
		return []protocol.Message{s.refuseInput(input, result)}, false
	}
	if result.class == "" {
		return nil, false
	}
	if s.errorCount >= softErrorLimit {
		time.Sleep(s.errorDelay)
	}
	if !s.isPositive(result.class) {
		s.errorCount++
	}
	if s.junkCommandCount > junkCommandLimit {
		s.junkCommandCount--
		s.errorCount++
	}
	replies := []protocol.Message{s.renderReply(result)}
	if smtp.IsClosingCode(smtp.ParseReplyCode(replies[0].Data)) {
		return replies, true
	}
	if s.errorCount >= hardErrorLimit {
		return append(replies, s.renderReply(answer{class: "too_many_errors"})), true
	}
	return replies, false
}

// refuseInput returns a temporary failure of Postfix. It ends a login or a
// message that input was to complete.
func (s *session) refuseInput(input protocol.Message, result answer) protocol.Message {
	reply := "452 4.3.1 Insufficient system storage\r\n"
	if strings.HasPrefix(result.class, "auth") {
		reply, s.nextResponse = "454 4.7.0 Temporary authentication failure: no memory available\r\n", nil
	}
	if input.Kind == smtp.KindBody || result.class == "bdat_last" {
		s.message = message{}
	}
	return protocol.Message{Kind: smtp.KindReply, Flags: protocol.End | protocol.Unsupported, Data: []byte(reply)}
}

func (s *session) renderReply(result answer) protocol.Message {
	reply := protocol.Message{Kind: smtp.KindReply, Flags: protocol.End}
	if result.isApproximate {
		reply.Flags |= protocol.Unsupported | protocol.Approximate
	}
	template, position := strings.ReplaceAll(s.templates[result.class]+"\n", "\n", "\r\n"), 0
	for _, match := range placeholder.FindAllStringIndex(template, -1) {
		reply.Data = append(reply.Data, template[position:match[0]]...)
		value, idLength := template[match[0]:match[1]], defaultQueueIDLength
		if digits, hasLength := strings.CutPrefix(value, "{queue_id:"); hasLength {
			idLength, _ = strconv.Atoi(strings.TrimSuffix(digits, "}")) // The pattern admits only numbers.
			value = placeholderQueueID
		}
		switch value {
		case placeholderHostname:
			value = s.binding.Hostname
		case placeholderArgument:
			value = result.argument
		case placeholderAddress:
			value = result.address
		case placeholderClient:
			value = s.binding.Source.Addr().String()
		case placeholderQueueID:
			value = s.generateQueueID(idLength)
			reply.Fields = append(reply.Fields, protocol.Field{Offset: len(reply.Data), Length: len(value), Type: "queue_id"})
		}
		reply.Data, position = append(reply.Data, value...), match[1]
	}
	reply.Data = append(reply.Data, template[position:]...)
	return reply
}

// defaultQueueIDLength applies unless the placeholder has a length, as in {queue_id:7}.
const defaultQueueIDLength = 11

// generateQueueID imitates Postfix's short ids: microseconds, then the inode of
// the queue file, which stays within a small range on one host.
func (s *session) generateQueueID(length int) string {
	const microsecondCount, microsecondDigitCount, queueFileRange = 1_000_000, 5, 64
	firstInode := uint64(1) << (4 * (length - microsecondDigitCount - 1))
	inode := firstInode + uint64(s.binding.BootTime.Unix())%(8*firstInode) + rand.Uint64N(queueFileRange)
	return fmt.Sprintf("%05X%X", rand.IntN(microsecondCount), inode)
}

// classifyInput updates the session. The class is empty if no reply is due yet.
func (s *session) classifyInput(input protocol.Message) answer {
	if input.Kind == smtp.KindBody {
		return s.classifyBody(input)
	}
	var result answer
	text := smtp.GetCommandText(input.Data)
	switch verb, arguments := smtp.SplitCommand(input.Data); {
	case s.nextResponse != nil:
		result = s.classifyResponse(strings.TrimRight(string(input.Data), "\r\n"))
	case !utf8.ValidString(text):
		result.class = "bad_utf8"
	default:
		result = s.classifyCommand(verb, arguments)
		// Quoting joins words, which SplitCommand does not model.
		result.unsupported = result.unsupported || strings.ContainsAny(text, `"\`) ||
			slices.ContainsFunc(arguments, func(word string) bool { return strings.Count(word, "<") != strings.Count(word, ">") })
	}
	if input.Kind == smtp.KindLogin && strings.HasSuffix(result.class, "_failed") {
		s.authenticated = s.isPositive("auth_valid")
		return answer{class: "auth_valid"}
	}
	return result
}

func (s *session) classifyCommand(verb string, arguments []string) answer {
	if slices.Contains(junkVerbs, verb) {
		s.junkCommandCount++
	}
	name := strings.ToLower(verb)
	switch verb {
	case "":
		return answer{class: "empty"}
	case "NOOP", "QUIT", "HELP", "EXPN":
		return answer{class: name}
	case "HELO", "EHLO":
		return s.classifyHello(name, arguments)
	case "RSET":
		if len(arguments) > 0 {
			return answer{class: "rset_syntax"}
		}
		s.message = message{}
		return answer{class: name}
	case "STARTTLS":
		return s.classifyStartTLS(arguments)
	case "AUTH":
		return s.classifyAuth(arguments)
	case "MAIL":
		return s.classifyMail(arguments)
	case "RCPT":
		return s.classifyRcpt(arguments)
	case "VRFY":
		return s.classifyVrfy(arguments)
	case "DATA":
		return s.classifyData(arguments)
	case "BDAT":
		return s.classifyBdat(arguments)
	case "ETRN":
		return answer{class: "etrn_syntax", unsupported: len(arguments) > 0 || s.message.hasSender}
	case "XCLIENT", "XFORWARD":
		return answer{class: name, unsupported: len(arguments) == 0 || s.message.hasSender}
	}
	if slices.Contains(forbiddenVerbs, verb) || verb[0] < 'A' || verb[0] > 'Z' || headerName.MatchString(verb) {
		return answer{class: "forbidden"}
	}
	return answer{class: "unknown"}
}

func (s *session) classifyHello(name string, arguments []string) answer {
	if len(arguments) == 0 {
		return answer{class: name + "_syntax"}
	}
	s.greeted, s.message = true, message{}
	if name == "ehlo" && s.usesTLS {
		name = "ehlo_in_tls"
	}
	return answer{class: name, argument: strings.Join(arguments, " ")}
}

func (s *session) classifyStartTLS(arguments []string) answer {
	switch {
	case len(arguments) > 0:
		return answer{class: "starttls_syntax"}
	case s.usesTLS:
		return answer{class: "starttls_in_tls"}
	case s.isPositive("starttls"):
		s.usesTLS, s.greeted, s.authenticated, s.message = true, false, false, message{}
	}
	return answer{class: "starttls"}
}
