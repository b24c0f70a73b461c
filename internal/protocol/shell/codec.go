package shell

import (
	"bytes"
	"strings"

	"decoysplice/internal/protocol"
)

// Names of SFTP values. Paths, file names and status texts are
// protocol.ValueText, because they hold the same identifiers as command lines.
const (
	// ValueHandle is a file or directory handle in hexadecimal.
	ValueHandle = "sftp_handle"
	// ValueTime is a modification time in Unix seconds, and ValueAccessTime an access time.
	ValueTime       = "sftp_time"
	ValueAccessTime = "sftp_access_time"
	// ValueLongName is a directory entry in the format of "ls -l".
	ValueLongName = "sftp_long_name"
)

// Codec implements protocol.Codec for shell messages. File contents and
// terminal echo are protocol.ValueContent, and keys are no value.
// The value of a terminal's Enter key is its Command. When a Command changes,
// the result has the Translated flag.
type Codec struct{}

// Rewrite implements protocol.Codec. It copies Data only if a value changes.
func (Codec) Rewrite(_ protocol.Direction, message protocol.Message, replace func(protocol.Value) []byte) protocol.Message {
	switch message.Kind {
	case KindSFTP:
		message.Data = rewriteSFTP(message.Data, replace)
	case KindExec, KindData, KindStderr:
		return rewriteText(message, replace)
	}
	return message
}

func rewriteText(message protocol.Message, replace func(protocol.Value) []byte) protocol.Message {
	isSubmit := message.Has(protocol.Submit)
	if isSubmit && message.Has(protocol.Interactive) {
		line := replace(protocol.Value{Name: protocol.ValueText, Data: []byte(message.Command)})
		return replaceCommand(message, string(line))
	}
	if message.Has(protocol.Interactive) {
		return message
	}
	if message.Has(protocol.Opaque) {
		replace(protocol.Value{Name: protocol.ValueContent, Data: message.Data})
		return message
	}
	text := replace(protocol.Value{Name: protocol.ValueText, Data: message.Data})
	if bytes.Equal(text, message.Data) {
		return message
	}
	message.Data = text
	switch {
	case !isSubmit:
		return message
	case message.Kind == KindExec:
		return replaceCommand(message, string(text))
	default:
		return replaceCommand(message, strings.TrimSuffix(string(text), "\n"))
	}
}

func replaceCommand(message protocol.Message, command string) protocol.Message {
	if command != message.Command {
		message.Command = command
		message.Flags |= protocol.Translated
	}
	return message
}
