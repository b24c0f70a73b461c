package determinism

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/base/memo"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// compoundContexts are the prefixes and suffixes that complete one line of a compound command.
var compoundContexts = [][2]string{
	{"", ""}, {"", "\n:\nfi"}, {"", "\nthen :\nfi"}, {"if :\n", "\n:\nfi"}, {"if :; then :\n", "\n:\nfi"}, {"if :; then :\n", ""},
	{"", "\n:\ndone"}, {"", "\ndo :\ndone"}, {"while :\n", "\n:\ndone"}, {"while :; do :\n", ""},
}

// IsReadOnly implements protocol.Descriptor.IsReadOnlyRequest.
func IsReadOnly(input protocol.Message) bool {
	if input.Kind == shell.KindSFTP {
		return shell.IsSFTPReadOnly(input.Data)
	}
	return !input.Has(protocol.Submit) || input.Kind == shell.KindSubsystem || readOnlyLines.Get(input.Command, isReadOnlyLine)
}

// MayHideWrite implements protocol.Descriptor.MayHideWrite. A shell saves each line in its history, several
// keys submit one, and the data of a program or a forward has any effect. Only typed text has none yet.
func MayHideWrite(input protocol.Message, hasVisitWritten bool) bool {
	if input.Kind != shell.KindData {
		return input.Kind == shell.KindExec && hasVisitWritten
	}
	return !input.Has(protocol.Interactive) || input.Has(protocol.Submit) ||
		bytes.ContainsFunc(input.Data, func(key rune) bool { return key < ' ' && key != '\b' })
}

var readOnlyLines, independentScripts, deterministicLines memo.Table[bool]

// processObserver matches what shows other processes, takes a process id or a random value, or waits.
var processObserver = regexp.MustCompile(`\b(ps|pgrep|pidof|netstat|ss|sleep|wait|(ba)?sh|scp|uuid|RANDOM|\w*PID)\b|\$\{?[$!]|/proc\b/?([^a-z/]|$|self|loadavg|stat)`)

// IsIndependent reports whether input starts a read-only command whose output is the same beside other such commands.
func IsIndependent(input protocol.Message) bool {
	return input.Kind == shell.KindExec && independentScripts.Get(input.Command, func(script string) bool {
		return isReadOnlyScript(script) && !processObserver.MatchString(script)
	})
}

func isReadOnlyScript(script string) bool {
	file := parseLine(script)
	if file == nil {
		return false
	}
	effects := inspectSyntax(script, file)
	return !effects.isUnknown && !effects.writesFile
}

func isReadOnlyLine(line string) bool {
	continuesPipeline := strings.HasSuffix(strings.TrimSpace(line), "|") // The next line may be "sh".
	return !continuesPipeline && slices.ContainsFunc(compoundContexts, func(context [2]string) bool {
		return isReadOnlyScript(context[0] + line + context[1])
	})
}

var loopKeyword = regexp.MustCompile(`\bdone\b`)

// MayChangeShellOnce reports whether line may change a variable or another part of its shell, and ends no loop.
func MayChangeShellOnce(line string) bool {
	if loopKeyword.MatchString(line) {
		return false
	}
	file := parseLine(line)
	if file == nil {
		return true
	}
	effects := inspectSyntax(line, file)
	return effects.isUnknown || effects.isWriter
}
