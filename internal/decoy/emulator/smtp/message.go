package smtp

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/smtp"
)

// recipientLimit is Postfix's smtpd_recipient_limit.
const recipientLimit = 1000

var (
	mailParameter = regexp.MustCompile(`^(?i:BODY=(?:7BIT|8BITMIME)|SMTPUTF8|RET=(?:FULL|HDRS)|ENVID=[\w.@-]+|SIZE=(\d{1,18}))$`)
	rcptParameter = regexp.MustCompile(`^(?i:NOTIFY=(?:NEVER|(?:(?:SUCCESS|FAILURE|DELAY)(?:,|$))+)|ORCPT=rfc822;[\w.@-]+)$`)
	// knownParameter matches the names whose invalid values have replies of their own.
	knownParameter = regexp.MustCompile(`^(?i:SIZE|RET|ENVID|AUTH|NOTIFY|ORCPT)=`)
	advertisedSize = regexp.MustCompile(`(?m)^250[- ]SIZE ([1-9]\d*)$`)
)

// message is the state of a mail transaction.
type message struct {
	hasSender      bool
	recipientCount int
	// declaredSize outlives a refused MAIL command, as in Postfix.
	declaredSize int64
	size         int64
	usesChunks   bool
	chunkFailed  bool
	// chunkAnswer is sent when the current BDAT chunk ends.
	chunkAnswer answer
	body        bodyScanner
	isLastChunk bool
}

func (s *session) getSizeLimit() int64 {
	if match := advertisedSize.FindStringSubmatch(s.templates["ehlo"]); match != nil {
		if limit, err := strconv.ParseInt(match[1], 10, 64); err == nil {
			return limit
		}
	}
	return math.MaxInt64
}

// cutPath returns the address and the parameters that follow keyword.
func cutPath(arguments []string, keyword string) (path string, parameters []string, ok bool) {
	if len(arguments) == 0 || len(arguments[0]) < len(keyword) || !strings.EqualFold(arguments[0][:len(keyword)], keyword) {
		return "", nil, false
	}
	if path = arguments[0][len(keyword):]; path != "" {
		return path, arguments[1:], true
	}
	if len(arguments) == 1 {
		return "", nil, false
	}
	return arguments[1], arguments[2:], true
}

func refuseParameter(parameter string, addressUnsupported bool) answer {
	return answer{class: "unknown_parameter", argument: parameter, unsupported: addressUnsupported || knownParameter.MatchString(parameter)}
}

func hasRepeatedParameter(parameters []string) bool {
	names := map[string]bool{}
	for _, parameter := range parameters {
		name, _, _ := strings.Cut(strings.ToUpper(parameter), "=")
		names[name] = true
	}
	return len(names) < len(parameters)
}

func (s *session) classifyMail(arguments []string) answer {
	path, parameters, ok := cutPath(arguments, "FROM:")
	switch {
	case !s.greeted && !s.isPositive("mail_before_hello"):
		return answer{class: "mail_before_hello"}
	case s.message.hasSender:
		return answer{class: "mail_nested"}
	case s.message.usesChunks:
		return answer{class: "mail_after_bdat"}
	case !ok:
		return answer{class: "mail_syntax"}
	}
	address := trimBrackets(path)
	result := answer{class: "mail", address: address, unsupported: address != "" && !plainAddress.MatchString(address) || hasRepeatedParameter(parameters)}
	for _, parameter := range parameters {
		match := mailParameter.FindStringSubmatch(parameter)
		if match == nil {
			return refuseParameter(parameter, result.unsupported)
		}
		if size, err := strconv.ParseInt(match[1], 10, 64); err == nil {
			s.message.declaredSize = size
		}
	}
	if s.message.declaredSize > s.getSizeLimit() {
		result.class = "mail_too_large"
	}
	s.message.hasSender = s.isPositive(result.class)
	return result
}

func (s *session) classifyRcpt(arguments []string) answer {
	path, parameters, ok := cutPath(arguments, "TO:")
	switch {
	case !s.message.hasSender:
		return answer{class: "rcpt_before_mail"}
	case s.message.usesChunks:
		return answer{class: "rcpt_after_bdat"}
	case !ok:
		return answer{class: "rcpt_syntax"}
	case path == "<>":
		return answer{class: "rcpt_empty"}
	}
	result := s.classifyRecipient("rcpt", path)
	result.unsupported = result.unsupported || hasRepeatedParameter(parameters)
	for _, parameter := range parameters {
		if !rcptParameter.MatchString(parameter) {
			return refuseParameter(parameter, result.unsupported)
		}
	}
	result.unsupported = result.unsupported || s.message.recipientCount >= recipientLimit
	if s.isPositive(result.class) {
		s.message.recipientCount++
	}
	return result
}

func (s *session) classifyVrfy(arguments []string) answer {
	if len(arguments) == 0 {
		return answer{class: "vrfy_syntax"}
	}
	return s.classifyRecipient("vrfy", strings.Join(arguments, " "))
}

// findEnvelopeError returns the class that refuses a body, or "".
func (m message) findEnvelopeError() string {
	switch {
	case !m.hasSender:
		return "data_before_mail"
	case m.recipientCount == 0:
		return "data_before_rcpt"
	}
	return ""
}

func (s *session) classifyData(arguments []string) answer {
	switch envelopeError := s.message.findEnvelopeError(); {
	case s.message.usesChunks:
		return answer{class: "data_after_bdat"}
	case envelopeError != "":
		return answer{class: envelopeError}
	case len(arguments) > 0:
		return answer{class: "data_syntax"}
	}
	return answer{class: "data"}
}

func (s *session) classifyBody(input protocol.Message) answer {
	if s.message.body.scanData(input.Data); !s.message.usesChunks {
		s.message.size += int64(len(input.Data))
	}
	switch {
	case !input.Has(protocol.Submit):
		return answer{}
	case s.message.usesChunks:
		return s.endChunk()
	case s.message.size > s.getSizeLimit():
		return s.endMessage(answer{class: "data_too_large"})
	}
	return s.endMessage(answer{class: "data_end"})
}

func (s *session) endMessage(result answer) answer {
	if m := &s.message; !m.chunkFailed {
		result.isApproximate = m.body.hopCount > safeHopCount || m.body.isSizeAmbiguous(m.size, s.getSizeLimit(), m.recipientCount)
	}
	s.message = message{}
	if s.isPositive(result.class) {
		s.errorCount, s.junkCommandCount = 0, 0
	}
	return result
}

func (s *session) classifyBdat(arguments []string) answer {
	size, isLast, ok := smtp.ParseChunkArguments(arguments)
	if !ok {
		return answer{class: "bdat_syntax"}
	}
	result := answer{class: s.message.findEnvelopeError(), argument: strconv.FormatInt(size, 10)}
	switch {
	case size == 0 && !isLast:
		result.class = "bdat_empty"
	case s.message.chunkFailed:
		result.class = "bdat_after_error"
	case result.class != "":
	case size > s.getSizeLimit()-s.message.size:
		result.class = "bdat_too_large"
	case isLast:
		s.message.size += size
		result = answer{class: "bdat_last", argument: strconv.FormatInt(s.message.size, 10)}
	default:
		result.class = "bdat"
		s.message.size += size
	}
	s.message.usesChunks, s.message.chunkFailed = true, !s.isPositive(result.class)
	s.message.chunkAnswer, s.message.isLastChunk = result, isLast
	if size == 0 {
		return s.endChunk()
	}
	return answer{}
}

func (s *session) endChunk() answer {
	result := s.message.chunkAnswer
	if !s.message.isLastChunk {
		return result
	}
	// Postfix reports the total size after it has repaired line endings.
	result.unsupported = result.class == "bdat_last" && s.message.body.hasRepairedLines()
	return s.endMessage(result)
}
