// Package refusal makes a full machine fail an input that an emulator has refused,
// so that a replay leaves the state that the attacker was told of.
package refusal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/s7comm"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/smtp"
)

const (
	// forkFailure has the output and status of bash at its process limit. Only a login shell's name starts with "-".
	forkFailure = `(exec >&2; for r in 'retry: ' 'retry: ' 'retry: ' 'retry: ' ''; do echo "${0%%[a-z/]*}bash: fork: ${r}Resource temporarily unavailable"; done; exit 254)`
	// outOfMemory has the reply and the diagnostics of the MySQL emulator's refusal.
	outOfMemory = `SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1041, MESSAGE_TEXT = 'Out of memory.'`
	// invalidText is neither a statement nor an SMTP command, and it fails an SMTP login.
	invalidText = "X-"
)

// BuildSubstitutes returns an input for each of refused, which are one request or
// the lines of one shell command. It returns nil if no input has the same effect.
func BuildSubstitutes(protocolName string, refused []protocol.Message, refusal protocol.Message) []protocol.Message {
	if protocolName == "ssh" && refusal.Command != "" {
		completed, rest := protocol.SplitRefusal(refusal.Command)
		return buildShellSubstitutes(refused, completed, rest, protocol.GetFailureText(refusal))
	}
	substitute := refused[0]
	substitute.Data = buildFailingRequest(protocolName, substitute)
	if substitute.Data == nil {
		return nil
	}
	return []protocol.Message{substitute}
}

// buildShellSubstitutes runs the part of the command that is completed, and fails in place of rest.
func buildShellSubstitutes(refused []protocol.Message, completed, rest, failureText string) []protocol.Message {
	failure := forkFailure
	if failureText != "" {
		failure = "(echo " + quoteText(failureText) + " >&2; exit 1)"
	}
	if refused[0].Has(protocol.Interactive) {
		failure = "{ history -s " + quoteText(completed+rest) + "; " + failure + "; }"
	}
	lines := []string{completed + failure}
	if len(refused) > 1 { // Empty lines keep the line numbers and the continuation prompts.
		lines = strings.Split(completed+strings.Repeat("\\\n", strings.Count(rest, "\n"))+failure, "\n")
	}
	substitutes := slices.Clone(refused)
	for index, input := range refused {
		text := lines[index]
		if input.Kind == shell.KindData && !input.Has(protocol.Interactive) {
			text += "\n"
		}
		substitutes[index] = shell.Codec{}.Rewrite(protocol.Input, input, func(protocol.Value) []byte { return []byte(text) })
	}
	return substitutes
}

// quoteText returns a word of bash that has no editing key and no history expansion.
func quoteText(text string) string {
	quoted := []byte("$'")
	for _, character := range []byte(text) {
		if character < ' ' || character > '~' || strings.IndexByte(`!'\`, character) >= 0 {
			quoted = fmt.Appendf(quoted, `\x%02x`, character)
		} else {
			quoted = append(quoted, character)
		}
	}
	return string(quoted) + "'"
}

func buildFailingRequest(protocolName string, input protocol.Message) []byte {
	switch {
	case protocolName == "ssh" && input.Kind == shell.KindSFTP && len(input.Data) >= 9:
		// SSH_FXP_FSTAT of an empty handle, with the id of input.
		return slices.Concat([]byte{0, 0, 0, 9, 8}, input.Data[5:9], make([]byte, 4))
	case protocolName == "postgres" && input.Kind == postgres.KindFrame:
		return buildFailingFrame(input.Data)
	case protocolName == "mysql" && input.Kind == mysql.KindCommand:
		return mysql.NewQuery(outOfMemory).Data
	case protocolName == smtp.Name && input.Kind == smtp.KindCommand && !bytes.HasPrefix(bytes.ToUpper(input.Data), []byte("BDAT")):
		return []byte(invalidText + "\r\n")
	case protocolName == modbus.Name:
		return modbus.NewRequest(binary.BigEndian.Uint16(input.Data), input.Data[6], []byte{0}).Data
	case protocolName == s7comm.Name && input.Has(protocol.Submit):
		return s7comm.NewRequest(s7comm.PDU{Type: s7comm.Job, Parameters: []byte{0xff}}.EncodeTPDU()).Data
	default:
		return nil
	}
}

// buildFailingFrame aborts an open transaction. In the extended protocol, the server then skips to the Sync.
func buildFailingFrame(frame []byte) []byte {
	switch frameType, _ := postgres.OpenFrame(frame); frameType {
	case postgres.TypeQuery:
		return postgres.NewQuery(invalidText).Data
	case postgres.TypeParse, postgres.TypeBind, postgres.TypeDescribe, postgres.TypeExecute:
		return postgres.EncodeFrame(postgres.TypeParse, postgres.EncodeStrings(invalidText, invalidText), postgres.EncodeInt(0, 2))
	default:
		return nil
	}
}

// IsSubstituteError reports whether output is an error that stands for the refusal.
// In SSH and MySQL none does, since the substitute has exactly the refusal's reply.
func IsSubstituteError(protocolName string, output protocol.Message) bool {
	switch protocolName {
	case "postgres":
		frameType, _ := postgres.OpenFrame(output.Data)
		return output.Kind == postgres.KindFrame && frameType == postgres.TypeError
	case smtp.Name:
		return smtp.ParseReplyCode(output.Data) >= 500
	case modbus.Name:
		return bytes.HasPrefix(modbus.GetPDU(output), []byte{0x80})
	case s7comm.Name:
		const dataHeaderSize = 3
		tpdu := s7comm.GetTPDU(output)
		reply, isValid := s7comm.DecodePDU(tpdu[min(dataHeaderSize, len(tpdu)):])
		return isValid && reply.Error != 0
	default:
		return false
	}
}
