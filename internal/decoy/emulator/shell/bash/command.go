package bash

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/programs"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

func (s *interpreter) runSimpleCommand(call *syntax.CallExpr, redirections []*syntax.Redirect, at position) {
	s.substitutionStatus = 0
	arguments := s.expandWords(call.Args)
	if len(arguments) == 0 {
		s.assignVariables(call.Assigns, false)
		s.runRedirected(redirections, func() { s.status = s.substitutionStatus })
		return
	}
	if call.Args[0].Lit() == arguments[0].Data {
		arguments = s.expandAliases(arguments)
	}
	if s.isDash {
		s.checkDashCommand(arguments)
	}
	if builtin := s.findBuiltin(arguments[0].Data); builtin != nil {
		if permanent := s.variables; len(call.Assigns) > 0 {
			s.RequireSupport(arguments[0].Data == "echo") // others may read or set variables
			s.variables = maps.Clone(permanent)
			defer func() { s.variables = permanent }()
			s.assignVariables(call.Assigns, false)
		}
		s.runRedirected(redirections, func() { s.status = builtin(arguments[1:]) })
		return
	}
	s.hasRunProgram = true
	execute := func(child *interpreter) {
		child.runRedirected(redirections, func() {
			child.assignVariables(call.Assigns, true)
			child.status = child.executeProgram(arguments)
		})
	}
	switch at {
	case inList:
		s.waitForeground([]*kernel.Process{s.fork(s.Files, execute)})
	case atListEnd:
		s.setVariable("SHLVL", text.Format("%d", s.parseInteger(s.variables["SHLVL"].value.Data)-1))
		fallthrough
	default:
		execute(s)
	}
}

// expandAliases handles aliases that consist of plain words.
func (s *interpreter) expandAliases(arguments []text.Text) []text.Text {
	var expandedNames []string
	for {
		name := arguments[0].Data
		words := text.New(s.aliases[name]).SplitWords()
		if len(words) == 0 || slices.Contains(expandedNames, name) {
			return arguments
		}
		s.RequireSupport(!strings.ContainsAny(s.aliases[name], "\"'\\$`;&|<>()*?"))
		expandedNames, arguments = append(expandedNames, name), append(words, arguments[1:]...)
	}
}

func (s *interpreter) assignVariables(assignments []*syntax.Assign, exports bool) {
	for _, assignment := range assignments {
		name := assignment.Name.Value
		if s.setVariable(name, s.expandAssignment(assignment)); exports {
			s.exportVariable(name)
		}
	}
}

func (s *interpreter) expandAssignment(assignment *syntax.Assign) text.Text {
	value := s.expandValue(assignment.Value)
	s.RequireSupport(assignment.Array == nil && assignment.Index == nil && !strings.Contains(value.Data, ":~"))
	if assignment.Append {
		return text.Concat(s.variables[assignment.Name.Value].value, value)
	}
	return value
}

// executeProgram replaces the shell in the current process.
func (s *interpreter) executeProgram(arguments []text.Text) int {
	path, isFound := arguments[0], true
	if !strings.Contains(path.Data, "/") {
		path, isFound = programs.SearchPath(s.Process, s.variables["PATH"].value, path)
	}
	if !isFound {
		s.RequireSupport(strings.HasPrefix(s.variables["PATH"].value.Data, "/usr/") && !strings.HasPrefix(path.Data, "%"))
		s.CheckSupport(MissingCommand)
		return s.fail(statusNotFound, "%s: command not found", path)
	}
	node, err := s.Stat(path.Data)
	if err == nil {
		if err = s.FileSystem.CheckAccess(node, vfs.Execute); node.IsDirectory() {
			err = syscall.EISDIR
		}
	}
	if errors.Is(err, syscall.ENOENT) {
		return s.fail(statusNotFound, "%s: %s", path, vfs.DescribeError(err))
	} else if err != nil {
		return s.fail(statusNotExecutable, "%s: %s", path, vfs.DescribeError(err))
	}
	s.RequireSupport(!slices.ContainsFunc(arguments, func(argument text.Text) bool { return argument.Len() >= argumentSizeLimit }))
	s.Exec(arguments, s.listEnvironment(path))
	switch name := s.GetName(); {
	case !node.IsRecorded():
		return s.runNestedShell([]text.Text{path})
	case name == "bash" || name == "sh" || name == "dash":
		s.RequireSupport(name == "bash" || node.Name.Data == "dash" && len(arguments) == 3)
		return s.runNestedShell(arguments[1:])
	case (name == "env" || name == "printenv") && len(arguments) == 1:
		// The positions of an inherited _, and of the OLDPWD that cd adds, depend on when bash last rebuilt its environment.
		s.RequireSupport(!s.isNested && !s.mayHaveAppendedVariable)
	case name == "echo" || name == "true" || name == "false":
		s.RequireSupport(!slices.ContainsFunc(arguments, func(argument text.Text) bool { return strings.ContainsAny(argument.Data, `\-`) }))
		return s.findBuiltin(name)(arguments[1:])
	}
	return programs.Run(s.Process)
}

// MissingCommand is the input with which a persona checks the reply to any
// command that does not exist.
const MissingCommand = "no-such-command"

// runNestedShell runs a command string, a script or stdin in a new shell.
func (s *interpreter) runNestedShell(arguments []text.Text) int {
	nested := newInterpreter(s.Process, s.Environment)
	nested.reseedRandom()
	s.EscalateIfTimeDependent(s.Arguments...)
	nested.depth, nested.isDash, nested.isNested = s.depth, s.GetName() != "bash", true
	switch {
	case len(arguments) == 0 || len(arguments) == 1 && arguments[0].Data == "-s":
		s.RequireSupport(!s.IsTerminal(kernel.Stdin))
		return nested.runScript(s.Files[kernel.Stdin])
	case len(arguments) == 2 && arguments[0].Data == "-c":
		nested.runSource(arguments[1].Data, true)
		return nested.status
	}
	s.MarkUnsupported() // the attacker's own code belongs on a full machine
	return 0
}
