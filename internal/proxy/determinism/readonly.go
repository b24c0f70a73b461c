package determinism

import (
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// IsReadOnly reports whether input is known to change nothing that another
// connection can read.
func IsReadOnly(protocolName string, input protocol.Message) bool {
	switch {
	case protocolName == "ssh" && input.Kind == shell.KindSFTP:
		return shell.IsSFTPReadOnly(input.Data)
	case !input.Has(protocol.Submit):
		return input.Kind != protocol.KindRaw
	case protocolName == "ssh":
		effects := inspectLine(input.Command)
		return input.Kind == shell.KindSubsystem || !effects.isUnknown && !effects.writesFile
	case protocolName == "postgres" || protocolName == "mysql":
		return isDeterministicSQL(input.Command) && !slices.ContainsFunc(strings.Split(strings.ToLower(input.Command), ";"), func(statement string) bool {
			return !sqlReader.MatchString(statement) || sqlStore.MatchString(statement)
		})
	default:
		return false
	}
}

// StoresVolatileValue reports whether input, which an emulator has answered, may
// store a random value, a clock or a gauge. Only the shell emulator can store one
// where another connection reads it.
func StoresVolatileValue(protocolName string, input protocol.Message) bool {
	if protocolName != "ssh" || !input.Has(protocol.Submit) || input.Kind == shell.KindSFTP {
		return false
	}
	file := parseLine(input.Command)
	if file == nil { // It is too long, or a part of a compound command.
		return strings.ContainsAny(input.Command, "$`")
	}
	return slices.ContainsFunc(file.Stmts, func(statement *syntax.Stmt) bool {
		effects := lineEffects{line: input.Command}
		syntax.Walk(statement, effects.inspectNode)
		return (effects.isWriter || effects.isUnknown) && (effects.isVolatile || strings.Contains(effects.getSource(statement, statement), "random"))
	})
}
