package bash

import (
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/programs"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// runLookup is command -v, and type while its output does not depend on the hash table.
func (s *interpreter) runLookup(builtin string, arguments []text.Text) int {
	isBrief := len(arguments) == 2 && (builtin == "command" && arguments[0].Data == "-v" || builtin == "type" && strings.EqualFold(arguments[0].Data, "-p"))
	if !isBrief && (builtin != "type" || len(arguments) != 1) {
		s.MarkUnsupported()
		return 0
	}
	name := arguments[len(arguments)-1]
	s.RequireSupport(name.Data != "" && name.Data[0] != '-' && !strings.Contains(name.Data, "/") && !syntax.IsKeyword(name.Data) && s.aliases[name.Data] == "")
	path, isFound := programs.SearchPath(s.Process, s.variables["PATH"].value, name)
	if s.findBuiltin(name.Data) != nil {
		s.RequireSupport(builtin == "command")
		path, isFound = name, true
	}
	switch {
	case isBrief && isFound:
		s.PrintFormat("%s\n", path)
	case isFound:
		s.RequireSupport(!s.hasRunProgram)
		s.PrintFormat("%s is %s\n", name, path)
	case !isBrief:
		s.fail(1, "type: %s: not found", name)
	}
	return convertToStatus(isFound)
}

// runRecordedBuiltin answers a builtin that only reports a constant, such as ulimit -n.
func (s *interpreter) runRecordedBuiltin(name string, arguments []text.Text) int {
	status, isRecorded := programs.PrintRecordedReply(s.Process, append([]text.Text{text.New(name)}, arguments...))
	s.RequireSupport(isRecorded)
	return status
}
