package profile

import (
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
)

// These precede a command line, by the users who get its reply. The value is a result of FormatReply.
const (
	PrefixReply     = "reply "
	PrefixRootReply = "root_reply "
	PrefixUserReply = "user_reply "
)

// Reply is the recorded result of a command.
type Reply struct {
	Status   int
	Output   text.Text
	IsStderr bool
	// IsSameOnTerminal is true if a terminal of TerminalWidth columns or more gets the same output.
	IsSameOnTerminal bool
}

// TerminalWidth is the width at which replies are compared with those on a pipe.
const TerminalWidth = 80

// FormatReply returns a line such as "0 stdout terminal", followed by template.
func FormatReply(status string, isStderr, isSameOnTerminal bool, template string) string {
	header := status + " stdout"
	if isStderr {
		header = status + " stderr"
	}
	if isSameOnTerminal {
		header += " terminal"
	}
	return header + "\n" + template
}

// FindReply returns the recorded reply to commandLine.
func (p *Profile) FindReply(commandLine string, isRoot bool, identity Identity) (reply Reply, isRecorded bool) {
	prefix := PrefixUserReply
	if isRoot {
		prefix = PrefixRootReply
	}
	value, isRecorded := p.Render(prefix+commandLine, identity)
	if !isRecorded {
		value, isRecorded = p.Render(PrefixReply+commandLine, identity)
	}
	header, _, hasHeader := strings.Cut(value.Data, "\n")
	if !isRecorded || !hasHeader {
		return reply, false
	}
	status, options, _ := strings.Cut(header, " ")
	number, err := strconv.Atoi(status)
	return Reply{number, value.SliceFrom(len(header) + 1), strings.HasPrefix(options, "stderr"), strings.HasSuffix(options, "terminal")}, err == nil
}
