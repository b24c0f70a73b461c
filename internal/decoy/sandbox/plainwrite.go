package sandbox

import (
	"regexp"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// plainWrite matches a builtin that prints constants, or writes them to a file.
var plainWrite = regexp.MustCompile(`^(echo|printf)( +([-\w./,:=+@%]|'[^']*'|"([^"$\x60!\\]|\\.)*")+)*( *>>? *[-\w./]+)? *$`)

// isPlainWrite reports whether input is a replayed line of a terminal that starts no process and
// reads no file. It so depends neither on the next PID nor on the times and volatile contents
// of earlier files, and need not wait for the guest. Droppers type thousands of such lines.
func isPlainWrite(input protocol.Message) bool {
	const maxLength = 4096
	return isEmulatedKeys(input) && input.Has(protocol.Submit) && len(input.Command) <= maxLength && plainWrite.MatchString(input.Command)
}

func isEmulatedKeys(input protocol.Message) bool {
	return input.Kind == shell.KindData && input.Has(protocol.Interactive) && input.Has(protocol.Emulated) && !input.Has(protocol.Translated)
}

// joinPlainWrites gives each plain write the keys that precede it, so that the shell wakes once for both.
func joinPlainWrites(inputs []protocol.Message) []protocol.Message {
	for index := 1; index < len(inputs); index++ {
		keys, line := inputs[index-1], inputs[index]
		if isEmulatedKeys(keys) && !keys.Has(protocol.Submit) && keys.Channel == line.Channel && isPlainWrite(line) {
			line.Data = slices.Concat(keys.Data, line.Data)
			inputs = slices.Concat(inputs[:index-1], []protocol.Message{line}, inputs[index+1:])
		}
	}
	return inputs
}
